//! Downloads, and the query that they share with uploads.

use std::fs::File;
use std::io::{Cursor, Read};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Query, State};
use axum::response::{IntoResponse, Response};
use http::header;
use serde::Deserialize;
use tokio::io::AsyncReadExt;
use tokio_util::io::ReaderStream;

use super::run_blocking;
use crate::Agent;
use crate::account::{Account, Accounts};
use crate::error::{AgentError, IoContext, reject_argument};

const READ_CHUNK_BYTES: usize = 128 << 10;
/// This much of a file is read before the response head is sent.
const PREFIX_BYTES: u64 = 1 << 20;

#[derive(Deserialize)]
pub(super) struct FileQuery {
    pub(super) path: Option<String>,
    username: Option<String>,
}

impl FileQuery {
    pub(super) fn find_account(&self, agent: &Agent) -> Result<Account, AgentError> {
        Accounts::read(&agent.accounts_directory)?.find_account(self.username.as_deref())
    }

    pub(super) fn require_path(&self) -> Result<&str, AgentError> {
        self.path.as_deref().ok_or_else(|| reject_argument("the query parameter `path` is missing"))
    }
}

pub(super) async fn read_file(
    State(agent): State<Arc<Agent>>,
    Query(query): Query<FileQuery>,
) -> Result<Response, AgentError> {
    let path = query.find_account(&agent)?.resolve_path(query.require_path()?);
    let (prefix, file, length) = run_blocking(move || read_prefix(&path)).await?;
    let reader = AsyncReadExt::chain(Cursor::new(prefix), tokio::fs::File::from_std(file));
    let reader = reader.take(length.unwrap_or(u64::MAX));
    let body = Body::from_stream(ReaderStream::with_capacity(reader, READ_CHUNK_BYTES));
    // With the length, a client detects a cut download behind any proxy.
    let length_header = length.map(|length| [(header::CONTENT_LENGTH, length)]);
    Ok((length_header, [(header::CONTENT_TYPE, "application/octet-stream")], body).into_response())
}

/// Returns the start of the file, the file, and its length if that is known. The size of a file in
/// `/proc` or `/sys`, or of one that is being rewritten, can differ from the length of its contents.
fn read_prefix(path: &Path) -> Result<(Vec<u8>, File, Option<u64>), AgentError> {
    let (file, mut prefix) = (open_regular_file(path)?, Vec::with_capacity(READ_CHUNK_BYTES));
    let prefix_bytes =
        (&file).take(PREFIX_BYTES).read_to_end(&mut prefix).with_path("read", path)? as u64;
    if prefix_bytes < PREFIX_BYTES {
        return Ok((prefix, file, Some(prefix_bytes)));
    }
    let size = file.metadata().with_path("read", path)?.len();
    Ok((prefix, file, (size >= prefix_bytes).then_some(size)))
}

/// Refuses a FIFO or a device, which could block a thread or never end.
fn open_regular_file(path: &Path) -> Result<File, AgentError> {
    let file = File::options()
        .read(true)
        .custom_flags(libc::O_NONBLOCK | libc::O_NOCTTY)
        .open(path)
        .with_path("open", path)?;
    let metadata = file.metadata().with_path("open", path)?;
    if !metadata.is_file() {
        return Err(reject_argument(format_args!("{} is not a regular file", path.display())));
    }
    Ok(file)
}
