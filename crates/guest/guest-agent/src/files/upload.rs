//! `POST /files`: raw and multipart uploads.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::future::poll_fn;
use std::io;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;

use async_compression::tokio::bufread::GzipDecoder;
use axum::Json;
use axum::body::Body;
use axum::extract::{Query, State};
use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use http::{HeaderMap, Uri, header};
use serde_json::{Value, json};
use tokio_util::io::{ReaderStream, StreamReader};

use super::attributes::{FileMetadata, parse_metadata, replace_metadata};
use super::chunks::ChunkWriter;
use super::contents::FileQuery;
use super::durability::sync_directory;
use super::entry::get_file_name;
use super::multipart::ParserDemand;
use super::staging::StagedFile;
use super::{create_parent_directories, has_directory_suffix, run_blocking};
use crate::Agent;
use crate::account::Account;
use crate::error::{AgentError, Code, IoContext, reject_argument};
use crate::request_body::discard_body;

const DECODED_CHUNK_BYTES: usize = 64 << 10;
const FILE_NAME_ADVICE: &str = "write this file in a call of its own, or pass `use_octet_stream` \
                                (`useOctetStream` in JavaScript)";

/// Writes the body to `path`, or each file of a multipart body to `path` or else its file name.
pub(super) async fn write_files(
    State(agent): State<Arc<Agent>>,
    uri: Uri,
    headers: HeaderMap,
    body: Body,
) -> Result<Json<Vec<Value>>, AgentError> {
    let mut chunks = body.into_data_stream().fuse();
    let mut directories = BTreeSet::new();
    let result = write_body(&agent, &uri, &headers, &mut chunks, &mut directories).await;
    // The files before a failure stay written, so they are made durable too.
    let sync =
        move || directories.iter().try_for_each(|it| sync_directory(it).with_path("sync", it));
    let sync_result = run_blocking(sync).await;
    discard_body(chunks).await;
    result.and_then(|entries| sync_result.map(|()| Json(entries)))
}

async fn write_body(
    agent: &Agent,
    uri: &Uri,
    headers: &HeaderMap,
    chunks: impl Stream<Item = Result<Bytes, axum::Error>> + Send + Unpin,
    directories: &mut BTreeSet<PathBuf>,
) -> Result<Vec<Value>, AgentError> {
    let Query(query) = Query::<FileQuery>::try_from_uri(uri).map_err(reject_argument)?;
    let account = query.find_account(agent)?;
    let metadata = parse_metadata(headers)?;
    let chunks = decode_content(headers, chunks)?;
    let content_type = headers.get(header::CONTENT_TYPE).and_then(|value| value.to_str().ok());
    let Some(content_type) = content_type.filter(|it| it.starts_with("multipart/")) else {
        let upload =
            stage_upload(agent, &account, query.require_path()?, &metadata, chunks).await?;
        return Ok(vec![upload.commit_file(directories).await?]);
    };
    let boundary = multer::parse_boundary(content_type).map_err(reject_argument)?;
    let demand = ParserDemand::default();
    let mut parts = multer::Multipart::new(demand.limit_chunks(chunks), boundary);
    let (mut entries, mut only_upload, mut has_form_field) = (Vec::new(), None, false);
    while let Some(mut part) =
        poll_fn(|context| demand.poll_parser(|| parts.poll_next_field(context)))
            .await
            .map_err(reject_part)?
    {
        let is_form_field =
            part.file_name().is_none() && part.name().is_some_and(|it| it != "file");
        let path = match &query.path {
            _ if is_form_field => None,
            Some(path) if only_upload.is_none() => Some(path.clone()),
            Some(path) => {
                return Err(reject_argument(format_args!(
                    "the query parameter `path` is {path:?}, but the body has several files"
                )));
            }
            None => Some(parse_file_name(&part)?),
        };
        let data = stream::poll_fn(|context| demand.poll_parser(|| part.poll_next_unpin(context)));
        let Some(path) = path else {
            has_form_field = true;
            data.try_for_each(|_| std::future::ready(Ok(()))).await.map_err(reject_part)?;
            continue;
        };
        let upload = stage_upload(agent, &account, &path, &metadata, data).await?;
        match query.path {
            // A later part can still make the request invalid.
            Some(_) => only_upload = Some(upload),
            None => entries.push(upload.commit_file(directories).await?),
        }
    }
    if let Some(upload) = only_upload {
        entries.push(upload.commit_file(directories).await?);
    }
    if entries.is_empty() && has_form_field {
        return Err(reject_argument("no part of the form has a file name or the name `file`"));
    }
    Ok(entries)
}

