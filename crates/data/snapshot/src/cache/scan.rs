//! Indexing the files that earlier agents have left.
//!
//! Any of them can have a pin. So until a file has been read, it is neither written nor removed, and it keeps
//! the host from being `drained`.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};

use futures::{FutureExt, StreamExt, stream};
use sandplane_lifecycle::{ClusterId, SessionId};
use sandplane_testpoint::is_bug_planted;

use super::names::{format_cluster_hash, parse_file_owner};
use super::retention::Retention;
use super::{DurablePin, ObjectCache};

const SCAN_CONCURRENCY: usize = 16;

/// The files that have not been read. `None`: the directory has not been listed.
#[derive(Default)]
pub(super) struct Scan(Option<BTreeSet<String>>);

impl Scan {
    pub(super) fn is_unread(&self, name: &str) -> bool {
        self.0.as_ref().is_none_or(|names| names.contains(name))
    }

    pub(super) fn list_unread_names(&self) -> impl Iterator<Item = &String> {
        self.0.iter().flatten()
    }

    /// Returns whether the file `name` was listed and unread.
    pub(super) fn remove_name(&mut self, name: &str) -> bool {
        self.0.as_mut().is_some_and(|names| names.remove(name))
    }
}

impl ObjectCache {
    /// Returns whether every file of the earlier agents has been read.
    pub fn is_scan_complete(&self) -> bool {
        self.index.lock().scan.0.as_ref().is_some_and(BTreeSet::is_empty)
    }

    /// Indexes the unread files, and removes those that are empty or whose names identify no owner. After an
    /// error, a later call continues.
    pub async fn scan_files(&self) -> io::Result<()> {
        if self.index.lock().scan.0.is_none() {
            let names = self.list_files().await?;
            self.index.lock().scan.0.get_or_insert_with(|| names.into_iter().collect());
        }
        let names: Vec<_> = self.index.lock().scan.list_unread_names().cloned().collect();
        let read_file = |name: String| async move { (self.read_file_summary(&name).await, name) };
        let files = stream::iter(names).map(read_file).buffered(SCAN_CONCURRENCY);
        let (mut result, mut read_names) = (Ok(()), Vec::new());
        for (summary, name) in files.collect::<Vec<_>>().boxed().await {
            let (length, pin) = match summary {
                Ok(summary) => summary,
                Err(error) if error.kind() == ErrorKind::NotFound => (0, None),
                Err(_) if is_bug_planted("r30_unreadable_file_has_no_pin") => (0, None),
                Err(error) => {
                    result = Err(io::Error::new(error.kind(), format!("{name}: {error}")));
                    continue;
                }
            };
            let mut index = self.index.lock();
            if index.scan.remove_name(&name) && length > 0 {
                index.record_use(&name, length);
                if let Some(pin) = pin {
                    index.insert_durable_pin(&name, pin);
                }
            }
            read_names.push(name);
        }
        self.remove_files(read_names).await;
        result
    }

    /// Returns the length of the object in the file `name`, and its pin. It needs no writable file system.
    async fn read_file_summary(&self, name: &str) -> io::Result<(u64, Option<DurablePin>)> {
        if parse_file_owner(name).is_none() {
            return Ok((0, None));
        }
        let metadata = self.disk.get_metadata(name).await?;
        let pin = self.read_durable_pin(name, metadata).await?;
        Ok((pin.as_ref().map_or(metadata.length, |pin| pin.length), pin))
    }

    /// Returns the session whose data the cache file `name` holds, if any.
    pub fn parse_file_session(name: &str) -> Option<SessionId> {
        parse_file_owner(name)?.session
    }

    /// Returns the sessions of `cluster` that have files, read or not, or pending writes.
    pub(crate) fn list_sessions(&self, cluster: &ClusterId) -> Vec<SessionId> {
        let (hash, index) = (format_cluster_hash(cluster.as_str()), self.index.lock());
        let names = index.list_first_session_names().chain(index.scan.list_unread_names());
        let owners = names.filter_map(|name| parse_file_owner(name));
        let sessions = owners.filter(|it| it.cluster_hash == hash).filter_map(|it| it.session);
        sessions.collect::<BTreeSet<_>>().into_iter().collect()
    }

    /// Makes the files of all clusters but `cluster` the first to be evicted, and returns how many have a pin.
    /// Those stay until the host returns to their cluster, which alone can tell whether they are needed.
    pub fn supersede_other_clusters(&self, cluster: &ClusterId) -> usize {
        let (hash, mut index) = (format_cluster_hash(cluster.as_str()), self.index.lock());
        let mut names = index.list_names("");
        names.retain(|name| parse_file_owner(name).is_some_and(|it| it.cluster_hash != hash));
        names.iter().for_each(|name| index.set_retention(name, Retention::Superseded));
        names.iter().filter(|name| index.get_durable_pin(name).is_some()).count()
    }
}
