//! The compressed bytes that background loads have downloaded and not yet installed.
//!
//! A store can be several times faster than a VM's installs. Downloads therefore wait here, where
//! they take the least memory and where a page fault finds them without a request of its own.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

use super::Reservation;

/// The unverified downloads of one engine.
#[derive(Clone, Default)]
pub(crate) struct DownloadTable(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    downloads: BTreeMap<u64, Download>,
    next_id: u64,
}

struct Download {
    key: String,
    offset: u64,
    data: Bytes,
    _reservation: Reservation,
}

/// Removes a download from its table when dropped.
pub(crate) struct DownloadGuard {
    table: DownloadTable,
    id: u64,
}

impl DownloadTable {
    /// Adds `data`, the bytes at `offset` of the object `key`, whose memory `reservation` covers.
    pub(crate) fn add_download(
        &self,
        key: &str,
        offset: u64,
        data: Bytes,
        reservation: Reservation,
    ) -> DownloadGuard {
        let mut state = self.0.lock();
        let id = state.next_id;
        state.next_id += 1;
        let download = Download { key: key.to_owned(), offset, data, _reservation: reservation };
        state.downloads.insert(id, download);
        DownloadGuard { table: self.clone(), id }
    }

    /// Returns `range` of the object `key` if one download holds all of it.
    pub(crate) fn find_range(&self, key: &str, range: &Range<u64>) -> Option<Bytes> {
        self.0.lock().downloads.values().filter(|download| download.key == key).find_map(
            |download| {
                let start = range.start.checked_sub(download.offset)? as usize;
                let end = (range.end - download.offset) as usize;
                (end <= download.data.len()).then(|| download.data.slice(start..end))
            },
        )
    }
}

impl Drop for DownloadGuard {
    fn drop(&mut self) {
        // The reservation is returned after the table is unlocked.
        let _download = self.table.0.lock().downloads.remove(&self.id);
    }
}
