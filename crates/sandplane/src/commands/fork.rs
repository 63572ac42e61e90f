//! `sandplane session fork`.

use anyhow::Context;
use clap::Args;
use clap::builder::TypedValueParser;
use sandplane_client::Client;
use sandplane_lifecycle::{Epoch, ForkRequest, PriorityClass, SessionId};
use sandplane_protocol::api::ForkSession;

use super::session::{format_sessions, parse_label};
use crate::RequestApplied;
use crate::output::{OutputFormat, print_diagnostic};

#[derive(Args)]
pub(super) struct ForkArguments {
    /// The parent
    id: SessionId,
    /// The ids of the forks; the same ids make a repeat create none [default: random]
    #[arg(value_name = "FORK_ID")]
    ids: Vec<SessionId>,
    /// Number of forks with random ids
    #[arg(long, value_name = "N", default_value_t = 1, conflicts_with = "ids",
        value_parser = clap::value_parser!(u64).range(1..=ForkRequest::MAX_CHILD_COUNT as u64))]
    count: u64,
    /// Leave the forks idle until they are used
    #[arg(long)]
    idle: bool,
    /// `batch` yields to other sessions under load [default: the parent's]
    #[arg(long, value_name = "CLASS", value_parser = super::tenant::parse_priority)]
    priority: Option<PriorityClass>,
    /// A label; may be repeated [default: the parent's labels]
    #[arg(long, value_name = "KEY=VALUE", value_parser = parse_label)]
    metadata: Vec<(String, String)>,
    /// Fail unless the parent has this epoch
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).map(Epoch))]
    epoch: Option<Epoch>,
}

pub(super) async fn fork_session(
    client: &Client,
    arguments: ForkArguments,
    format: OutputFormat,
) -> anyhow::Result<()> {
    let ForkArguments { id, mut ids, count, idle, priority, metadata, epoch } = arguments;
    if ids.is_empty() {
        let cell = client.find_session_cell(&id).await?;
        ids.extend((0..count).map(|_| client.generate_session_id_in(cell)));
    }
    let metadata = (!metadata.is_empty()).then(|| metadata.into_iter().collect());
    let result = client
        .fork_session(
            &id,
            &ForkSession { ids, metadata, idle, epoch, priority, ..ForkSession::default() },
        )
        .await;
    let forks = result.with_context(|| format!("cannot fork session {id}"))?;
    for (id, error) in &forks.start_errors {
        print_diagnostic(format_args!("fork {id} is saved, but was not started: {error}"));
    }
    format.print_result(&forks, format_sessions(&forks.sessions)).context(RequestApplied)
}
