//! `sandplane fleet uploads`, and the progress bar of one session's upload.

use std::time::Duration;

use bytesize::ByteSize;
use sandplane_client::Client;
use sandplane_lifecycle::HostId;
use sandplane_protocol::api::Session;
use sandplane_protocol::inspection::{Upload, UploadQuery};

use crate::output::{OutputFormat, create_progress_bar, format_table, print_diagnostic};

const POLL_INTERVAL: Duration = Duration::from_millis(500);

pub(super) async fn show_uploads(
    client: &Client,
    host: Option<HostId>,
    format: OutputFormat,
) -> anyhow::Result<()> {
    let list = client.list_uploads(&UploadQuery { host }).await?;
    for host in &list.silent_hosts {
        print_diagnostic(format_args!("warning: host {host} did not answer"));
    }
    if list.is_partial {
        print_diagnostic("note: only some hosts were asked; choose one with --host");
    }
    let header = ["SESSION", "HOST", "DONE", "CAPTURED", "AGE"];
    format.print_result(&list, format_table(header, list.uploads.iter().map(format_upload)))
}

fn format_upload(upload: &Upload) -> [String; 5] {
    [
        upload.session.to_string(),
        upload.host.to_string(),
        ByteSize(upload.done_bytes).to_string(),
        ByteSize(upload.total_bytes).to_string(),
        format!("{:.1}s", upload.age_seconds),
    ]
}

/// Awaits `operation`, and meanwhile draws the upload of `session` on a terminal. A client token
/// cannot list uploads, and gets no bar.
pub(super) async fn show_upload_progress<T>(
    client: &Client,
    session: &Session,
    operation: impl Future<Output = T>,
) -> T {
    let bar = create_progress_bar(0, "{bytes}/{total_bytes}");
    let query = UploadQuery { host: session.host.clone() };
    let drawing = async {
        while !bar.is_hidden()
            && let Ok(list) = client.list_uploads(&query).await
        {
            if let Some(upload) = list.uploads.iter().find(|it| it.session == session.id) {
                bar.set_length(upload.total_bytes);
                bar.set_position(upload.done_bytes);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        std::future::pending().await
    };
    tokio::select! {
        output = operation => output,
        output = drawing => output,
    }
}
