//! Removing the files that a later snapshot has replaced, or that have left the index.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use super::ObjectCache;
use super::names::format_owner_prefix;

impl ObjectCache {
    /// Removes every object of the session or template to which the object `key` belongs, in the
    /// background.
    pub(crate) fn remove_owner(self: &Arc<Self>, key: &str) {
        self.start_removal(key, |_| true);
    }

    pub(super) fn start_removal(
        self: &Arc<Self>,
        owner_key: &str,
        is_removed: impl Fn(&str) -> bool,
    ) {
        let is_removed = |name: &str, is_pinned: bool| !is_pinned && is_removed(name);
        let names = self.index.lock().remove_entries(&format_owner_prefix(owner_key), is_removed);
        if !names.is_empty() {
            let cache = self.clone();
            self.runtime.spawn_detached(async move { cache.remove_files(names).await });
        }
    }

    pub(super) async fn remove_files(&self, names: Vec<String>) {
        for name in names {
            if let Err(error) = self.remove_file(&name).await {
                tracing::debug!(name, %error, "cannot remove a cache file");
            }
        }
    }

    /// Removes the file `name` unless it is in the index.
    pub(super) async fn remove_file(&self, name: &str) -> io::Result<()> {
        if self.index.lock().contains_file(name, 0) {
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
