//! What the leader observes for placement: the faults of hosts, and restores that do not advance.
//!
//! This sends the probes and commits their results. The decisions are in [`sandplane_scheduler`].

mod health;
mod moves;
mod reachability;
pub(crate) mod relay;
mod search;

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use sandplane_lifecycle::{Host, HostFaults, HostId, LogIndex, PlacementCommand, SessionId, VmId};
use sandplane_protocol::node::ProbeHost;
use sandplane_scheduler::health::{NO_ANSWER, merge_faults};

use self::relay::StreamState;
use crate::gate::RecoveryGate;
use crate::handle::ClusterHandle;
use crate::hosts::{HostStreams, get_identity};

/// The leader's view of the hosts during one term.
struct Observer<'a> {
    cluster: &'a ClusterHandle,
    streams: &'a HostStreams,
    gate: &'a dyn RecoveryGate,
    /// The latest answers to [`relay::GetStreamStates`].
    relayed_streams: Mutex<BTreeMap<HostId, StreamState>>,
}

/// What a probe asks a host about, besides its store and its free space.
#[derive(Clone, Default)]
struct ProbeScope {
    restoring_vm: Option<(SessionId, VmId)>,
    awaits_disk: bool,
}

/// Observes the hosts while this replica leads.
pub(crate) async fn observe_hosts(
    cluster: &ClusterHandle,
    streams: &HostStreams,
    gate: &dyn RecoveryGate,
) {
    let observe = |_| async move {
        let observer = Observer { cluster, streams, gate, relayed_streams: Mutex::default() };
        futures::join!(
            moves::move_stalled_restores(&observer),
            health::update_host_health(&observer),
            reachability::check_host_urls(&observer)
        );
    };
    cluster.run_while_leader(observe).await;
}

impl Observer<'_> {
    /// Returns what `host` has acknowledged, if its stream is open and it reports no fault.
    fn get_applied_index(&self, host: &HostId) -> Option<LogIndex> {
        let contact = self.streams.get_contact(host)?;
        (contact.is_connected && contact.faults.is_empty()).then_some(contact.applied_index)
    }

    /// Returns whether `host` has acknowledged all of its assignments on such a stream, which may be another
    /// replica's. After a partition, a new connection can answer a probe while the stream is still stalled.
    fn is_stream_working(&self, host: &Host) -> bool {
        self.get_stream_state(host)
            .is_some_and(|stream| stream.faults.is_empty() && stream.is_caught_up)
    }

    /// Sends a [`ProbeHost`]. A host that does not answer within `timeout` is unresponsive.
    async fn probe_host(
        &self,
        host: &Host,
        ProbeScope { restoring_vm, awaits_disk }: ProbeScope,
        timeout: Duration,
    ) -> HostFaults {
        let Ok(recipient) = self.cluster.read(|state| get_identity(state, host)) else {
            return NO_ANSWER;
        };
        let probe = ProbeHost { recipient, restoring_vm, awaits_disk };
        let reply =
            self.cluster.create_host_client(host.id()).call(host.url(), &probe, timeout).await;
        reply.unwrap_or(NO_ANSWER)
    }

    /// Commits an observation of the incarnation of `host`, unless the state has it. A failure is not
    /// retried, because the next observation repeats it.
    async fn record_faults(&self, host: &Host, observed: HostFaults) {
        let recorded = self
            .cluster
            .read(|state| state.get_host(host.id()).map(Host::faults))
            .unwrap_or_default();
        let faults = merge_faults(recorded, observed);
        if faults != recorded {
            tracing::info!(host = %host.id(), health = %faults, "host health changed");
            let (host, incarnation) = (host.id().clone(), host.incarnation());
            self.cluster
                .propose(PlacementCommand::SetHostHealth { host, incarnation, faults })
                .await
                .ok();
        }
    }
}
