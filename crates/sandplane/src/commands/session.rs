//! `sandplane session`.

use std::fs::File;
use std::io::{self, Read};
use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use bytesize::ByteSize;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use clap::{Args, Subcommand};
use sandplane_client::{Client, ClientError, Device, Outcome};
use sandplane_lifecycle::{
    Destination, Epoch, HostId, NetworkPolicy, PriorityClass, RollbackPolicy, SessionId,
    SessionState, SnapshotName, TaggedName,
};
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::{
    CreateSession, Expiry, ListSessions, ResumeSession, Session, SessionList,
};
use sandplane_protocol::guest::MAX_TRANSFER_BYTES;
use serde::de::{DeserializeOwned, IntoDeserializer};

use super::copy::{CopyArguments, copy_file};
use super::exec::{ExecArguments, ShellArguments, run_exec, run_shell};
use super::fork::{ForkArguments, fork_session};
use super::history::show_history;
use super::tenant::parse_priority;
use super::uploads::show_upload_progress;
use crate::RequestApplied;
use crate::arguments::{ConnectionArguments, parse_duration, parse_exact_size, parse_size};
use crate::output::{OutputFormat, format_optional, format_table, print_diagnostic, write_stdout};

#[derive(Args)]
pub(crate) struct SessionArguments {
    #[command(subcommand)]
    command: SessionCommand,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(Subcommand)]
enum SessionCommand {
    /// Create a session and start its VM
    Create {
        /// The session's id [default: random]
        id: Option<SessionId>,
        #[command(flatten)]
        options: CreateOptions,
    },
    /// Replace the conditions under which an idle session is deleted; without flags, it never is
    SetExpiry {
        /// The session
        id: SessionId,
        /// Delete it once it has been unused for its idle timeout
        #[arg(long)]
        delete_on_timeout: bool,
        /// Delete it once it has been idle for this long
        #[arg(long, value_name = "DURATION", value_parser = parse_whole_seconds)]
        retention: Option<u64>,
    },
    /// Replace what a session's guest may reach; without flags, every public address
    SetNetwork {
        /// The session
        id: SessionId,
        #[command(flatten)]
        network: PolicyArguments,
    },
    /// Create sessions that begin with a session's memory and disk
    Fork(ForkArguments),
    /// Show a session
    Get {
        /// The session
        id: SessionId,
    },
    /// Show a session's transitions and rejected actions
    History {
        /// The session
        id: SessionId,
    },
    /// List all sessions
    List {
        /// Only sessions in this state
        #[arg(long, value_parser = parse_variant::<SessionState>(SessionState::ALL.iter().map(|it| it.as_str())))]
        state: Option<SessionState>,
        /// Only sessions on this host
        #[arg(long)]
        host: Option<HostId>,
    },
    /// Make a session active
    Resume {
        #[command(flatten)]
        target: Target,
        /// Accept the loss of all writes since the saved snapshot
        #[arg(long)]
        allow_rollback: bool,
        /// Resume an idle session on this host
        #[arg(long)]
        host: Option<HostId>,
    },
    /// Save a session and destroy its VM
    Evict {
        #[command(flatten)]
        target: Target,
        /// Wait until the session is saved
        #[arg(long)]
        wait: bool,
    },
    /// Move a running session to another host, without saving it
    Migrate {
        #[command(flatten)]
        target: Target,
        /// The destination [default: the best other healthy host]
        #[arg(long)]
        host: Option<HostId>,
    },
    /// Save a session and keep it running
    Checkpoint(Target),
    /// Set the time within which each write is saved while the sandbox is in use
    SetMaxUnsavedAge {
        /// The session
        id: SessionId,
        /// 0s for no bound [default: the hosts']
        #[arg(value_name = "DURATION", value_parser = parse_whole_seconds)]
        seconds: Option<u64>,
    },
    /// Set whether a resume accepts the loss of unsaved writes without --allow-rollback
    SetRollbackPolicy {
        /// The session
        id: SessionId,
        /// The policy
        #[arg(value_parser = parse_rollback_policy())]
        policy: RollbackPolicy,
    },
    /// Delete a session for good; its forks and named snapshots stay
    Delete(Target),
    /// Copy bytes from the guest to standard output, resuming the session if needed
    Read {
        #[command(flatten)]
        position: Position,
        /// Number of bytes
        #[arg(long, value_name = "SIZE", value_parser = parse_exact_size)]
        length: u64,
    },
    /// Run a command in a Linux guest, and exit with its exit code
    Exec(ExecArguments),
    /// Open an interactive shell in a Linux guest
    Shell(ShellArguments),
    /// Copy a file to or from a Linux guest
    Cp(CopyArguments),
    /// Copy standard input or a file into the guest, resuming the session if needed
    Write {
        #[command(flatten)]
        position: Position,
        /// Read this file instead of standard input
        #[arg(long)]
        file: Option<PathBuf>,
    },
}

