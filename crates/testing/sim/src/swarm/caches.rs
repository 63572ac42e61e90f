//! Checks that the bytes of deleted sessions leave the hosts' caches.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sandplane_lifecycle::{DeadReason, SessionId};
use sandplane_snapshot::{ObjectCache, format_cache_file_name};

use crate::monitor::parse_session_key;
use crate::{Cluster, Invariant, Node};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The published bound allows this much beyond the purge interval, for calls to failed replicas.
const PURGE_ALLOWANCE: Duration = Duration::from_secs(15);

/// Waits until no cache has a file of a deleted session. The cluster must be free of faults.
pub(super) async fn wait_until_purged(cluster: &Cluster) {
    let (world, config) = (cluster.world(), cluster.config());
    let (min_rate, _) = config.get_clock_rate_range();
    let bound = (config.get_cache_purge_interval() + PURGE_ALLOWANCE).div_f64(min_rate);
    let mut start_times = BTreeMap::new();
    loop {
        let remaining = list_purgeable_sessions(cluster);
        if remaining.is_empty() {
            return;
        }
        for (number, id) in remaining {
            let is_lender = cluster.read_committed_state(|state| state.is_lender(&id));
            let start_time =
                *start_times.entry((number, id.clone(), is_lender)).or_insert(world.now());
            // A host lists a lender again after half of the time since it first did.
            if world.now()
                > start_time + bound + if is_lender { start_time / 2 } else { Duration::ZERO }
            {
                let message = format!("host-{number} caches the deleted session after {bound:?}");
                cluster.report_violation(Invariant::P4, "cached_data_leaked", Some(&id), message);
            }
        }
        world.sleep(POLL_INTERVAL).await;
    }
}

/// Returns each deleted session that has cache files and no VM on an enabled host, with that host.
/// The file of an object that the store keeps for a fork does not count.
fn list_purgeable_sessions(cluster: &Cluster) -> BTreeSet<(usize, SessionId)> {
    let (committed, vms) = (cluster.monitor().get_committed_state(), cluster.list_vms());
    let hosts = (1..=cluster.config().host_count).filter(|&it| cluster.is_enabled(Node::Host(it)));
    let is_lent = |key: &&String| {
        parse_session_key(key).is_some_and(|(owner, _)| committed.is_lender(&owner))
    };
    let lent_names: BTreeSet<_> = cluster
        .store()
        .list_keys()
        .iter()
        .filter(is_lent)
        .map(|key| format_cache_file_name(key))
        .collect();
    let list_cached_sessions = |number| {
        let mut names = cluster.get_machine(Node::Host(number)).disk().list_file_names();
        names.retain(|name| !lent_names.contains(name));
        names
            .into_iter()
            .filter_map(move |name| Some((number, ObjectCache::parse_file_session(&name)?)))
    };
    let is_purgeable = |(number, id): &(usize, SessionId)| {
        committed.get_session(id).is_some_and(|it| it.dead_reason() == Some(DeadReason::Deleted))
            && !vms.iter().any(|(host, key)| host == number && key.session == *id)
    };
    hosts.flat_map(list_cached_sessions).filter(is_purgeable).collect()
}
