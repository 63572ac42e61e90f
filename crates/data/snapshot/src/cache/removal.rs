//! Releasing pins and removing files.
//!
//! Only [`ObjectCache::release_files`] ends a durable pin. Without it, a file leaves the index only if it has no
//! pin, and either the cache needs its space or a write to it has failed.

use std::io::{self, ErrorKind};
use std::sync::atomic::Ordering;

use sandplane_testpoint::publish_event;

use super::names::format_owner_prefix;
use super::{ObjectCache, PinState, format_cache_file_name};
use crate::scrub::{Evidence, ReleasePermit};

/// The event that a cache publishes to the simulator before it removes these files as unreferenced.
pub struct ErasedFiles(pub Vec<String>);

impl ObjectCache {
    /// Removes unreferenced files. Any other evidence ends its pin, unless an eviction has renewed that,
    /// and leaves the file to the order of eviction.
    pub(crate) async fn release_files(&self, permit: ReleasePermit) {
        let pin = match permit.get_evidence() {
            Evidence::StoredIntact(pin) | Evidence::CopyDamaged(pin) => pin,
            Evidence::Unreferenced(names) if names.is_empty() => return,
            Evidence::Unreferenced(names) => {
                publish_event(|| ErasedFiles(names.clone()));
                for name in names {
                    let mut index = self.index.lock();
                    index.release_pin(name, &permit);
                    index.remove_entry(name);
                }
                self.remove_files(names.clone()).await;
                // The next removal of orphans makes this one durable.
                self.has_orphaned_files.store(true, Ordering::Relaxed);
                return;
            }
        };
        let name = format_cache_file_name(&pin.key);
        let write = {
            let mut index = self.index.lock();
            let current = index.get_durable_pin(&name).filter(|it| it.number == pin.number);
            let Some(state) = current.map(|current| current.state) else { return };
            index.release_pin(&name, &permit);
            // A later sync could succeed without writing what a failed one has dropped.
            if state == PinState::Unreliable {
                index.remove_entry(&name);
                None
            } else {
                Some(self.begin_write(&mut index, &name))
            }
        };
        match write {
            Some(_write) => self.remove_trailer(&name, pin.length).await,
            None => self.remove_files(vec![name.clone()]).await,
        }
    }

    /// Returns the names of the files of the session or template to which the object `key` belongs.
    pub(crate) fn list_owner_files(&self, key: &str) -> Vec<String> {
        let (prefix, index) = (format_owner_prefix(key), self.index.lock());
        let mut names = index.list_names(&prefix);
        names.extend(index.scan.list_unread_names().filter(|it| it.starts_with(&prefix)).cloned());
        names
    }

    /// Returns whether the file `name` has a pin of any kind.
    pub(crate) fn is_pinned(&self, name: &str) -> bool {
        self.index.lock().is_pinned(name)
    }

    /// Durably removes the files that are not in the index, which retries failed removals. Does no
    /// I/O unless there may be such a file.
    pub async fn remove_orphaned_files(&self) {
        if !self.has_orphaned_files.swap(false, Ordering::Relaxed) {
            return;
        }
        let removal = async {
            let mut result = Ok(());
            for name in self.list_files().await? {
                result = result.and(self.remove_file(&name).await);
            }
            result.and(self.disk.sync_directory().await)
        };
        if let Err(error) = removal.await {
            tracing::warn!(%error, "cannot remove cache files; deleted sessions' data may remain");
            self.has_orphaned_files.store(true, Ordering::Relaxed);
        }
    }

    pub(super) async fn remove_files(&self, names: Vec<String>) {
        for name in names {
            self.eviction_signal.notify_one();
            if let Err(error) = self.remove_file(&name).await {
                tracing::debug!(name, %error, "cannot remove a cache file");
            }
        }
    }

    /// Removes the file `name` unless it is in the index, or may have a pin that this agent has not read.
    pub(super) async fn remove_file(&self, name: &str) -> io::Result<()> {
        let is_kept = {
            let index = self.index.lock();
            index.contains_file(name, 0) || index.scan.is_unread(name)
        };
        if is_kept {
            return Ok(());
        }
        match self.disk.remove(name).await {
            Err(error) if error.kind() != ErrorKind::NotFound => {
                self.has_orphaned_files.store(true, Ordering::Relaxed);
                Err(error)
            }
            _ => Ok(()),
        }
    }
}
