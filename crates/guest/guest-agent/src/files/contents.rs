//! Downloads, and the query that they share with uploads.

use std::fs::File;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Query, State};
use axum::response::{IntoResponse, Response};
use http::header;
use serde::Deserialize;
use tokio_util::io::ReaderStream;

use super::run_blocking;
use crate::Agent;
use crate::account::{Account, Accounts};
use crate::error::{AgentError, IoContext, reject_argument};

const READ_CHUNK_BYTES: usize = 128 << 10;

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
    let file = run_blocking(move || open_regular_file(&path)).await?;
    let chunks = ReaderStream::with_capacity(tokio::fs::File::from_std(file), READ_CHUNK_BYTES);
    Ok(([(header::CONTENT_TYPE, "application/octet-stream")], Body::from_stream(chunks))
        .into_response())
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
