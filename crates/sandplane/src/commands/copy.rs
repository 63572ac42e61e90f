//! `sandplane session cp`.

use std::fs::Permissions;
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use clap::Args;
use futures::TryStreamExt;
use http::Method;
use sandplane_client::Client;
use sandplane_lifecycle::SessionId;
use sandplane_runtime::{Body, Runtime};
use tokio::io::AsyncReadExt;
use tokio_util::io::ReaderStream;

use super::guest_agent::{GuestAgent, MAX_REPEATED_BYTES, UserArgument};

const CHUNK_BYTES: usize = 64 << 10;
const STALL_TIMEOUT: Duration = Duration::from_secs(90);

#[derive(Args)]
pub(super) struct CopyArguments {
    /// A local file, or ID:PATH
    source: String,
    /// A local path, or ID:PATH. A local directory, or a PATH that ends in /, gets the file's name.
    destination: String,
    #[command(flatten)]
    user: UserArgument,
}

/// Returns `None` for a local path. `./a:b` is one, because an id has no slash.
fn parse_guest_path(text: &str) -> Option<(SessionId, &str)> {
    let (id, path) = text.split_once(':')?;
    Some((id.parse().ok()?, path))
}

fn get_file_name(path: &str) -> anyhow::Result<&str> {
    let name = Path::new(path).file_name().and_then(|name| name.to_str());
    name.with_context(|| format!("{path:?} has no file name"))
}

fn format_files_path(path: &str, user: Option<&str>) -> anyhow::Result<String> {
    let query = serde_urlencoded::to_string([("path", Some(path)), ("username", user)])?;
    Ok(format!("/files?{query}"))
}

pub(super) async fn copy_file(
    client: &Client,
    runtime: Runtime,
    CopyArguments { source, destination, user }: CopyArguments,
) -> anyhow::Result<()> {
    let user = user.user.as_deref();
    match (parse_guest_path(&source), parse_guest_path(&destination)) {
        (None, Some((id, path))) => {
            let file = tokio::fs::File::open(&source).await;
            let file = file.with_context(|| format!("cannot open {source}"))?;
            ensure!(!file.metadata().await?.is_dir(), "{source} is a directory; expected a file");
            let is_directory = matches!(path.rsplit('/').next(), Some("" | "."));
            let path = Path::new(path);
            let path = if is_directory { path.join(get_file_name(&source)?) } else { path.into() };
            let body = create_body(file).await.with_context(|| format!("cannot read {source}"))?;
            let agent = GuestAgent::connect(client, runtime, &id, None).await?;
            let path = format_files_path(&path.to_string_lossy(), user)?;
            agent.send_request(Method::POST, &path, body).await.map(drop)
        }
        (Some((id, path)), None) => {
            let mut target = PathBuf::from(&destination);
            if target.is_dir() {
                target.push(get_file_name(path)?);
            }
            let agent = GuestAgent::connect(client, runtime, &id, None).await?;
            let path = format_files_path(path, user)?;
            let body = agent.send_request(Method::GET, &path, Body::empty()).await?;
            let result = write_file(&agent.runtime, body, &target).await;
            result.with_context(|| format!("cannot copy to {}", target.display()))
        }
        _ => bail!("exactly one of {source:?} and {destination:?} must be ID:PATH"),
    }
}

/// Reads a small file whole, so that its upload can be repeated after a migration.
async fn create_body(mut file: tokio::fs::File) -> std::io::Result<Body> {
    let mut prefix = Vec::new();
    (&mut file).take(MAX_REPEATED_BYTES + 1).read_to_end(&mut prefix).await?;
    if prefix.len() as u64 <= MAX_REPEATED_BYTES {
        return Ok(prefix.into());
    }
    let reader = std::io::Cursor::new(prefix).chain(file);
    Ok(Body::from_stream(ReaderStream::with_capacity(reader, CHUNK_BYTES)))
}

/// Replaces `target` only once `body` is complete. It keeps its mode, and a link to it stays one.
async fn write_file(runtime: &Runtime, body: Body, target: &Path) -> anyhow::Result<()> {
    let target = target.canonicalize().or_else(|_| std::path::absolute(target))?;
    let previous = target.metadata().ok();
    ensure!(previous.as_ref().is_none_or(std::fs::Metadata::is_file), "it is not a regular file");
    let mut file = tempfile::Builder::new()
        .permissions(Permissions::from_mode(0o666))
        .tempfile_in(target.parent().unwrap_or(&target))?;
    if let Some(previous) = previous {
        file.as_file().set_permissions(previous.permissions())?;
    }
    let mut chunks = body.into_data_stream();
    while let Some(chunk) = runtime
        .timeout(STALL_TIMEOUT, chunks.try_next())
        .await
        .ok()
        .context("the host is silent")??
    {
        file.write_all(&chunk)?;
    }
    file.as_file().sync_all()?;
    Ok(file.persist(target).map(drop)?)
}
