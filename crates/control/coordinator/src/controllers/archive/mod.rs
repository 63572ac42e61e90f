//! Writing the committed commands to the object store (R29).
//!
//! The leader writes. Every replica has the same commands and each segment is created only once, so
//! it is also safe for a follower to write, which it does when the archive stops advancing.

mod bases;
pub(crate) mod exchange;
mod scrub;
mod segments;

use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, select};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use sandplane_archive::{Archive, ArchiveEnd, Base};
use sandplane_consensus::Watched;
use sandplane_lifecycle::{ArchivePosition, ClusterState, LogIndex, Term, TimelineId};
use sandplane_runtime::Backoff;
use sandplane_snapshot::SnapshotEngine;
use sandplane_testpoint::record_coverage;

use self::segments::{Cursor, WriteError};
use crate::handle::ClusterHandle;

/// A follower writes once the lag exceeds this, times its rank among the followers.
const TAKEOVER_DELAY: Duration = Duration::from_secs(1);
/// A replica asks its peers for the end at this interval, while the lag exceeds it.
const QUERY_INTERVAL: Duration = Duration::from_millis(400);
const MAX_OPEN_QUERIES: usize = 128;
/// An idle leader looks for a later timeline at this interval.
const FENCE_CHECK_INTERVAL: Duration = Duration::from_secs(10);
const CATCH_UP_POLL_INTERVAL: Duration = Duration::from_millis(20);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

struct Archiver<'a> {
    cluster: &'a ClusterHandle,
    archive: &'a Archive,
    /// Reads the marker in the store of `archive`.
    engine: &'a SnapshotEngine,
    /// The latest position that this replica has announced.
    announced_position: Mutex<Option<ArchivePosition>>,
    /// A stored base that the next segment of its timeline can name.
    pending_base: Watched<Option<(TimelineId, Base)>>,
    /// The latest base from which the scrub could not replay the archive.
    damaged_base: Watched<Option<Base>>,
}

/// Archives the log, and keeps `cluster.archive` current. It never returns.
pub(crate) async fn run_archiver(
    cluster: &ClusterHandle,
    archive: &Archive,
    engine: &SnapshotEngine,
) {
    while !cluster.replica.has_caught_up() {
        cluster.runtime.sleep(CATCH_UP_POLL_INTERVAL).await;
    }
    let archiver = Archiver {
        cluster,
        archive,
        engine,
        announced_position: Mutex::default(),
        pending_base: Watched::default(),
        damaged_base: Watched::default(),
    };
    futures::join!(
        archiver.write_segments(),
        archiver.write_bases(),
        archiver.trim_archive(),
        archiver.scrub_archive(),
        follow_peers(cluster)
    );
}

/// Asks the peers for the end at the start, and whenever an announcement may have been lost.
async fn follow_peers(cluster: &ClusterHandle) {
    let wait_for_lag = |()| async {
        loop {
            cluster.runtime.sleep(QUERY_INTERVAL).await;
            if cluster.archive.get_lag(cluster.runtime.now()) >= QUERY_INTERVAL {
                return;
            }
            // The writer's loop does not notice new commands while it waits for the store.
            if has_unarchived_commands(cluster) {
                cluster.archive.record_waiting_command(cluster.runtime.now());
            }
        }
    };
    let triggers = stream::iter([()]).chain(stream::repeat(()).then(wait_for_lag));
    triggers.for_each_concurrent(MAX_OPEN_QUERIES, |()| exchange::query_peers(cluster)).await;
}

/// Returns the known end of the archive, if it is in `timeline`.
fn get_known_end(cluster: &ClusterHandle, timeline: TimelineId) -> Option<ArchiveEnd> {
    cluster.archive.get_end().filter(|end| end.position.timeline == timeline)
}

/// Waits until each command up to `index` is archived. Entries without a command are not archived.
pub(crate) async fn wait_for_archived_state(
    cluster: &ClusterHandle,
    index: LogIndex,
) -> Result<(), sandplane_protocol::ApiError> {
    while cluster.archive.get_index() < index && has_unarchived_commands(cluster) {
        cluster
            .wait_for_archive(cluster.archive.get_index().next(), crate::handle::ARCHIVE_TIMEOUT)
            .await?;
    }
    Ok(())
}

