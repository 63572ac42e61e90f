//! What the leader observes for placement: the health of hosts, and restores that do not advance.
//!
//! A host is judged against other hosts that answer the same probe at the same time. So when the
//! network, the store or the leader is slow for all, nothing moves.

mod adaptive_delay;
mod health;
mod moves;
mod reachability;
pub(crate) mod relay;
mod search;

use std::sync::Arc;
use std::time::Duration;

use sandplane_lifecycle::{Host, HostHealth, HostId, PlacementCommand, SessionId, VmId};
use sandplane_protocol::node::ProbeHost;

pub(crate) use self::health::list_live_hosts;
use crate::hosts::{HostContact, get_identity};
use crate::node::Node;

const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// A host always has this long to answer, which covers the scheduling delays of a busy machine.
const MIN_VERDICT_DELAY: Duration = Duration::from_millis(100);
/// A host is unhealthy if its probe takes this many times as long as the fastest of other hosts.
const SLOWNESS_FACTOR: u32 = 4;

/// Runs the observers. They act only while this replica leads.
pub(crate) async fn observe_hosts(node: Arc<Node>) {
    futures::join!(
        moves::move_stalled_restores(&node),
        health::update_host_health(&node),
        reachability::check_host_urls(&node)
    );
}

/// Returns the state of `host`'s stream, if that is open and the host reports no problem on it.
fn find_contact(node: &Node, host: &HostId) -> Option<HostContact> {
    let contact = node.host_streams.get_contact(host);
    contact.filter(|contact| contact.is_connected && contact.health == HostHealth::Healthy)
}

/// Returns whether `host` has acknowledged all of its assignments on such a stream, which may be another replica's.
/// After a
/// partition, a new connection can answer a probe while the stream is still stalled.
fn is_stream_working(node: &Node, host: &Host) -> bool {
    relay::get_stream_state(node, host)
        .is_some_and(|it| it.health == HostHealth::Healthy && it.is_caught_up)
}

/// What a probe asks a host about, besides its store and its free space.
#[derive(Clone, Default)]
struct ProbeScope {
    restoring_vm: Option<(SessionId, VmId)>,
    awaits_disk: bool,
}

/// Sends a [`ProbeHost`]. A host that does not answer within `timeout` is unresponsive.
async fn probe_host(
    node: &Node,
    host: &Host,
    ProbeScope { restoring_vm, awaits_disk }: ProbeScope,
    timeout: Duration,
) -> HostHealth {
    let Ok(recipient) = node.read(|state| get_identity(state, host)) else {
        return HostHealth::Unresponsive;
    };
    let probe = ProbeHost { recipient, restoring_vm, awaits_disk };
    let reply = node.create_host_client(host.id()).call(host.url(), &probe, timeout).await;
    reply.unwrap_or(HostHealth::Unresponsive)
}

/// Commits `health` for the incarnation of `host`, unless the state has it. A failure is not
/// retried, because the next observation repeats it.
async fn record_health(node: &Node, host: &Host, health: HostHealth) {
    if node.read(|state| state.get_host(host.id()).map(Host::health)) == Some(health) {
        return;
    }
    tracing::info!(host = %host.id(), %health, "host health changed");
    let (host, incarnation) = (host.id().clone(), host.incarnation());
    node.propose(PlacementCommand::SetHostHealth { host, incarnation, health }).await.ok();
}
