//! When a snapshot is written, and how much of the log stays.
//!
//! The library counts entries. One entry can have megabytes, or change a thousand records, so this module also
//! bounds the log's bytes, and the work of its replay.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;

use crate::StateMachine;
use crate::executor::Watched;
use crate::node::{Node, Raft};

/// The log gains at least one entry for this many bytes of a snapshot before the next is written.
/// Snapshots then take a fixed share of the CPU, and replaying the log less time than loading one.
const SNAPSHOT_BYTES_PER_ENTRY: u64 = 2048;
/// Converts the numbers of entries in [`crate::Tuning`] to bytes of commands. Usual commands are shorter.
const BYTES_PER_ENTRY: u64 = 640;
/// Likewise converts them to changed records.
const CHANGES_PER_ENTRY: u64 = 4;
/// A leader keeps this many times as long a log for a peer that lags.
const LAGGING_PEER_FACTOR: u64 = 3;
const TRIGGER_INTERVAL: Duration = Duration::from_millis(100);

/// The commands that were applied since the latest snapshot began.
#[derive(Default)]
pub(crate) struct Compaction {
    command_bytes: AtomicU64,
    change_count: AtomicU64,
    /// The index of the latest snapshot that this process has built.
    pub(crate) built_index: Watched<u64>,
}

impl Compaction {
    pub(crate) fn record_command(&self, length: usize, change_count: usize) {
        self.command_bytes.fetch_add(length as u64, Ordering::Relaxed);
        self.change_count.fetch_add(change_count as u64, Ordering::Relaxed);
    }

    pub(crate) fn reset_counters(&self) {
        self.command_bytes.store(0, Ordering::Relaxed);
        self.change_count.store(0, Ordering::Relaxed);
    }
}

impl<M: StateMachine> Node<M> {
    /// Returns whether the log since the stored snapshot justifies another.
    pub(crate) fn is_snapshot_due(&self) -> bool {
        let applied_index = self.applied_position.get().unwrap_or_default().index;
        let entry_count = applied_index.saturating_sub(self.snapshots.get_stored_index());
        let min_entry_count = self.snapshots.estimate_encoded_length() / SNAPSHOT_BYTES_PER_ENTRY;
        let is_due = |factor| entry_count >= min_entry_count * factor || self.is_log_heavy(factor);
        is_due(LAGGING_PEER_FACTOR) || (is_due(1) && !self.is_peer_lagging(applied_index))
    }

    /// Returns whether the bytes or the changes since the latest snapshot have reached `factor` times their limit.
    fn is_log_heavy(&self, factor: u64) -> bool {
        let (threshold, snapshot_bytes) =
            (self.config.tuning.snapshot_threshold, self.snapshots.estimate_encoded_length());
        let max_bytes = threshold.saturating_mul(BYTES_PER_ENTRY).max(snapshot_bytes);
        let max_entry_count = threshold.max(snapshot_bytes / SNAPSHOT_BYTES_PER_ENTRY);
        let Compaction { command_bytes, change_count, .. } = &self.compaction;
        command_bytes.load(Ordering::Relaxed) / factor >= max_bytes
            || change_count.load(Ordering::Relaxed) / (factor * CHANGES_PER_ENTRY)
                >= max_entry_count
    }

    /// Returns whether the purge after a snapshot at `index` would make a peer need one, as a peer does that restarts
    /// or still receives the previous snapshot.
    fn is_peer_lagging(&self, index: u64) -> bool {
        let Ok(raft) = self.get_raft() else { return false };
        let Some(matched_ids) = raft.metrics().borrow_watched().replication.clone() else {
            return false;
        };
        let purged_index = self.find_purged_index(index);
        matched_ids.values().any(|id| id.map_or(0, |id| id.index()) < purged_index)
    }

    /// Returns the index of the last entry that a snapshot at `index` removes from the log.
    fn find_purged_index(&self, index: u64) -> u64 {
        let entry_count = self.config.tuning.retained_entry_count;
        let range = index.saturating_sub(entry_count)..=index;
        let excess_index =
            self.log.find_excess_index(range.clone(), entry_count.saturating_mul(BYTES_PER_ENTRY));
        excess_index.unwrap_or(*range.start())
    }

    /// Requests the snapshots and the purges that the number of entries does not cause.
    pub(crate) async fn compact_log(&self, raft: &Raft<M>) {
        let request_snapshots = async {
            loop {
                self.applied_position.wait_until(|_| self.is_log_heavy(1)).await;
                // The library ignores it during a build, and asks `is_snapshot_due` otherwise.
                raft.trigger().snapshot().await.ok();
                self.runtime.sleep(TRIGGER_INTERVAL).await;
            }
        };
        let request_purges = async {
            let mut index = 0;
            loop {
                self.compaction.built_index.wait_until(|built_index| *built_index > index).await;
                index = self.compaction.built_index.get();
                // The library purges nothing beyond the snapshot that it knows of.
                let mut metrics = raft.metrics();
                while metrics.borrow_watched().snapshot.map_or(0, |id| id.index()) < index {
                    if metrics.changed().await.is_err() {
                        return;
                    }
                }
                raft.trigger().purge_log(self.find_purged_index(index)).await.ok();
            }
        };
        futures::join!(request_snapshots, request_purges);
    }
}
