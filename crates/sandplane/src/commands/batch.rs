//! `sandplane batch`.

use anyhow::{Context, anyhow};
use clap::{Args, Subcommand};
use futures::{StreamExt, TryStreamExt, stream};
use sandplane_client::{Client, ClientError, Outcome};
use sandplane_lifecycle::SessionId;
use sandplane_protocol::api::{CreateSession, DeleteItem, EvictItem, Session};
use sandplane_protocol::{ApiError, ErrorCode};
use serde::Serialize;

use super::session::CreateOptions;
use crate::arguments::ConnectionArguments;
use crate::output::{OutputFormat, format_optional, format_table};
use crate::{OutcomeUnknown, RequestApplied};

const MAX_GENERATED_ID_COUNT: u64 = 100_000;
const IDS_PER_CELL_CHOICE: usize = 100;
const MAX_CONCURRENT_READS: usize = 32;

#[derive(Args)]
pub(crate) struct BatchArguments {
    #[command(subcommand)]
    command: BatchCommand,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(Subcommand)]
enum BatchCommand {
    /// Create sessions with the same settings, and start their VMs
    Create {
        /// The sessions' ids; the same ids make a repeat create none
        #[arg(required_unless_present = "count")]
        ids: Vec<SessionId>,
        /// Number of sessions with random ids
        #[arg(long, value_name = "N", conflicts_with = "ids",
            value_parser = clap::value_parser!(u64).range(1..=MAX_GENERATED_ID_COUNT))]
        count: Option<u64>,
        #[command(flatten)]
        options: Box<CreateOptions>,
    },
    /// Start the evictions of sessions, each at its current epoch
    Evict {
        /// The sessions
        #[arg(required = true)]
        ids: Vec<SessionId>,
    },
    /// Delete sessions for good
    Delete {
        /// The sessions
        #[arg(required = true)]
        ids: Vec<SessionId>,
    },
}

type ItemOutput = Result<Option<Session>, ClientError>;

#[derive(Serialize)]
struct Row {
    id: SessionId,
    session: Option<Session>,
    error: Option<ApiError>,
}

pub(crate) async fn run_batch_command(arguments: BatchArguments) -> anyhow::Result<()> {
    let BatchArguments { command, format, connection } = arguments;
    let client = connection.create_client()?;
    let (ids, outputs): (_, Vec<ItemOutput>) = match command {
        BatchCommand::Create { mut ids, count, options } => {
            let request = options.into_request(client.generate_session_id())?;
            for chunk in Vec::from_iter(0..count.unwrap_or(0)).chunks(IDS_PER_CELL_CHOICE) {
                let cell = client.choose_cell(request.snapshot.as_ref()).await?;
                ids.extend(chunk.iter().map(|_| client.generate_session_id_in(cell)));
            }
            let create_item = |id: &SessionId| CreateSession { id: id.clone(), ..request.clone() };
            let results =
                client.create_sessions(&Vec::from_iter(ids.iter().map(create_item))).await;
            (ids, results.into_iter().map(|result| result.map(Some)).collect())
        }
        BatchCommand::Evict { ids } => {
            let results = client.evict_sessions(&read_epochs(&client, &ids).await?).await;
            (ids, results.into_iter().map(|result| result.map(Some)).collect())
        }
        BatchCommand::Delete { ids } => {
            let create_item = |id: &SessionId| DeleteItem { id: id.clone(), epoch: None };
            let results =
                client.delete_sessions(&Vec::from_iter(ids.iter().map(create_item))).await;
            (ids, results.into_iter().map(|result| result.map(|()| None)).collect())
        }
    };
    print_outputs(ids, outputs, format)
}

/// Returns an item for each of `ids`. That of a missing session has epoch 0, and fails by itself.
async fn read_epochs(client: &Client, ids: &[SessionId]) -> anyhow::Result<Vec<EvictItem>> {
    let read_item = async |id: &SessionId| {
        let epoch = match client.get_session(id).await {
            Err(error) if error.code() == Some(ErrorCode::NotFound) => Default::default(),
            result => result.with_context(|| format!("cannot read session {id}"))?.epoch,
        };
        Ok(EvictItem { id: id.clone(), epoch })
    };
    stream::iter(ids).map(read_item).buffered(MAX_CONCURRENT_READS).try_collect().await
}

/// Prints one row for each session, and fails if any of them has failed.
fn print_outputs(
    ids: Vec<SessionId>,
    outputs: Vec<ItemOutput>,
    format: OutputFormat,
) -> anyhow::Result<()> {
    let errors = || outputs.iter().filter_map(|output| output.as_ref().err());
    let failure_count = errors().count();
    let is_outcome_unknown = errors().any(|error| error.outcome == Outcome::Unknown);
    let create_row = |(id, output): (SessionId, ItemOutput)| match output {
        Ok(session) => Row { id, session, error: None },
        Err(error) => {
            let code = error.code().unwrap_or(ErrorCode::Unavailable);
            Row { id, session: None, error: Some(code.with_message(error)) }
        }
    };
    let rows: Vec<_> = ids.into_iter().zip(outputs).map(create_row).collect();
    let format_row = |Row { id, session, error }: &Row| {
        let state =
            session.as_ref().map_or("deleted".to_owned(), |session| session.state.to_string());
        let result = error.as_ref().map_or(state, |error| format!("error: {error}"));
        [id.to_string(), format_optional(session.as_ref().map(|session| session.epoch)), result]
    };
    let table = format_table(["ID", "EPOCH", "RESULT"], rows.iter().map(format_row));
    // A closed standard output exits with 0, so the failures come first.
    let printed = format.print_result(&serde_json::json!({ "results": rows }), table);
    let message = format!("{failure_count} of {} sessions failed", rows.len());
    match failure_count {
        0 => printed.context(RequestApplied),
        _ if is_outcome_unknown => Err(anyhow!(OutcomeUnknown).context(message)),
        _ if failure_count < rows.len() => Err(anyhow!(RequestApplied).context(message)),
        _ => Err(anyhow!(message)),
    }
}
