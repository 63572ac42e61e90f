//! Downloads, and the query that they share with uploads.

use std::fs::File;
use std::io::Read;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Query, State};
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, stream};
use http::header;
use serde::Deserialize;

use super::chunks::{SMALL_CHUNK_BYTES, read_chunks};
use super::run_blocking;
use crate::account::{Account, Accounts};
use crate::error::{AgentError, IoContext, reject_argument};
use crate::{Agent, FILE_SIZE_HEADER};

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
    let (first_chunk, file, size) = run_blocking(move || read_first_chunk(&path)).await?;
    let content_type = [(header::CONTENT_TYPE, "application/octet-stream")];
    if first_chunk.len() < SMALL_CHUNK_BYTES {
        return Ok((content_type, first_chunk).into_response());
    }
    // The size of a file in `/proc` is 0.
    let size_header = (size >= SMALL_CHUNK_BYTES as u64).then_some([(FILE_SIZE_HEADER, size)]);
    let body = Body::from_stream(stream::iter([Ok(first_chunk.into())]).chain(read_chunks(file)));
    Ok((content_type, size_header, body).into_response())
}

/// Also returns the file and its size. An error after the response's head could not name its cause.
fn read_first_chunk(path: &Path) -> Result<(Vec<u8>, File, u64), AgentError> {
    let (file, mut chunk) = (open_regular_file(path)?, Vec::with_capacity(SMALL_CHUNK_BYTES));
    (&file).take(SMALL_CHUNK_BYTES as u64).read_to_end(&mut chunk).with_path("read", path)?;
    let size = file.metadata().with_path("read", path)?.len();
    Ok((chunk, file, size))
}

/// Refuses a FIFO or a device, which could block a thread or never end.
fn open_regular_file(path: &Path) -> Result<File, AgentError> {
    let file = File::options()
        .read(true)
        .custom_flags(libc::O_NONBLOCK | libc::O_NOCTTY)
        .open(path)
        .with_path("open", path)?;
    if !file.metadata().with_path("open", path)?.is_file() {
        return Err(reject_argument(format_args!("{} is not a regular file", path.display())));
    }
    Ok(file)
}
