//! The service `filesystem.Filesystem`, and `/files`.
//!
//! As in E2B, the agent accesses files with its own privileges. The request's user selects the
//! home directory, and owns what the request creates.

mod attributes;
mod chunks;
mod contents;
mod durability;
mod entry;
mod multipart;
mod staging;
mod upload;
mod watcher;
mod watches;

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, chown};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use axum::extract::State;
use axum::routing::{MethodRouter, get, post};
use axum::{Json, Router};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};
use serde_json::{Value, json};
use walkdir::WalkDir;

use self::durability::sync_parent;
use self::entry::describe_entry;
pub(crate) use self::staging::recover_uploads;
pub(crate) use self::watches::PolledWatchers;
use crate::account::{Account, Accounts};
use crate::connect::Message;
use crate::error::{AgentError, Code, IoContext, reject_argument};
use crate::{Agent, METADATA_UPLOAD_PATH};

/// Bounds the memory of one listing.
const MAX_ENTRY_COUNT: usize = 100_000;

#[derive(Default, Deserialize)]
#[serde(default)]
struct PathRequest {
    path: String,
    /// The number of levels to list. 0 means 1.
    depth: usize,
}

#[derive(Deserialize)]
struct MoveRequest {
    source: String,
    destination: String,
}

#[derive(Serialize)]
struct Listing {
    /// An encoded entry needs a fraction of the memory of a `Value`.
    entries: Vec<Box<RawValue>>,
}

pub(crate) fn create_router() -> Router<Arc<Agent>> {
    Router::new()
        .route("/files", get(contents::read_file).post(upload::write_files))
        .route(METADATA_UPLOAD_PATH, post(upload::write_files))
        .route("/filesystem.Filesystem/Stat", create_route(stat_entry))
        .route("/filesystem.Filesystem/ListDir", create_route(list_directory))
        .route("/filesystem.Filesystem/MakeDir", create_route(make_directory))
        .route("/filesystem.Filesystem/Move", create_route(move_entry))
        .route("/filesystem.Filesystem/Remove", create_route(remove_entry))
        .route("/filesystem.Filesystem/WatchDir", post(watches::stream_events))
        .route("/filesystem.Filesystem/CreateWatcher", post(watches::create_watcher))
        .route("/filesystem.Filesystem/GetWatcherEvents", post(watches::get_watcher_events))
        .route("/filesystem.Filesystem/RemoveWatcher", post(watches::remove_watcher))
}

/// Serves a unary call with a blocking `operation`.
fn create_route<T: DeserializeOwned + Send + 'static, R: Serialize + Send + 'static>(
    operation: fn(&Accounts, &Account, T) -> Result<R, AgentError>,
) -> MethodRouter<Arc<Agent>> {
    post(
        async move |State(agent): State<Arc<Agent>>,
                    account: Account,
                    Message(request): Message<T>| {
            run_blocking(move || {
                operation(&Accounts::read(&agent.accounts_directory)?, &account, request)
            })
            .await
            .map(Json)
        },
    )
}

async fn run_blocking<T: Send + 'static>(
    operation: impl FnOnce() -> Result<T, AgentError> + Send + 'static,
) -> Result<T, AgentError> {
    tokio::task::spawn_blocking(operation)
        .await
        .map_err(|error| Code::Internal.with_message(error))?
}

fn stat_entry(
    accounts: &Accounts,
    account: &Account,
    request: PathRequest,
) -> Result<Value, AgentError> {
    create_entry_response(accounts, &account.resolve_path(&request.path))
}

fn create_entry_response(accounts: &Accounts, path: &Path) -> Result<Value, AgentError> {
    Ok(json!({ "entry": describe_entry(accounts, path).with_path("stat", path)? }))
}

fn list_directory(
    accounts: &Accounts,
    account: &Account,
    request: PathRequest,
) -> Result<Listing, AgentError> {
    let path = account.resolve_path(&request.path);
    if !path.metadata().with_path("list", &path)?.is_dir() {
        return Err(reject_argument(format_args!("{} is not a directory", path.display())));
    }
    let mut entries = Vec::new();
    for entry in
        WalkDir::new(&path).min_depth(1).max_depth(request.depth.max(1)).sort_by_file_name()
    {
        match entry.map_err(io::Error::from).and_then(|it| describe_entry(accounts, it.path())) {
            // It was removed during the listing.
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            result => {
                entries.push(result.and_then(|it| Ok(to_raw_value(&it)?)).with_path("list", &path)?)
            }
        }
        if entries.len() > MAX_ENTRY_COUNT {
            return Err(reject_argument(format_args!(
                "{} has more than {MAX_ENTRY_COUNT} entries at depth {}",
                path.display(),
                request.depth
            )));
        }
    }
    Ok(Listing { entries })
}

fn make_directory(
    accounts: &Accounts,
    account: &Account,
    request: PathRequest,
) -> Result<Value, AgentError> {
    let path = account.resolve_path(&request.path);
    if path.is_dir() {
        return Err(Code::AlreadyExists.with_message(format_args!("{} exists", path.display())));
    }
    create_directories(account, &path)?;
    create_entry_response(accounts, &path)
}

/// Returns whether `text` can name only a directory. Resolving it drops that suffix.
fn has_directory_suffix(text: &str) -> bool {
    text.ends_with('/') || text.ends_with("/.")
}

/// Resolves the path of an entry that a call removes or replaces. A `text` that ends in `/` or `/.`
/// selects only a directory, and no link to one, because the call would change the link itself.
fn resolve_changed_path(account: &Account, text: &str) -> Result<PathBuf, AgentError> {
    let path = account.resolve_path(text);
    if has_directory_suffix(text) && path.symlink_metadata().is_ok_and(|it| !it.is_dir()) {
        return Err(reject_argument(format_args!("{text} is not a directory")));
    }
    Ok(path)
}

