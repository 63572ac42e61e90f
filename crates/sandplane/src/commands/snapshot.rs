//! `sandplane snapshot`.

use anyhow::Context;
use bytesize::ByteSize;
use clap::builder::TypedValueParser;
use clap::{Args, Subcommand};
use sandplane_lifecycle::{Epoch, SessionId, SnapshotName};
use sandplane_protocol::api::{CreateSnapshot, Snapshot, SnapshotList};

use super::uploads::show_upload_progress;
use crate::RequestApplied;
use crate::arguments::ConnectionArguments;
use crate::output::{OutputFormat, format_optional, format_table};

#[derive(Args)]
pub(crate) struct SnapshotArguments {
    #[command(subcommand)]
    command: SnapshotCommand,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(Subcommand)]
enum SnapshotCommand {
    /// Save a session under a name, and keep it running
    Create {
        /// The session
        id: SessionId,
        /// A name for `session create --snapshot`
        name: SnapshotName,
        /// Delete the snapshot that has this name, in the same step
        #[arg(long)]
        replace: bool,
        /// Fail unless the session has this epoch
        #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).map(Epoch))]
        epoch: Option<Epoch>,
    },
    /// List all named snapshots
    List {
        /// Only the snapshots of this session
        #[arg(long, value_name = "ID")]
        session: Option<SessionId>,
    },
    /// Delete a named snapshot; the sessions that began from it stay
    Delete {
        /// The snapshot
        name: SnapshotName,
    },
}

pub(crate) async fn run_snapshot_command(arguments: SnapshotArguments) -> anyhow::Result<()> {
    let SnapshotArguments { command, format, connection } = arguments;
    let client = connection.create_client()?;
    let printed = match command {
        SnapshotCommand::Create { id, name, replace, epoch } => {
            let session = client.get_session(&id).await?;
            let creation = client.create_snapshot(
                &id,
                CreateSnapshot { replace, epoch, ..CreateSnapshot::new(name) },
            );
            let snapshot = show_upload_progress(&client, &session, creation).await?;
            format.print_result(&snapshot, format_snapshots(std::slice::from_ref(&snapshot)))
        }
        SnapshotCommand::List { session } => {
            let snapshots = client.list_all_snapshots(session).await?;
            let list = SnapshotList { snapshots, next_cursor: None };
            return format.print_result(&list, format_snapshots(&list.snapshots));
        }
        SnapshotCommand::Delete { name } => {
            let snapshot = client.delete_snapshot(&name).await?;
            format.print_result(&snapshot, format_args!("deleted snapshot {name}"))
        }
    };
    printed.context(RequestApplied)
}

fn format_snapshots(snapshots: &[Snapshot]) -> String {
    let rows = snapshots.iter().map(|snapshot| {
        [
            snapshot.name.to_string(),
            snapshot.session.to_string(),
            format_optional(snapshot.template.as_ref()),
            ByteSize(snapshot.memory_bytes).to_string(),
            ByteSize(snapshot.disk_bytes).to_string(),
            format!("{:.0}", snapshot.saved_at),
        ]
    });
    format_table(["NAME", "SESSION", "TEMPLATE", "MEMORY", "DISK", "SAVED"], rows)
}
