//! `sandplane fleet backup`.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::Context;
use sandplane_client::Client;
use sandplane_coordinator::decode_backup;
use serde_json::json;

use crate::output::OutputFormat;

pub(super) async fn write_backup(
    client: &Client,
    path: &Path,
    format: OutputFormat,
) -> anyhow::Result<()> {
    let bytes = client.export_backup().await?;
    let state = decode_backup(&bytes).context("the coordinator sent an invalid backup")?;
    resolve_output_path(path)
        .and_then(|target| replace_file_durably(&target, &bytes))
        .with_context(|| format!("cannot write {}", path.display()))?;
    let session_count = state.list_sessions(None, None, None).count();
    let summary =
        json!({"cluster": state.id(), "session_count": session_count, "bytes": bytes.len()});
    let text = format!("wrote {session_count} sessions to {}", path.display());
    format.print_result(&summary, text)
}

/// Returns the regular file, existing or not, to which `path` leads. A rename onto `path` itself
/// would replace a symbolic link or a device.
fn resolve_output_path(path: &Path) -> io::Result<PathBuf> {
    // This also fails for a loop of links.
    match path.metadata() {
        Ok(metadata) if !metadata.is_file() => return Err(io::Error::other("not a regular file")),
        Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
        _ => {}
    }
    if !path.is_symlink() {
        return Ok(path.to_owned());
    }
    resolve_output_path(&path.with_file_name("").join(path.read_link()?))
}

/// Leaves either the previous file or the complete new one, with mode 0600.
pub(super) fn replace_file_durably(path: &Path, content: &[u8]) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let directory = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    file.write_all(content)?;
    file.as_file().sync_all()?;
    file.persist(&path)?;
    File::open(directory)?.sync_all()
}

/// Removes a file so that a power loss does not bring it back.
pub(super) fn remove_file_durably(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    std::fs::remove_file(&path)?;
    File::open(path.parent().ok_or(io::ErrorKind::IsADirectory)?)?.sync_all()
}