#[derive(Args)]
pub(super) struct CreateOptions {
    /// Base image [default: all zeros]
    #[arg(long, value_name = "NAME[:TAG]")]
    template: Option<TaggedName>,
    /// Start from this named snapshot
    #[arg(long, value_name = "NAME", conflicts_with = "template")]
    snapshot: Option<SnapshotName>,
    /// Memory size [default: the template's, or 2GiB]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    memory: Option<u64>,
    /// Disk size [default: the template's, or 10GiB]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    disk: Option<u64>,
    /// A label; may be repeated
    #[arg(long, value_name = "KEY=VALUE", value_parser = parse_label)]
    metadata: Vec<(String, String)>,
    /// Save each write within this time while the sandbox is in use; 0s for no bound [default: the
    /// hosts']
    #[arg(long, value_name = "DURATION", value_parser = parse_whole_seconds)]
    max_unsaved_age: Option<u64>,
    /// `automatic` accepts in advance the loss of unsaved writes if the VM is lost [default: manual]
    #[arg(long, value_name = "POLICY", value_parser = parse_rollback_policy())]
    rollback_policy: Option<RollbackPolicy>,
    /// `batch` yields to other sessions under load [default: the key's, or interactive]
    #[arg(long, value_name = "CLASS", value_parser = parse_priority)]
    priority: Option<PriorityClass>,
    #[command(flatten)]
    network: PolicyArguments,
}

impl CreateOptions {
    pub(super) fn into_request(self, id: SessionId) -> anyhow::Result<CreateSession> {
        Ok(CreateSession {
            id,
            tag: self.template.as_ref().map(|template| template.tag.clone()),
            template: self.template.map(|template| template.name),
            snapshot: self.snapshot,
            memory_bytes: self.memory,
            disk_bytes: self.disk,
            metadata: Some(self.metadata.into_iter().collect()),
            max_unsaved_age_seconds: self.max_unsaved_age,
            rollback_policy: self.rollback_policy,
            priority: self.priority,
            network: Some(self.network.into_policy()?),
        })
    }
}

#[derive(Args)]
struct Target {
    /// The session
    id: SessionId,
    /// Fail unless the session has this epoch [default: its current epoch]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).map(Epoch))]
    epoch: Option<Epoch>,
}

impl Target {
    async fn resolve_epoch(&self, client: &Client) -> anyhow::Result<Epoch> {
        match self.epoch {
            Some(epoch) => Ok(epoch),
            None => Ok(client.get_session(&self.id).await?.epoch),
        }
    }
}

#[derive(Args)]
struct PolicyArguments {
    /// Refuse every destination that --allow-out does not list
    #[arg(long)]
    no_internet_access: bool,
    /// Allowed IP addresses, CIDR ranges, domains and *.DOMAINs; they take precedence over --deny-out
    #[arg(long, value_name = "DESTINATIONS", value_delimiter = ',')]
    allow_out: Vec<Destination>,
    /// Refused destinations
    #[arg(long, value_name = "DESTINATIONS", value_delimiter = ',')]
    deny_out: Vec<Destination>,
}