fn move_entry(
    accounts: &Accounts,
    account: &Account,
    request: MoveRequest,
) -> Result<Value, AgentError> {
    let (source, destination) = (
        resolve_changed_path(account, &request.source)?,
        resolve_changed_path(account, &request.destination)?,
    );
    let is_directory = source.symlink_metadata().with_path("move", &source)?.is_dir();
    if !is_directory && has_directory_suffix(&request.destination) {
        return Err(reject_argument(format_args!(
            "the destination {} names a directory, but {} is not one",
            request.destination, request.source
        )));
    }
    let source = canonicalize_parent(&source);
    let ancestor = destination.ancestors().skip(1).find_map(|it| it.canonicalize().ok());
    if ancestor.is_some_and(|it| it.starts_with(&source)) {
        return Err(reject_argument(format_args!("cannot move {} into itself", source.display())));
    }
    check_missing_parents(&source, &destination)
        .with_path(&format!("move {} to", source.display()), &destination)?;
    create_parent_directories(account, &destination)?;
    let target = canonicalize_parent(&destination);
    fs::rename(&source, &target)
        .map_err(|error| match error.kind() {
            // Both entries exist, so `not_found` would be wrong.
            ErrorKind::NotADirectory => io::Error::new(ErrorKind::InvalidInput, error),
            _ => error,
        })
        .and_then(|()| sync_parent(&target))
        .and_then(|()| sync_parent(&source))
        .with_path(&format!("move {} to", source.display()), &destination)?;
    let is_destination_valid = canonicalize_parent(&destination) == target;
    create_entry_response(accounts, if is_destination_valid { &destination } else { &target })
}

/// Refuses a move that could fail only after the missing parents of `destination` have been created.
/// Removing them afterwards could remove a directory that a concurrent request has found.
fn check_missing_parents(source: &Path, destination: &Path) -> io::Result<()> {
    let missing: Vec<_> = destination.ancestors().take_while(|it| !it.exists()).collect();
    let ([_, .., outermost], Some(source_parent)) = (&missing[..], source.parent()) else {
        return Ok(());
    };
    if missing.iter().any(|it| it.ends_with("..")) {
        return Err(io::Error::new(ErrorKind::InvalidInput, "`..` follows a missing directory"));
    }
    match outermost.parent().map(fs::metadata).transpose()? {
        Some(parent) if parent.is_dir() && parent.dev() != source_parent.metadata()?.dev() => {
            Err(ErrorKind::CrossesDevices.into())
        }
        _ => Ok(()),
    }
}

/// The parent of `path` can pass through an entry that is moved or removed, and would then stop resolving.
fn canonicalize_parent(path: &Path) -> PathBuf {
    match (path.parent().map(fs::canonicalize), path.file_name()) {
        (Some(Ok(parent)), Some(name)) => parent.join(name),
        _ => path.to_owned(),
    }
}

/// Removes a file or a whole directory. A missing one is not an error.
fn remove_entry(
    _: &Accounts,
    account: &Account,
    request: PathRequest,
) -> Result<Value, AgentError> {
    if request.path.is_empty() {
        return Err(reject_argument("the path to remove is empty"));
    }
    let path = match account.resolve_path(&request.path) {
        // The removal of `link/` removes a link to a directory, but `link/.` names its target.
        path if path.is_dir() && !request.path.trim_end_matches('/').ends_with("/.") => path,
        _ => resolve_changed_path(account, &request.path)?,
    };
    // Removing the entries of such a directory would also remove a component of its path.
    if path.ends_with("..") {
        return Err(reject_argument(format_args!(
            "cannot remove {}: it ends in ..",
            path.display()
        )));
    }
    let path = canonicalize_parent(&path);
    let metadata = path.symlink_metadata();
    // There is no such entry, and no parent directory to sync.
    if metadata.as_ref().is_err_and(|error| error.kind() == ErrorKind::NotADirectory) {
        return Ok(json!({}));
    }
    let result = metadata.and_then(|metadata| {
        if metadata.is_dir() { fs::remove_dir_all(&path) } else { fs::remove_file(&path) }
    });
    match result {
        Err(error) if error.kind() != ErrorKind::NotFound => Err(error).with_path("remove", &path),
        Err(_) if request.path.contains(char::REPLACEMENT_CHARACTER) => {
            Err(reject_argument(format_args!(
                "{} does not exist; a listing shows bytes that are not UTF-8 as U+FFFD, and only \
                 a command can remove such a name",
                path.display()
            )))
        }
        _ => sync_parent(&path).with_path("remove", &path).map(|()| json!({})),
    }
}

fn create_parent_directories(account: &Account, path: &Path) -> Result<(), AgentError> {
    path.parent().map_or(Ok(()), |parent| create_directories(account, parent))
}

/// Creates the missing components of `path`, which `account` then owns.
fn create_directories(account: &Account, path: &Path) -> Result<(), AgentError> {
    let missing: Vec<_> = path.ancestors().take_while(|ancestor| !ancestor.is_dir()).collect();
    for directory in missing.into_iter().rev() {
        match fs::create_dir(directory) {
            // A concurrent request created it.
            Err(_) if directory.is_dir() => {}
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                return Err(reject_argument(format_args!(
                    "{} is not a directory",
                    directory.display()
                )));
            }
            result => result
                .and_then(|()| chown(directory, Some(account.user_id), Some(account.group_id)))
                .and_then(|()| sync_parent(directory))
                .with_path("create", directory)?,
        }
    }
    Ok(())
}