fn decode_content<'a>(
    headers: &HeaderMap,
    chunks: impl Stream<Item = Result<Bytes, axum::Error>> + Send + 'a,
) -> Result<BoxStream<'a, Result<Bytes, axum::Error>>, AgentError> {
    let encoding = headers.get(header::CONTENT_ENCODING).map(|value| value.as_bytes());
    match &encoding.unwrap_or(b"identity").to_ascii_lowercase()[..] {
        b"identity" => Ok(chunks.boxed()),
        b"gzip" => {
            let mut decoder = GzipDecoder::new(StreamReader::new(chunks.map_err(io::Error::other)));
            decoder.multiple_members(true);
            let chunks = ReaderStream::with_capacity(decoder, DECODED_CHUNK_BYTES);
            Ok(chunks
                .map_err(|error| axum::Error::new(format!("cannot decode gzip: {error}")))
                .boxed())
        }
        other => Err(Code::Unimplemented.with_message(format_args!(
            "Content-Encoding is {:?}; expected gzip or identity",
            String::from_utf8_lossy(other)
        ))),
    }
}

fn reject_part(error: multer::Error) -> AgentError {
    match error {
        multer::Error::ReadHeaderFailed(cause) => reject_argument(format_args!(
            "a part has invalid headers ({cause}); if its file name has a control character, \
             {FILE_NAME_ADVICE}"
        )),
        multer::Error::StreamReadFailed(cause) => reject_argument(cause),
        _ => reject_argument(error),
    }
}

fn parse_file_name(part: &multer::Field) -> Result<String, AgentError> {
    if let Some(name) = part.file_name().filter(|name| !is_ambiguous(name)) {
        return Ok(name.to_owned());
    }
    let header = part.headers().get(header::CONTENT_DISPOSITION).map(|value| value.as_bytes());
    Err(reject_argument(format_args!(
        "the file name in `{}` is missing or ambiguous, because multipart escapes for quotes, \
         backslashes and control characters are not reversible; {FILE_NAME_ADVICE}",
        String::from_utf8_lossy(header.unwrap_or_default())
    )))
}

/// Returns whether two file names are both sent as `name`. Encoders replace quotes and control
/// characters with `%XX` but do not escape `%`, and only some double each backslash.
fn is_ambiguous(name: &str) -> bool {
    let is_escape =
        |bytes: &[u8]| matches!(bytes, b"%22" | [b'%', b'0' | b'1', b'0'..=b'9' | b'A'..=b'F']);
    name.contains(r"\\") || name.as_bytes().windows(3).any(is_escape)
}

/// The complete contents of a file, which have not replaced it yet.
struct StagedUpload {
    staged: StagedFile,
    path: PathBuf,
    entry: Value,
}

impl StagedUpload {
    /// Adds the file's directory to the `directories` that need a sync, and returns its entry.
    async fn commit_file(self, directories: &mut BTreeSet<PathBuf>) -> Result<Value, AgentError> {
        let Self { staged, path, entry } = self;
        directories.insert(staged.get_directory().to_owned());
        run_blocking(move || staged.commit_contents().with_path("write", &path).map(|()| entry))
            .await
    }
}

/// Stores all `chunks`, without changing the file at `path`.
async fn stage_upload(
    agent: &Agent,
    account: &Account,
    path: &str,
    metadata: &FileMetadata,
    chunks: impl Stream<Item = Result<Bytes, impl Display>>,
) -> Result<StagedUpload, AgentError> {
    if has_directory_suffix(path) {
        return Err(reject_argument(format_args!("cannot write {path}: it names a directory")));
    }
    let path = account.resolve_path(path);
    let (owner, target, directory) = (account.clone(), path.clone(), agent.state_directory.clone());
    let staged = run_blocking(move || {
        create_parent_directories(&owner, &target)?;
        StagedFile::create(&target, &owner, directory).with_path("write", &target)
    })
    .await?;
    replace_metadata(&staged.file, metadata).with_path("set the metadata of", &path)?;
    let mut writer = ChunkWriter::new(staged.file.try_clone().with_path("write", &path)?);
    let mut chunks = pin!(chunks.map(|chunk| chunk.map_err(reject_argument)));
    while let Some(chunk) = chunks.next().await {
        writer = writer.write_data(&chunk?).await.with_path("write", &path)?;
    }
    // The commit cannot be cancelled, so its long step comes first. A request that a freeze cuts
    // during that step then cannot replace a later upload.
    writer.sync_file().await.with_path("write", &path)?;
    let mut entry =
        json!({ "name": get_file_name(&path), "type": "file", "path": path.to_string_lossy() });
    if !metadata.is_empty() {
        entry["metadata"] = json!(metadata);
    }
    Ok(StagedUpload { staged, path, entry })
}