impl PolicyArguments {
    fn into_policy(self) -> anyhow::Result<NetworkPolicy> {
        Ok(NetworkPolicy {
            allow_internet_access: !self.no_internet_access,
            allow_out: self.allow_out.try_into().context("invalid --allow-out")?,
            deny_out: self.deny_out.try_into().context("invalid --deny-out")?,
        })
    }
}

#[derive(Args)]
struct Position {
    /// The session
    id: SessionId,
    /// The device
    #[arg(long, default_value = "disk", value_parser = parse_variant::<Device>(["memory", "disk"]))]
    device: Device,
    /// Offset of the first byte
    #[arg(long, value_name = "SIZE", default_value = "0", value_parser = parse_exact_size)]
    offset: u64,
}

fn parse_variant<T: DeserializeOwned + Clone + Send + Sync + 'static>(
    names: impl IntoIterator<Item = &'static str>,
) -> impl TypedValueParser<Value = T> {
    PossibleValuesParser::new(names).try_map(|name| {
        T::deserialize(IntoDeserializer::<serde::de::value::Error>::into_deserializer(name))
    })
}

pub(super) fn parse_rollback_policy() -> impl TypedValueParser<Value = RollbackPolicy> {
    parse_variant(RollbackPolicy::ALL.iter().map(|policy| policy.as_str()))
}

fn parse_whole_seconds(text: &str) -> anyhow::Result<u64> {
    let duration = parse_duration(text).map_err(anyhow::Error::msg)?;
    ensure!(duration.subsec_nanos() == 0, "expected a whole number of seconds");
    Ok(duration.as_secs())
}

pub(super) fn parse_label(text: &str) -> Result<(String, String), &'static str> {
    text.split_once('=').map(|(key, value)| (key.into(), value.into())).ok_or("expected KEY=VALUE")
}

