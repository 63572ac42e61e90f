//! The Raft log and vote: held in memory, and made durable by a write-ahead log of records.
//!
//! A change is visible in memory at once. One [`Writer`] persists the changes in order, and syncs
//! all that have queued up together.

mod commands;
mod contents;
mod files;
mod progress;
mod segment;
mod storage;
#[cfg(test)]
mod tests;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use openraft::Instant as _;
use parking_lot::Mutex;
use sandplane_runtime::{Disk, Runtime};
use tokio::sync::{mpsc, oneshot};

pub use self::commands::{CommandId, CommittedCommand};
use self::contents::{Contents, Metadata};
use self::files::SegmentFiles;
pub(crate) use self::files::{read_file, try_open_file};
use self::progress::Progress;
use self::segment::{Record, StoredVote};
pub(crate) use self::storage::{LogStorage, MAX_BATCH_BYTES};
use crate::StartError;
use crate::executor::{Instant, Watched, drop_in_background};
use crate::image::append_encoded;
use crate::types::{Leader, Position};

const QUEUE_CAPACITY: usize = 1024;
/// An election writes votes three times in sequence: on the candidate, on a voter, on the winner.
const VOTE_WRITES_PER_ELECTION: u32 = 3;
const MAX_ELECTION_DURATION: Duration = Duration::from_secs(4);

/// Called once a change is durable. After a disk error it is dropped instead.
type OnDurable = Box<dyn FnOnce() + Send>;

/// Encoded records, and the state of the log after them.
struct Change {
    payload: Vec<u8>,
    metadata: Metadata,
    last_position: Option<Position>,
    on_durable: OnDurable,
}

pub(crate) struct Log {
    replica_id: u64,
    contents: Mutex<Contents>,
    queue: mpsc::Sender<Change>,
    /// The start of the newest write of a vote, and its end once it is durable.
    vote_write: Mutex<Option<(Instant, Option<Instant>)>>,
    durable_metadata: Mutex<Metadata>,
    /// The position of the last durable entry.
    pub(crate) durable_position: Watched<Option<Position>>,
    /// The leader that the vote names, if it is known to have won.
    pub(crate) leader: Watched<Option<Leader>>,
    pub(crate) progress: Progress,
}

/// Persists the changes of a [`Log`].
pub(crate) struct Writer {
    log: Arc<Log>,
    queue: mpsc::Receiver<Change>,
    files: SegmentFiles,
}

impl Log {
    pub(crate) async fn open(
        runtime: Runtime,
        disk: Arc<dyn Disk>,
        replica_id: u64,
        segment_bytes: u64,
    ) -> Result<(Arc<Self>, Writer), StartError> {
        let progress = Progress::new(runtime.clone());
        let (files, contents) =
            SegmentFiles::recover(runtime, disk, replica_id, segment_bytes).await?;
        let (sender, receiver) = mpsc::channel(QUEUE_CAPACITY);
        // Leadership does not survive a restart.
        let leader = contents.metadata.vote.and_then(get_leader).filter(|it| it.id != replica_id);
        let log = Arc::new(Self {
            replica_id,
            durable_position: Watched::new(contents.get_last_position()),
            durable_metadata: Mutex::new(contents.metadata),
            leader: Watched::new(leader),
            contents: Mutex::new(contents),
            queue: sender,
            vote_write: Mutex::new(None),
            progress,
        });
        Ok((log.clone(), Writer { log, queue: receiver, files }))
    }

    pub(crate) fn get_metadata(&self) -> Metadata {
        self.contents.lock().metadata
    }

    pub(crate) fn get_durable_metadata(&self) -> Metadata {
        *self.durable_metadata.lock()
    }

    /// Returns the position of the last entry, durable or not.
    pub(crate) fn get_last_position(&self) -> Option<Position> {
        self.contents.lock().get_last_position()
    }

    /// Records that the state includes the entries up to `index`.
    pub(crate) fn record_apply(&self, index: u64) {
        let contents = self.contents.lock();
        let has_unapplied_entries = contents.get_last_position().is_some_and(|it| it.index > index);
        self.progress.record_apply(index, has_unapplied_entries);
    }

    /// Records that a leader has committed the entries up to `index`, which this log may lack.
    pub(crate) fn record_leader_commit(&self, index: u64) {
        // The lock orders this with `record_apply`.
        let contents = self.contents.lock();
        if index > contents.get_last_position().unwrap_or_default().index {
            self.progress.record_missing_entry(index);
        }
    }

    /// Returns the highest term in the vote and the entries.
    pub(crate) fn get_term(&self) -> u64 {
        let vote_term = self.get_metadata().vote.map(|vote| vote.term);
        vote_term.max(self.get_last_position().map(|last| last.term)).unwrap_or(0)
    }

