//! Delivering changed assignments from the leader. This only saves time: every heartbeat reply
//! carries the same changes.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, select_biased};
use sandplane_lifecycle::{HostId, LogIndex, Term};
use sandplane_protocol::node::PushAssignments;
use sandplane_testpoint::buggify;

use crate::host_rpc::get_identity;
use crate::node::Node;

const PUSH_TIMEOUT: Duration = Duration::from_secs(1);
/// Number of most recently changed hosts to which a new leader pushes.
const TAKEOVER_HOST_COUNT: usize = 1024;

#[derive(Default)]
struct PushState {
    /// The index that the host last said it has applied, if it has answered a push.
    applied_index: Option<LogIndex>,
    is_in_flight: bool,
    is_outdated: bool,
}

/// Repeats, at the start of each term, the pushes that the previous leader may not have sent.
pub(crate) async fn push_after_elections(node: Arc<Node>) {
    let mut term = Term::default();
    loop {
        term = node.replica.wait_for_leadership_after(term).await;
        if node.replica.read_barrier().await.is_err() {
            continue;
        }
        let state = node.read(Clone::clone);
        let mut hosts: Vec<_> = state.hosts().collect();
        hosts.sort_by_key(|host| Reverse(host.assignment_index()));
        for host in hosts.into_iter().take(TAKEOVER_HOST_COUNT) {
            node.changes.outdated_hosts.insert(host.id().clone());
        }
    }
}

/// Keeps at most one push in flight for each host, so changes coalesce under load.
pub(crate) async fn push_assignments(node: Arc<Node>) {
    let mut hosts = BTreeMap::<HostId, PushState>::new();
    let mut pushes = FuturesUnordered::new();
    loop {
        let candidates: Vec<HostId> = select_biased! {
            (id, applied_index) = pushes.select_next_some() => {
                let host = hosts.get_mut(&id).expect("a push has a state");
                host.is_in_flight = false;
                host.is_outdated |= host.applied_index.is_none() && Option::is_some(&applied_index);
                host.applied_index = Option::or(applied_index, host.applied_index);
                vec![id]
            }
            ids = node.changes.outdated_hosts.take_all().fuse() => {
                if node.replica.leader_term().is_none() {
                    continue;
                }
                ids.iter().for_each(|id| hosts.entry(id.clone()).or_default().is_outdated = true);
                ids.into_iter().collect()
            }
        };
        for id in candidates {
            if let Some(host) =
                hosts.get_mut(&id).filter(|host| host.is_outdated && !host.is_in_flight)
            {
                (host.is_outdated, host.is_in_flight) = (false, true);
                pushes.push(push_to_host(&node, id, host.applied_index));
            }
        }
    }
}

/// Sends the changes after `since_index`, and returns the host's applied index if it answered.
/// Without `since_index` it only asks for that index, instead of sending every assignment.
async fn push_to_host(
    node: &Node,
    id: HostId,
    since_index: Option<LogIndex>,
) -> (HostId, Option<LogIndex>) {
    let prepared = node.read(|state| {
        let host = state.get_host(&id)?;
        let recipient = get_identity(state, host).ok()?;
        let update = host.get_assignment_update(since_index.unwrap_or(host.assignment_index()));
        let is_needed = since_index.is_none_or(|index| index < update.index);
        is_needed.then(|| (host.url().to_owned(), PushAssignments { recipient, update }))
    });
    let Some((url, push)) = prepared.filter(|_| !buggify("skip_assignment_push")) else {
        return (id, None);
    };
    let reply = node.create_host_client(&id).call(&url, &push, PUSH_TIMEOUT).await;
    (id, reply.ok())
}