pub(crate) async fn run_session_command(arguments: SessionArguments) -> anyhow::Result<()> {
    let SessionArguments { command, format, connection } = arguments;
    let client = connection.create_client()?;
    let create_runtime = || connection.create_runtime(&connection.create_client_config()?);
    let is_read_only = matches!(command, SessionCommand::Get { .. });
    let session = match command {
        SessionCommand::Create { id, options } => {
            let mut request = options.into_request(client.generate_session_id())?;
            request.id = match id {
                Some(id) => id,
                None => client
                    .generate_session_id_in(client.choose_cell(request.snapshot.as_ref()).await?),
            };
            let result = client.create_session(&request).await;
            result.with_context(|| format!("cannot create session {}", request.id))?
        }
        SessionCommand::SetExpiry { id, delete_on_timeout, retention } => {
            let expiry = Expiry { delete_on_timeout, retention_seconds: retention };
            client.set_expiry(&client.get_session(&id).await?, expiry).await?
        }
        SessionCommand::SetNetwork { id, network } => {
            client.set_network_policy(&id, &network.into_policy()?).await?
        }
        SessionCommand::Fork(arguments) => return fork_session(&client, arguments, format).await,
        SessionCommand::Get { id } => client.get_session(&id).await?,
        SessionCommand::History { id } => return show_history(&client, &id, format).await,
        SessionCommand::List { state, host } => {
            let query = ListSessions { state, host, limit: Some(1000), cursor: None };
            let list = SessionList {
                sessions: client.list_all_sessions(&query).await?,
                next_cursor: None,
            };
            return format.print_result(&list, format_sessions(&list.sessions));
        }
        SessionCommand::Resume { target, allow_rollback, host } => {
            let epoch = if allow_rollback {
                Some(target.resolve_epoch(&client).await?)
            } else {
                target.epoch
            };
            match client
                .resume_session(
                    &target.id,
                    &ResumeSession { allow_rollback, epoch, host, ..Default::default() },
                )
                .await
            {
                Err(error) if error.code() == Some(ErrorCode::RollbackRequired) => {
                    return Err(error).context(match allow_rollback {
                        true => "--allow-rollback does not cover a loss after the command's epoch",
                        false => "cannot resume without --allow-rollback",
                    });
                }
                result => result?,
            }
        }
        SessionCommand::Evict { target, wait } => {
            let before = client.get_session(&target.id).await?;
            let epoch = target.epoch.unwrap_or(before.epoch);
            let mut session = client.evict_session(&target.id, epoch).await?;
            if wait {
                // A response at a later epoch may already follow a rollback.
                let rollback_count =
                    if session.epoch == epoch { &session } else { &before }.rollback_count;
                let eviction = client.wait_for_eviction(&target.id, epoch);
                session = show_upload_progress(&client, &session, eviction)
                    .await
                    .map_err(mark_outcome_unknown)
                    .context("the eviction continues")?;
                require_saved(&session, rollback_count)?;
            }
            session
        }
        SessionCommand::Migrate { target, host } => {
            let epoch = match target.epoch {
                Some(epoch) => epoch,
                None => client.get_session(&target.id).await?.epoch,
            };
            client
                .migrate_session(
                    &target.id,
                    &sandplane_protocol::api::MigrateSession { epoch, host },
                )
                .await?
        }
        SessionCommand::Checkpoint(target) => {
            let session = client.get_session(&target.id).await?;
            let checkpoint =
                client.checkpoint_session(&target.id, target.epoch.unwrap_or(session.epoch));
            show_upload_progress(&client, &session, checkpoint).await?
        }
        SessionCommand::SetMaxUnsavedAge { id, seconds } => {
            client.set_max_unsaved_age(&id, seconds).await?
        }
        SessionCommand::SetRollbackPolicy { id, policy } => {
            client.set_rollback_policy(&id, policy).await?
        }
        SessionCommand::Delete(Target { id, epoch }) => {
            client.delete_session(&id, epoch).await?;
            match client.get_session(&id).await {
                Ok(session) => session,
                Err(error) => {
                    print_diagnostic(format_args!(
                        "session {id} is deleted, but cannot be shown: {error}"
                    ));
                    return Ok(());
                }
            }
        }
        SessionCommand::Exec(arguments) => {
            return run_exec(&client, create_runtime()?, arguments).await;
        }
        SessionCommand::Shell(arguments) => {
            return run_shell(&client, create_runtime()?, arguments).await;
        }
        SessionCommand::Cp(arguments) => {
            return copy_file(&client, create_runtime()?, arguments).await;
        }
        SessionCommand::Read { position, length } => {
            return read_guest(&client, position, length).await;
        }
        SessionCommand::Write { position, file } => {
            return write_guest(&client, position, file, format).await;
        }
    };
    let printed = format.print_result(&session, format_sessions(std::slice::from_ref(&session)));
    if is_read_only { printed } else { printed.context(RequestApplied) }
}

/// Marks the failure of a request that follows an applied one of the same command, so that the exit
/// code does not say that the command was refused.
pub(crate) fn mark_outcome_unknown(error: ClientError) -> ClientError {
    ClientError { outcome: Outcome::Unknown, ..error }
}

/// Fails unless an eviction has left `session` idle with all of its writes saved. `rollback_count` is
/// the session's at the start of the eviction.
pub(crate) fn require_saved(session: &Session, rollback_count: u64) -> anyhow::Result<()> {
    ensure!(
        session.rollback_count == rollback_count,
        "session {} was rolled back during the wait, so its writes may not have been saved: \
         rollback_count rose from {rollback_count} to {}",
        session.id,
        session.rollback_count
    );
    if let Some(damage) = session.saved_snapshot.as_ref().and_then(|saved| saved.damage.as_ref()) {
        bail!("session {} cannot resume until an object is put back: {damage}", session.id);
    }
    let is_saved = session.state == SessionState::Idle && !session.rollback_required;
    ensure!(
        is_saved,
        "the eviction did not finish: session {} is {}",
        session.id,
        format_state(session)
    );
    Ok(())
}

/// Fails for a session that has no guest to resume. An empty transfer sends no request that would.
async fn require_session(client: &Client, id: &SessionId) -> anyhow::Result<()> {
    let session = client.get_session(id).await?;
    ensure!(session.state != SessionState::Dead, "session {id} is {}", format_state(&session));
    Ok(())
}

