//! `sandplane fleet store`.

use anyhow::Context;
use clap::Subcommand;
use sandplane_client::Client;
use sandplane_lifecycle::TimelineId;
use sandplane_protocol::store::StoreStatus;

use crate::output::{OutputFormat, format_optional, format_table};

#[derive(Subcommand)]
pub(super) enum StoreCommand {
    /// Show the current timeline, and the bucket of one replica
    Status,
    /// Stop saving to the bucket, so that it can be copied. Guests keep running
    Seal,
    /// Continue in the bucket that most replicas use: a copy of the sealed one, or that one itself
    Open {
        /// Continue although that bucket lacks a part of timeline ID, or all of it. Sessions whose
        /// snapshots it lacks become dead
        #[arg(long, value_name = "ID")]
        abandon_timeline: Option<TimelineId>,
    },
}

pub(super) async fn run_store_command(
    client: &Client,
    command: StoreCommand,
    format: OutputFormat,
) -> anyhow::Result<()> {
    let get_timeline = async || {
        client
            .get_cluster()
            .await?
            .store_id
            .context("the cluster has not reached an object store yet")
    };
    let status = match command {
        StoreCommand::Status => {
            let status = client.get_store_status().await?;
            return format.print_result(&status, format_status(&status));
        }
        StoreCommand::Seal => client.seal_timeline(get_timeline().await?).await?,
        StoreCommand::Open { abandon_timeline: None } => {
            client.open_timeline_after(get_timeline().await?).await?
        }
        StoreCommand::Open { abandon_timeline: Some(timeline) } => {
            client.abandon_timeline(timeline).await?
        }
    };
    format.print_result(&status, format_status(&status)).context(crate::RequestApplied)
}

fn format_status(status: &StoreStatus) -> String {
    let state = match status.has_marker {
        None => "unreachable",
        Some(false) => "no marker",
        Some(true) if status.is_sealed => "sealed",
        Some(true) if status.is_address_changed => "moved without a seal",
        Some(true) => "open",
    };
    let row = [format_optional(status.timeline.as_ref()), state.to_owned(), status.address.clone()];
    format_table(["TIMELINE", "STATE", "BUCKET"], [row])
}