pub(crate) fn has_unarchived_commands(cluster: &ClusterHandle) -> bool {
    cluster.read(ClusterState::get_archived_timeline).is_some_and(|timeline| {
        let end = get_known_end(cluster, timeline);
        let commands =
            end.and_then(|end| cluster.replica.read_commands_after(end.position.index, 0));
        commands.is_none_or(|commands| !commands.is_empty())
    })
}

/// Returns whether the applied log and the archive have the same last command up to `end`, if both know theirs.
fn compare_last_commands(cluster: &ClusterHandle, end: &ArchiveEnd) -> Option<bool> {
    Some(cluster.replica.find_last_command_id(end.position.index)? == end.get_last_command_id()?)
}

impl Archiver<'_> {
    async fn write_segments(&self) {
        let ClusterHandle { runtime, archive: progress, replica, .. } = self.cluster;
        let create_backoff = || Backoff::new(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        let (mut cursor, mut backoff) = (Cursor::default(), create_backoff());
        loop {
            let next_index = LogIndex(replica.get_status().applied_index.0 + 1);
            let has_commands = has_unarchived_commands(self.cluster);
            if has_commands {
                progress.record_waiting_command(runtime.now());
            }
            let Some(timeline) = self.get_writable_timeline() else {
                replica.wait_until_applied(next_index).await;
                continue;
            };
            let result = if has_commands || self.pending_base.get().is_some() {
                if has_commands && !self.wait_for_turn().await {
                    continue;
                }
                self.extend_archive(timeline, &mut cursor).await
            } else {
                let (entry, base) = (
                    replica.wait_until_applied(next_index),
                    self.pending_base.wait_until(Option::is_some),
                );
                let has_work = runtime
                    .timeout(FENCE_CHECK_INTERVAL, select(pin!(entry), pin!(base)))
                    .await
                    .is_ok();
                if has_work || !self.cluster.is_leader() {
                    continue;
                }
                match select(
                    pin!(self.check_successor(timeline)),
                    pin!(replica.wait_until_applied(next_index)),
                )
                .await
                {
                    Either::Left((result, _)) => result,
                    Either::Right(_) => continue,
                }
            };
            match result {
                Ok(()) => backoff = create_backoff(),
                Err(error) => {
                    if !matches!(error, WriteError::Replica(_)) {
                        tracing::warn!(%error, "cannot archive the log");
                    }
                    backoff.wait(runtime).await;
                }
            }
        }
    }

    /// Returns the cluster's timeline, if it is not sealed and this replica is known to use its bucket.
    fn get_writable_timeline(&self) -> Option<TimelineId> {
        let config = &self.cluster.config;
        let timeline = self.cluster.read(|state| {
            let is_bound =
                state.get_store_address(config.replica.id) == Some(&config.store_address);
            if is_bound { state.get_archived_timeline() } else { None }
        })?;
        get_known_end(self.cluster, timeline).is_none_or(|end| !end.is_sealed()).then_some(timeline)
    }

    /// Returns the known end of [`Self::get_writable_timeline`].
    fn get_writable_end(&self) -> Option<ArchiveEnd> {
        get_known_end(self.cluster, self.get_writable_timeline()?)
    }

    /// Returns whether this replica leads, or has taken over and no other has written since.
    fn is_writer(&self) -> bool {
        let position = self.cluster.archive.get_position();
        self.cluster.is_leader()
            || (position.is_some() && position == *self.announced_position.lock())
    }

    /// Returns `true` once this replica should write, or `false` once another has.
    async fn wait_for_turn(&self) -> bool {
        if self.is_writer() {
            return true;
        }
        let ClusterHandle { runtime, archive: progress, replica, config, .. } = self.cluster;
        let ids = config.replica.peers.range(..=config.replica.id).map(|(&id, _)| Some(id));
        let rank = ids.filter(|&id| id != replica.leader()).count() as u32;
        let delay = (TAKEOVER_DELAY * rank).saturating_sub(progress.get_lag(runtime.now()));
        let advance = pin!(progress.wait_for_position_after(progress.get_position()));
        let election = pin!(replica.wait_for_leadership_after(Term::default()));
        match runtime.timeout(delay, select(advance, election)).await {
            Ok(event) => matches!(event, Either::Right(_)),
            Err(_) => {
                record_coverage("archive_follower_writes");
                true
            }
        }
    }
}