async fn read_guest(client: &Client, position: Position, length: u64) -> anyhow::Result<()> {
    if length == 0 {
        return require_session(client, &position.id).await;
    }
    let guest = client.open_guest(&position.id);
    let end = position.offset.checked_add(length).context("--offset plus --length exceeds 2^64")?;
    for offset in (position.offset..end).step_by(MAX_TRANSFER_BYTES as usize) {
        write_stdout(
            &guest.read(position.device, offset, MAX_TRANSFER_BYTES.min(end - offset)).await?.data,
        )?;
    }
    Ok(())
}

async fn write_guest(
    client: &Client,
    position: Position,
    file: Option<PathBuf>,
    format: OutputFormat,
) -> anyhow::Result<()> {
    let mut input: Box<dyn Read> = match &file {
        Some(path) => {
            Box::new(File::open(path).with_context(|| format!("cannot open {}", path.display()))?)
        }
        None => Box::new(io::stdin()),
    };
    let guest = client.open_guest(&position.id);
    let mut written_bytes = 0;
    let mut write_sequence = None;
    loop {
        let mut data = Vec::new();
        let result = input.by_ref().take(MAX_TRANSFER_BYTES).read_to_end(&mut data);
        let length = match result.context("cannot read the input") {
            Err(error) if written_bytes > 0 => {
                let message = format!("the write failed after {written_bytes} bytes");
                return Err(error.context(RequestApplied).context(message));
            }
            result => result?,
        };
        if length == 0 {
            break;
        }
        let result =
            guest.write(position.device, position.offset + written_bytes, data.into()).await;
        write_sequence = Some(
            result
                .map_err(
                    |error| if written_bytes > 0 { mark_outcome_unknown(error) } else { error },
                )
                .with_context(|| format!("the write failed after {written_bytes} bytes"))?
                .write_sequence,
        );
        written_bytes += length as u64;
    }
    if written_bytes == 0 {
        require_session(client, &position.id).await?;
    }
    let result =
        serde_json::json!({ "written_bytes": written_bytes, "write_sequence": write_sequence });
    format
        .print_result(&result, format_args!("wrote {written_bytes} bytes"))
        .context(RequestApplied)
}

fn format_state(session: &Session) -> String {
    match session.dead_reason {
        Some(reason) => format!("{} ({reason})", session.state),
        None if session.rollback_required => format!("{} (rollback required)", session.state),
        None if session.is_host_silent => format!("{} (host silent)", session.state),
        None => session.state.to_string(),
    }
}

pub(super) fn format_sessions(sessions: &[Session]) -> String {
    let rows = sessions.iter().map(|session| {
        [
            session.id.to_string(),
            format_state(session),
            session.epoch.to_string(),
            format_optional(session.host.as_ref()),
            ByteSize(session.memory_bytes).to_string(),
            ByteSize(session.disk_bytes).to_string(),
            format_optional(
                session.saved_snapshot.as_ref().map(|it| format!("{:.0}", it.saved_at)),
            ),
            session.rollback_count.to_string(),
            session.reboot_count.to_string(),
        ]
    });
    format_table(
        ["ID", "STATE", "EPOCH", "HOST", "MEMORY", "DISK", "SAVED", "ROLLBACKS", "REBOOTS"],
        rows,
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn eviction_that_a_rollback_overtook_is_not_saved() {
        let session = serde_json::json!({
            "id": "s", "state": "idle", "epoch": 3, "rollback_required": false, "rollback_count": 1,
            "memory_bytes": 0, "disk_bytes": 0, "metadata": {}, "reboot_count": 0,
            "idle_timeout_generation": 0,
        });
        let session = serde_json::from_value(session).unwrap();
        require_saved(&session, 1).unwrap();
        let error = require_saved(&session, 0).unwrap_err();
        assert!(error.to_string().contains("rollback_count rose from 0 to 1"), "{error}");
    }
}
