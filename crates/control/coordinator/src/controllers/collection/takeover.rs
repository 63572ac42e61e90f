//! Collecting the share of a replica that is down, cut off or behind.

use std::collections::BTreeSet;
use std::time::Duration;

use sandplane_testpoint::record_coverage;

use super::status::CollectionProgress;
use super::{Collector, GetCollectionProgress};
use crate::peers::{QUERY_TIMEOUT, query_replicas};

/// Time that a replica gets for the collection of a session in its share.
const TAKEOVER_DELAY: Duration = Duration::from_secs(5);
/// A change is examined by the end of the round after the one in which it is applied.
const MAX_CHANGE_AGE: Duration = TAKEOVER_DELAY.saturating_add(QUERY_TIMEOUT).saturating_mul(2);

impl CollectionProgress {
    fn covers_round(&self) -> bool {
        self.uptime > MAX_CHANGE_AGE && self.backlog_age < TAKEOVER_DELAY
    }
}

impl Collector<'_> {
    /// As the leader, collects the changed sessions whose replicas do not confirm their collection. A
    /// follower keeps those, in case it is the leader that has failed.
    pub(super) async fn take_over_shares(&self) {
        let (node, changes) = (self.node, &self.node.changes);
        loop {
            let mut sessions = changes.delegated_sessions.take_all().await;
            node.runtime.sleep(TAKEOVER_DELAY).await;
            let replies = query_replicas(node, &GetCollectionProgress).await.into_iter();
            let confirming_replicas: BTreeSet<_> = replies
                .filter_map(|(replica, reply)| reply.ok()??.covers_round().then_some(replica))
                .collect();
            sessions.retain(|(replica, _)| !confirming_replicas.contains(replica));
            for (replica, id) in sessions {
                if node.is_leader() {
                    record_coverage("collection_taken_over");
                    changes.collectable_sessions.insert(id);
                } else {
                    changes.delegated_sessions.insert((replica, id));
                }
            }
        }
    }
}