    /// Durably gives up the right to vote in all terms up to `term`, and to follow a leader of a
    /// lower term. It does so with a vote for this replica, which requests no other votes.
    pub(crate) async fn raise_term(&self, term: u64) -> io::Result<()> {
        if self.get_metadata().vote.is_some_and(|vote| vote.term >= term) {
            return Ok(());
        }
        self.store_vote(StoredVote { term, candidate: self.replica_id, is_elected: false }).await
    }

    /// Stores the committed `group_id`, unless one is stored already.
    pub(crate) async fn adopt_group_id(&self, group_id: Option<u64>) -> io::Result<()> {
        match group_id {
            Some(id) if self.get_metadata().group_id.is_none() => {
                self.write(vec![Record::GroupId(id)]).await
            }
            _ => Ok(()),
        }
    }

    /// Replaces the entries by the stored snapshot at `position`, unless they include it. This
    /// completes an installation that a crash has interrupted.
    pub(crate) async fn align_with_snapshot(&self, position: Position) -> io::Result<()> {
        if self.contents.lock().contains(position) {
            return Ok(());
        }
        self.write(vec![Record::Truncate(0), Record::Purge(position)]).await
    }

    async fn store_vote(&self, vote: StoredVote) -> io::Result<()> {
        self.leader.set(get_leader(vote));
        let start = Instant::now();
        *self.vote_write.lock() = Some((start, None));
        self.write(vec![Record::Vote(vote)]).await?;
        *self.vote_write.lock() = Some((start, Some(Instant::now())));
        Ok(())
    }

    /// Returns whether the election that caused the newest vote may still be waiting for disks
    /// that are as slow as this one.
    pub(crate) fn is_election_in_progress(&self) -> bool {
        self.vote_write.lock().is_some_and(|(start, end)| {
            end.is_none_or(|end| {
                end.elapsed() < MAX_ELECTION_DURATION.min((end - start) * VOTE_WRITES_PER_ELECTION)
            })
        })
    }

    /// Applies `records` and waits until they are durable.
    async fn write(&self, records: Vec<Record>) -> io::Result<()> {
        let (sender, receiver) = oneshot::channel();
        self.submit(records, Box::new(move || sender.send(()).unwrap_or(()))).await?;
        receiver.await.map_err(describe_stopped_writer)
    }

    /// Applies `records` in memory and queues them for the writer.
    async fn submit(&self, records: Vec<Record>, on_durable: OnDurable) -> io::Result<()> {
        let mut payload = Vec::new();
        records.iter().for_each(|record| append_encoded(&mut payload, record));
        let permit = self.queue.reserve().await.map_err(describe_stopped_writer)?;
        // The lock is held while sending, so the disk receives changes in the order of the memory.
        let mut contents = self.contents.lock();
        if records.iter().any(|record| matches!(record, Record::Append(..))) {
            self.progress.record_append();
        }
        let removed = records.into_iter().map(|record| contents.apply(record));
        removed.filter(|entries| !entries.is_empty()).for_each(drop_in_background);
        let (metadata, last_position) = (contents.metadata, contents.get_last_position());
        permit.send(Change { payload, metadata, last_position, on_durable });
        Ok(())
    }
}

fn get_leader(vote: StoredVote) -> Option<Leader> {
    vote.is_elected.then_some(Leader { term: vote.term, id: vote.candidate })
}

fn describe_stopped_writer<E>(_: E) -> io::Error {
    io::Error::other("the log writer has stopped")
}

impl Writer {
    /// Persists changes until `stop` completes or a disk operation fails. A failed operation is
    /// never retried: after a failed sync the file's contents are unknown.
    pub(crate) async fn run(mut self, stop: impl Future<Output = ()>) -> io::Result<()> {
        let result = self.persist_changes(stop).await;
        // A change that is sent after its receiver was dropped stays in the channel, and its sender
        // would wait for ever. This waits for every reserved slot, and drops its change.
        self.queue.close();
        while self.queue.recv().await.is_some() {}
        result?;
        self.files.close().await
    }

    async fn persist_changes(&mut self, stop: impl Future<Output = ()>) -> io::Result<()> {
        let mut stop = std::pin::pin!(stop);
        let mut changes = Vec::new();
        loop {
            let receive = self.queue.recv_many(&mut changes, QUEUE_CAPACITY);
            crate::node::run_until(stop.as_mut(), receive).await;
            let Some(&Change { metadata, last_position, .. }) = changes.last() else {
                return Ok(());
            };
            let payload = changes.iter().map(|it| &it.payload[..]).collect::<Vec<_>>().concat();
            let positions = changes.iter().filter_map(|change| change.last_position);
            let max_index = positions.map(|position| position.index).max().unwrap_or(0);
            self.log.progress.set_writing(true);
            self.files.append(&payload, max_index).await?;
            *self.log.durable_metadata.lock() = metadata;
            self.log.durable_position.set(last_position);
            changes.drain(..).for_each(|change| (change.on_durable)());
            self.files.compact(metadata).await?;
            self.log.progress.set_writing(false);
        }
    }
}
