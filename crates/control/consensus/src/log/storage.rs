//! `openraft`'s log storage traits on [`Log`].

use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;
use std::sync::Arc;

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{EntryPayload, LogState, RaftLogReader};
use sandplane_testpoint::record_coverage;

use super::Log;
use super::segment::{Record, StoredVote};
use crate::types::{Entry, LogId, Operation, Position, Types, Vote};

/// A message takes no further entries or commands once it has this length.
pub(crate) const MAX_BATCH_BYTES: usize = 1 << 20;

/// The handle that `openraft` owns.
#[derive(Clone)]
pub(crate) struct LogStorage(pub(crate) Arc<Log>);

impl LogStorage {
    /// Returns the entries in `range`, up to the one with which they reach `max_bytes`.
    fn read_entries(&self, range: impl RangeBounds<u64>, max_bytes: usize) -> Vec<Entry> {
        let mut length = 0;
        let mut entries = Vec::new();
        for (&index, (term, operation)) in self.0.contents.lock().entries.range(range) {
            let payload = operation.clone().map_or(EntryPayload::Blank, EntryPayload::Normal);
            entries.push(Entry { log_id: Position { term: *term, index }.into(), payload });
            length += operation.as_ref().map_or(0, Operation::get_max_entry_length);
            if length >= max_bytes {
                break;
            }
        }
        entries
    }
}

impl RaftLogReader<Types> for LogStorage {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        Ok(self.read_entries(range, usize::MAX))
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        Ok(self.read_entries(start..end, MAX_BATCH_BYTES))
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.0.get_metadata().vote.map(|StoredVote { term, candidate, is_elected }| Vote {
            committed: is_elected,
            ..Vote::new(term, candidate)
        }))
    }
}

impl RaftLogStorage<Types> for LogStorage {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        Ok(LogState {
            last_purged_log_id: self.0.get_metadata().purged.map(Into::into),
            last_log_id: self.0.get_last_position().map(Into::into),
        })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        let (term, candidate) = (vote.leader_id.term, vote.leader_id.voted_for);
        self.0.store_vote(StoredVote { term, candidate, is_elected: vote.committed }).await
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry, IntoIter: Send> + Send,
    {
        let records = entries.into_iter().map(|Entry { log_id, payload }| match payload {
            EntryPayload::Blank => Ok(Record::Append(log_id.into(), None)),
            EntryPayload::Normal(operation) => Ok(Record::Append(log_id.into(), Some(operation))),
            EntryPayload::Membership(_) => {
                Err(io::Error::other(format!("entry {log_id} changes the fixed set of members")))
            }
        });
        let records = records.collect::<io::Result<_>>()?;
        self.0.submit(records, Box::new(move || callback.io_completed(Ok(())))).await
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        record_coverage("raft_log_truncated");
        self.0.write(vec![Record::Truncate(last_log_id.map_or(0, |id| id.index() + 1))]).await
    }

    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        // The snapshot is durable already, so a crash may lose this record.
        self.0.submit(vec![Record::Purge(log_id.into())], Box::new(|| ())).await
    }
}
