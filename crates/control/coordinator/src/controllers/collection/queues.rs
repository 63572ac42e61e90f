//! Sorting the changed sessions into queues, each with its own rounds and concurrency limit. So the data of a deleted
//! session waits neither for a backlog of other changes nor for a slow collection.

use futures::FutureExt;
use futures::future::join_all;
use sandplane_lifecycle::{ClusterState, DeadReason, SessionId};

use super::Collector;
use crate::changes::WorkSet;

/// A collection reads the manifests of a lender's borrowers in sequence. More of them would delay its round.
const MAX_BORROWED_ROOTS: usize = 8;
/// The state is locked for this many sessions at a time.
const SORTING_BATCH_LENGTH: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Queue {
    /// Deleted sessions that have had a VM, and so may have objects.
    Deleted,
    /// Sessions with more than [`MAX_BORROWED_ROOTS`] forks or named snapshots.
    Lenders,
    Other,
}

impl Queue {
    pub(super) const ALL: [Self; 3] = [Self::Deleted, Self::Lenders, Self::Other];
}

fn select_queue(state: &ClusterState, id: &SessionId) -> Queue {
    let mut root_count = 0;
    let has_many_roots = state.list_loans(id).any(|loan| {
        root_count += loan.roots.map_or(1, |roots| roots.len().max(1));
        root_count > MAX_BORROWED_ROOTS
    });
    let has_deleted_data = state.get_session(id).is_some_and(|session| {
        session.dead_reason() == Some(DeadReason::Deleted) && session.get_last_host().is_some()
    });
    match (has_many_roots, has_deleted_data) {
        (true, _) => Queue::Lenders,
        (false, true) => Queue::Deleted,
        (false, false) => Queue::Other,
    }
}

impl Collector<'_> {
    pub(super) async fn collect_changed_sessions(&self) {
        *self.status.started_at.lock() = Some(self.node.runtime.now());
        let queues = Queue::ALL.map(|_| WorkSet::new());
        let sort_sessions = async {
            loop {
                let ids = Vec::from_iter(self.node.changes.collectable_sessions.take_all().await);
                for batch in ids.chunks(SORTING_BATCH_LENGTH) {
                    self.node.read(|state| {
                        for id in batch {
                            queues[select_queue(state, id) as usize].insert(id.clone());
                        }
                    });
                }
            }
        };
        let rounds = Queue::ALL.map(|queue| self.serve_queue(queue, &queues[queue as usize]));
        futures::join!(sort_sessions, join_all(rounds));
    }

    async fn serve_queue(&self, queue: Queue, sessions: &WorkSet<SessionId>) {
        let runtime = &self.node.runtime;
        let set_backlog_start = |time| self.status.backlog_starts.lock()[queue as usize] = time;
        loop {
            set_backlog_start(None);
            let mut pending_ids = Some(sessions.take_all().await);
            set_backlog_start(Some(runtime.now()));
            while let Some(ids) = pending_ids {
                let round_start = runtime.now();
                self.collect_sessions(ids, sessions).await;
                set_backlog_start(Some(round_start));
                pending_ids = sessions.take_all().now_or_never();
            }
        }
    }
}
