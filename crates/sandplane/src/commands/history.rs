//! `sandplane session history`.

use sandplane_client::Client;
use sandplane_lifecycle::SessionId;
use sandplane_protocol::inspection::HistoryEvent;

use crate::output::{OutputFormat, format_optional, format_table, print_diagnostic};

pub(super) async fn show_history(
    client: &Client,
    id: &SessionId,
    format: OutputFormat,
) -> anyhow::Result<()> {
    let history = client.get_session_history(id).await?;
    if history.is_truncated && !format.is_json() {
        print_diagnostic(format_args!("warning: earlier events are no longer retained"));
    }
    let header = ["TIME", "EPOCH", "CAUSE", "HOST", "RESULT"];
    format.print_result(&history, format_table(header, history.events.iter().map(format_event)))
}

fn format_event(event: &HistoryEvent) -> [String; 5] {
    let result = match &event.rejection {
        Some(reason) => format!("rejected: {reason}"),
        None if event.rollback_required => format!("{} (rollback required)", event.state),
        None => event.state.to_string(),
    };
    let result = match (event.resume_millis, event.drain_wait_millis) {
        (None, _) => result,
        (Some(total), 0) => format!("{result} after {total} ms"),
        (Some(total), wait) => format!("{result} after {total} ms, {wait} ms of them for a drain"),
    };
    [
        format_optional(event.time.map(|time| format!("{time:.3}"))),
        event.epoch.to_string(),
        event.cause.to_string(),
        format_optional(event.host.as_ref()),
        result,
    ]
}
