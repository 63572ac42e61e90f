//! Names of cache files: `session@ID@CLUSTER@KEY.KIND.cached` and
//! `template@NAME@CLUSTER@KEY.KIND.cached`.
//!
//! `CLUSTER` and `KEY` are hashes of the cluster id and of the object key, which keeps a name within
//! 255 bytes. `KIND` is the key's extension. No id contains `@`.

use sandplane_lifecycle::SessionId;

pub(super) const FILE_EXTENSION: &str = ".cached";
pub(super) const PACK_FILE_EXTENSION: &str = ".pack.cached";

/// The owner of a cache file.
pub(super) struct FileOwner<'a> {
    /// `None` for a template.
    pub(super) session: Option<SessionId>,
    pub(super) cluster_hash: &'a str,
}

fn format_hash(text: &str, byte_count: usize) -> String {
    blake3::hash(text.as_bytes()).to_hex()[..2 * byte_count].to_owned()
}

pub(super) fn format_cluster_hash(cluster: &str) -> String {
    format_hash(cluster, 4)
}

/// Returns the start of the file names of all objects of `session`, in any cluster.
pub(super) fn format_session_prefix(session: &SessionId) -> String {
    format!("session@{session}@")
}

/// Returns the start of the file names of all objects of the session or template in `key`.
pub(super) fn format_owner_prefix(key: &str) -> String {
    let mut segments = key.split('/').skip(1);
    let [cluster, directory, owner] = std::array::from_fn(|_| segments.next().unwrap_or_default());
    let owner_kind = if directory == "sessions" { "session" } else { "template" };
    [owner_kind, "@", owner, "@", &format_cluster_hash(cluster), "@"].concat()
}

/// Returns the name of the cache file of the object `key`.
pub fn format_cache_file_name(key: &str) -> String {
    let extension = if key.ends_with(".pack") { PACK_FILE_EXTENSION } else { ".manifest.cached" };
    [&format_owner_prefix(key), &format_hash(key, 16), extension].concat()
}

/// Returns `None` if `name` does not identify its owner.
pub(super) fn parse_file_owner(name: &str) -> Option<FileOwner<'_>> {
    let mut fields = name.strip_suffix(FILE_EXTENSION)?.split('@');
    let session = match (fields.next()?, fields.next()?) {
        ("session", id) => Some(id.parse().ok()?),
        ("template", _) => None,
        _ => return None,
    };
    Some(FileOwner { session, cluster_hash: fields.next()? })
}
