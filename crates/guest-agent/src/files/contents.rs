//! Streaming file contents in and out.

use std::fmt::Display;
use std::fs::{File, OpenOptions};
use std::os::unix::fs::{OpenOptionsExt, fchown};
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::{Query, State};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::{Stream, StreamExt};
use http::{HeaderMap, header};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::io::AsyncWriteExt;
use tokio_util::io::ReaderStream;

use super::entry::get_file_name;
use super::{create_parent_directories, run_blocking};
use crate::Agent;
use crate::account::{Account, Accounts};
use crate::error::{AgentError, Code, IoContext, reject_argument};

const READ_CHUNK_BYTES: usize = 128 << 10;

#[derive(Deserialize)]
pub(super) struct FileQuery {
    path: Option<String>,
    username: Option<String>,
}

impl FileQuery {
    fn find_account(&self, agent: &Agent) -> Result<Account, AgentError> {
        Accounts::read(&agent.accounts_directory)?.find_account(self.username.as_deref())
    }

    fn require_path(&self) -> Result<&str, AgentError> {
        self.path.as_deref().ok_or_else(|| reject_argument("the query parameter `path` is missing"))
    }
}

pub(super) async fn read_file(
    State(agent): State<Arc<Agent>>,
    Query(query): Query<FileQuery>,
) -> Result<Response, AgentError> {
    let path = query.find_account(&agent)?.resolve_path(query.require_path()?);
    let file =
        run_blocking(move || open_regular_file(OpenOptions::new().read(true), &path)).await?;
    let chunks = ReaderStream::with_capacity(tokio::fs::File::from_std(file), READ_CHUNK_BYTES);
    Ok(([(header::CONTENT_TYPE, "application/octet-stream")], Body::from_stream(chunks))
        .into_response())
}

/// Writes the body to `path`, or each part of a multipart body to `path` or else its file name.
pub(super) async fn write_files(
    State(agent): State<Arc<Agent>>,
    Query(query): Query<FileQuery>,
    headers: HeaderMap,
    body: Body,
) -> Result<Json<Vec<Value>>, AgentError> {
    let account = query.find_account(&agent)?;
    if let Some(encoding) = headers.get(header::CONTENT_ENCODING).filter(|it| *it != "identity") {
        return Err(Code::Unimplemented.with_message(format_args!(
            "Sandplane's guest agent does not support uploads with Content-Encoding {encoding:?}"
        )));
    }
    let content_type = headers.get(header::CONTENT_TYPE).and_then(|value| value.to_str().ok());
    let Some(content_type) = content_type.filter(|it| it.starts_with("multipart/")) else {
        return Ok(Json(vec![
            write_file(&account, query.require_path()?, body.into_data_stream()).await?,
        ]));
    };
    let boundary = multer::parse_boundary(content_type).map_err(reject_argument)?;
    let mut parts = multer::Multipart::new(body.into_data_stream(), boundary);
    let mut entries = Vec::new();
    while let Some(part) = parts.next_field().await.map_err(reject_argument)? {
        let path = query.require_path().or_else(|error| part.file_name().ok_or(error))?.to_owned();
        entries.push(write_file(&account, &path, part).await?);
    }
    Ok(Json(entries))
}

async fn write_file(
    account: &Account,
    path: &str,
    chunks: impl Stream<Item = Result<Bytes, impl Display>>,
) -> Result<Value, AgentError> {
    let path = account.resolve_path(path);
    let (owner, new_path) = (account.clone(), path.clone());
    let mut file =
        tokio::fs::File::from_std(run_blocking(move || create_file(&owner, &new_path)).await?);
    let mut chunks = pin!(chunks.map(|chunk| chunk.map_err(reject_argument)));
    while let Some(chunk) = chunks.next().await {
        file.write_all(&chunk?).await.with_path("write", &path)?;
    }
    file.flush().await.with_path("write", &path)?;
    Ok(json!({ "name": get_file_name(&path), "type": "file", "path": path.to_string_lossy() }))
}

/// Creates or truncates a file. An existing one keeps its owner and mode.
fn create_file(account: &Account, path: &Path) -> Result<File, AgentError> {
    create_parent_directories(account, path)?;
    let is_new = !path.exists();
    let file = open_regular_file(OpenOptions::new().write(true).create(true).truncate(true), path)?;
    if is_new {
        fchown(&file, Some(account.user_id), Some(account.group_id)).with_path("create", path)?;
    }
    Ok(file)
}

/// Refuses a FIFO or a device, which could block a thread or never end.
fn open_regular_file(options: &mut OpenOptions, path: &Path) -> Result<File, AgentError> {
    let file = options
        .custom_flags(libc::O_NONBLOCK | libc::O_NOCTTY)
        .open(path)
        .with_path("open", path)?;
    if !file.metadata().with_path("open", path)?.is_file() {
        return Err(reject_argument(format_args!("{} is not a regular file", path.display())));
    }
    Ok(file)
}
