//! Extended attributes, and the file metadata that the SDKs keep in them.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

use http::HeaderMap;
use rustix::fs::{XattrFlags, getxattr, listxattr, removexattr, setxattr};
use rustix::io::Errno;

use crate::METADATA_HEADER_PREFIX;
use crate::error::{AgentError, reject_argument};

const METADATA_ATTRIBUTE_PREFIX: &str = "user.e2b.";
/// The kernel's limit.
const MAX_NAME_BYTES: usize = 255;
/// E2B's limit for the names and values of one file.
const MAX_METADATA_BYTES: usize = 4096;
/// The kernel's limit for a value, and for the list of names.
const MAX_ATTRIBUTE_BYTES: usize = 64 << 10;

pub(super) type FileMetadata = BTreeMap<String, String>;

/// Returns a path that resolves to `file`, even if that has no name.
pub(super) fn get_descriptor_path(file: &File) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}

pub(super) fn is_metadata_attribute(name: &[u8]) -> bool {
    name.starts_with(METADATA_ATTRIBUTE_PREFIX.as_bytes())
}

/// Returns the name and the value of each attribute of `path` that `is_selected`.
pub(super) fn read_attributes(
    path: &Path,
    is_selected: impl Fn(&[u8]) -> bool,
) -> io::Result<Vec<(Vec<u8>, Vec<u8>)>> {
    // Most files have none, and need no buffer.
    if matches!(listxattr(path, &mut [0_u8; 1]), Ok(0) | Err(Errno::NOTSUP)) {
        return Ok(Vec::new());
    }
    let (mut names, mut value) = (vec![0; MAX_ATTRIBUTE_BYTES], vec![0; MAX_ATTRIBUTE_BYTES]);
    let names_length = listxattr(path, &mut names[..])?;
    let names = names[..names_length].split(|&byte| byte == 0);
    let read_value = |name: &[u8]| {
        let length = getxattr(path, name, &mut value[..])?;
        Ok((name.to_vec(), value[..length].to_vec()))
    };
    names.filter(|name| !name.is_empty() && is_selected(name)).map(read_value).collect()
}

pub(super) fn read_metadata(path: &Path) -> io::Result<FileMetadata> {
    let decode = |bytes: &[u8]| String::from_utf8_lossy(bytes).into_owned();
    let attributes = read_attributes(path, is_metadata_attribute)?.into_iter();
    let prefix_length = METADATA_ATTRIBUTE_PREFIX.len();
    Ok(attributes.map(|(name, value)| (decode(&name[prefix_length..]), decode(&value))).collect())
}

pub(super) fn replace_metadata(file: &File, metadata: &FileMetadata) -> io::Result<()> {
    let path = get_descriptor_path(file);
    for (name, _) in read_attributes(&path, is_metadata_attribute)? {
        removexattr(&path, name)?;
    }
    metadata.iter().try_for_each(|(key, value)| {
        let name = format!("{METADATA_ATTRIBUTE_PREFIX}{key}");
        Ok(setxattr(&path, name, value.as_bytes(), XattrFlags::empty())?)
    })
}

/// Returns the metadata of an upload. Of a repeated header, the first value counts.
pub(super) fn parse_metadata(headers: &HeaderMap) -> Result<FileMetadata, AgentError> {
    let (mut metadata, mut total_bytes) = (FileMetadata::new(), 0);
    for name in headers.keys() {
        let Some(key) = name.as_str().strip_prefix(METADATA_HEADER_PREFIX) else { continue };
        let name_bytes = METADATA_ATTRIBUTE_PREFIX.len() + key.len();
        let value = headers[name].to_str().ok();
        let Some(value) = value.filter(|_| !key.is_empty() && name_bytes <= MAX_NAME_BYTES) else {
            return Err(reject_argument(format_args!(
                "invalid header {name}: expected a key of 1 to {} bytes and an ASCII value",
                MAX_NAME_BYTES - METADATA_ATTRIBUTE_PREFIX.len()
            )));
        };
        total_bytes += name_bytes + value.len();
        metadata.insert(key.into(), value.into());
    }
    if total_bytes > MAX_METADATA_BYTES {
        return Err(reject_argument(format_args!(
            "the metadata has {total_bytes} bytes, but the limit is {MAX_METADATA_BYTES}"
        )));
    }
    Ok(metadata)
}
