//! Secrets and atomically replaced files.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::Path;

use sandplane_protocol::{Token, TokenSet};

use crate::ClusterError;
use crate::error::describe_io_error;

const MAX_SECRET_FILE_BYTES: u64 = 64 << 10;

/// Reads a secret, without a byte order mark and surrounding whitespace.
pub fn read_secret_file(path: &Path) -> Result<String, ClusterError> {
    let text = read_text_file(path, MAX_SECRET_FILE_BYTES)?;
    Ok(text.trim().to_owned())
}

/// Reads a UTF-8 file of at most `max_bytes`, without its byte order mark.
pub fn read_text_file(path: &Path, max_bytes: u64) -> Result<String, ClusterError> {
    let read = || {
        let mut bytes = Vec::new();
        File::open(path)?.take(max_bytes + 1).read_to_end(&mut bytes)?;
        if bytes.len() as u64 > max_bytes {
            return Err(io::Error::other(format!("it exceeds the limit of {max_bytes} bytes")));
        }
        let text = String::from_utf8(bytes).map_err(io::Error::other)?;
        Ok(text.trim_start_matches('\u{feff}').to_owned())
    };
    read().map_err(describe_io_error("read", path.display()))
}

/// Reads the primary token of a token file.
pub fn read_token_file(path: &Path) -> Result<Token, ClusterError> {
    Ok(read_token_set(path)?.get_primary().expect("a parsed set is not empty"))
}

pub(crate) fn read_token_set(path: &Path) -> Result<TokenSet, ClusterError> {
    let token = read_secret_file(path)?.parse();
    token.map_err(|error| ClusterError::Invalid(format!("{}: {error}", path.display())))
}

/// Writes a random secret to `path`, unless it exists.
pub(crate) fn create_secret_file(path: &Path) -> Result<(), ClusterError> {
    if path.exists() {
        return Ok(());
    }
    replace_file(path, &format!("{}\n", generate_secret()?))
}

/// Returns 256 random bits in hexadecimal.
pub fn generate_secret() -> io::Result<String> {
    let mut secret = [0; 32];
    getrandom::fill(&mut secret).map_err(|error| io::Error::other(error.to_string()))?;
    Ok(hex::encode(secret))
}

/// Atomically replaces `path` with a file of mode 0600, and creates its directory if needed.
pub(crate) fn replace_file(path: &Path, content: &str) -> Result<(), ClusterError> {
    let replace = || {
        let directory = path.parent().ok_or(io::ErrorKind::InvalidInput)?;
        fs::create_dir_all(directory)?;
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        file.write_all(content.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        File::open(directory)?.sync_all()
    };
    replace().map_err(describe_io_error("write", path.display()))
}
