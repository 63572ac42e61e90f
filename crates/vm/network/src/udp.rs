//! A guest's UDP flows, and its DNS queries.

use std::collections::BTreeMap;
use std::time::Duration;

use sandplane_lifecycle::Instant;

use crate::dns::{Lookup, RESOLVER_ADDRESS};
use crate::egress::Egress;
use crate::filter::allows_address;
use crate::link::{FlowKey, FrameQueue, MAX_DATAGRAM_BYTES};
use crate::{HostNetwork, Transport, encode_udp_frame};

/// One more flow replaces the least recently used one.
const MAX_FLOW_COUNT: usize = 128;
/// One more query is dropped, and the guest repeats it.
const MAX_LOOKUP_COUNT: usize = 128;
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

struct UdpFlow<S> {
    socket: S,
    expiry_time: Instant,
}

pub(crate) struct UdpFlows<H: HostNetwork> {
    flows: BTreeMap<FlowKey, UdpFlow<H::Socket>>,
    lookups: Vec<(FlowKey, Lookup<H::Socket>)>,
}

impl<H: HostNetwork> UdpFlows<H> {
    pub(crate) fn new() -> Self {
        Self { flows: BTreeMap::new(), lookups: Vec::new() }
    }

    pub(crate) fn end_cluster_flows(&mut self, settings: &crate::GatewaySettings) {
        self.flows
            .retain(|key, _| !crate::filter::is_refused_cluster_address(settings, key.destination));
    }

    /// Drops a datagram that is refused, or for which there is no bandwidth.
    pub(crate) fn send_datagram(&mut self, egress: &mut Egress<H>, key: FlowKey, payload: &[u8]) {
        if key.destination == RESOLVER_ADDRESS {
            if self.lookups.len() < MAX_LOOKUP_COUNT {
                self.lookups.extend(Lookup::from_query(payload).map(|lookup| (key, lookup)));
            }
            return;
        }
        if !allows_address(&egress.policy, *key.destination.ip()) {
            return;
        }
        let socket = self.flows.remove(&key).map(|flow| flow.socket);
        let socket = socket.or_else(|| egress.connect(Transport::Udp, key.destination).ok());
        if let Some(mut socket) = socket
            && egress.send(Transport::Udp, &mut socket, payload).is_ok()
        {
            self.flows.insert(key, UdpFlow { socket, expiry_time: egress.now() + IDLE_TIMEOUT });
        }
        if self.flows.len() > MAX_FLOW_COUNT
            && let Some((&oldest, _)) = self.flows.iter().min_by_key(|(_, flow)| flow.expiry_time)
        {
            self.flows.remove(&oldest);
        }
    }

    /// Queues the replies that have arrived, and ends the flows that are idle or no longer allowed.
    pub(crate) fn poll_replies(&mut self, egress: &mut Egress<H>, output: &mut FrameQueue) {
        self.lookups.retain_mut(|(key, lookup)| {
            let reply = output.has_capacity().then(|| lookup.poll_reply(egress)).flatten();
            let Some(reply) = reply else { return true };
            output.push_frame(encode_udp_frame(key.destination, key.source, &reply));
            false
        });
        let mut buffer = Vec::new();
        self.flows.retain(|key, flow| {
            if !allows_address(&egress.policy, *key.destination.ip()) {
                return false;
            }
            buffer.resize(MAX_DATAGRAM_BYTES + 1, 0);
            while output.has_capacity() {
                match egress.receive(Transport::Udp, &mut flow.socket, &mut buffer) {
                    Ok(Some(length @ ..=MAX_DATAGRAM_BYTES)) => {
                        output.push_frame(encode_udp_frame(
                            key.destination,
                            key.source,
                            &buffer[..length],
                        ));
                        flow.expiry_time = egress.now() + IDLE_TIMEOUT;
                    }
                    Ok(Some(_truncated_length)) => {}
                    Ok(None) => break,
                    Err(_) => return false,
                }
            }
            !egress.poll_deadline(flow.expiry_time)
        });
    }
}
