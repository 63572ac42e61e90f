//! The gateway of one guest.

use std::collections::BTreeMap;

use sandplane_lifecycle::{Instant, NetworkPolicy};

use crate::egress::Egress;
use crate::link::{FlowKey, GuestFrame, Link, encode_arp_reply, parse_frame};
use crate::tcp::TcpFlow;
use crate::udp::UdpFlows;
use crate::{GatewaySettings, HostNetwork};

/// Translates between a guest's frames and a host's sockets. It never waits: call [`Self::poll`] after
/// any other method, and when a socket becomes ready.
pub struct Gateway<H: HostNetwork> {
    egress: Egress<H>,
    link: Link,
    tcp_flows: BTreeMap<FlowKey, TcpFlow<H>>,
    udp_flows: UdpFlows<H>,
    poll_count: u64,
}

impl<H: HostNetwork> Gateway<H> {
    /// Creates a gateway that sends nothing until it has a lease and a policy.
    pub fn new(host: H, settings: GatewaySettings) -> Self {
        Self {
            link: Link::new(host.now()),
            egress: Egress::new(host, settings),
            tcp_flows: BTreeMap::new(),
            udp_flows: UdpFlows::new(),
            poll_count: 0,
        }
    }

    /// Lets the guest send until `deadline`, at which its connections are reset.
    pub fn set_lease_deadline(&mut self, deadline: Instant) {
        self.egress.lease_deadline = deadline;
    }

    /// Replaces the policy, and resets the connections that `policy` does not allow.
    pub fn set_policy(&mut self, policy: NetworkPolicy) {
        for flow in self.tcp_flows.values_mut().filter(|flow| flow.violates_policy(&policy)) {
            flow.abort(&mut self.link, self.egress.now());
        }
        self.egress.policy = policy;
    }

    /// Replaces [`GatewaySettings::cluster_ranges`], and resets the connections that the filter now refuses.
    pub fn set_cluster_ranges(&mut self, ranges: Vec<crate::AddressRange>) {
        self.egress.settings.cluster_ranges = ranges;
        let settings = &self.egress.settings;
        for flow in self.tcp_flows.values_mut().filter(|flow| flow.reaches_cluster(settings)) {
            flow.abort(&mut self.link, self.egress.now());
        }
        self.udp_flows.end_cluster_flows(settings);
    }

    /// Handles one Ethernet frame from the guest. An invalid one is dropped.
    pub fn receive_frame(&mut self, frame: &[u8]) {
        let now = self.egress.now();
        match parse_frame(frame) {
            None => {}
            Some(GuestFrame::ArpRequest) => self.link.output.push_frame(encode_arp_reply()),
            Some(GuestFrame::Udp { key, payload }) => {
                self.udp_flows.send_datagram(&mut self.egress, key, payload);
            }
            Some(GuestFrame::Tcp { key, is_syn, packet }) => {
                if let Some(flow) = self.tcp_flows.get_mut(&key) {
                    flow.receive_packet(&mut self.link, now, packet);
                } else if is_syn && self.admit_connection(now) {
                    self.tcp_flows.insert(key, TcpFlow::new(now, key.destination, packet));
                } else {
                    self.link.receive_packet(now, packet);
                }
            }
        }
    }

    /// Returns whether one more flow fits. At the limit it drops the oldest abandoned connect.
    fn admit_connection(&mut self, now: Instant) -> bool {
        if self.tcp_flows.len() < self.egress.settings.max_connections {
            return true;
        }
        let flows = self.tcp_flows.iter();
        let oldest =
            flows.filter_map(|(&key, flow)| Some((flow.get_abandoned_syn_time(now)?, key))).min();
        oldest.and_then(|(_, key)| self.tcp_flows.remove(&key)).is_some()
    }

    /// Moves data in both directions, and returns the latest time for the next call.
    ///
    /// `send_frame` passes a frame to the guest. If it returns `false`, the frame stays queued, and the
    /// caller polls again when the guest accepts frames.
    pub fn poll(&mut self, mut send_frame: impl FnMut(&[u8]) -> bool) -> Option<Instant> {
        let Self { egress, link, tcp_flows, udp_flows, poll_count } = self;
        if egress.has_lease() {
            egress.schedule_poll(egress.lease_deadline);
        } else {
            tcp_flows.values_mut().for_each(|flow| flow.abort(link, egress.now()));
            *udp_flows = UdpFlows::new();
        }
        udp_flows.poll_replies(egress, &mut link.output);
        // The first flow can take all the bandwidth. Fibonacci hashing varies it without a period that
        // the pattern of calls could share.
        *poll_count += 1;
        let hash = poll_count.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        let first_index = ((hash * tcp_flows.len() as u64) >> 32) as usize;
        tcp_flows.values_mut().skip(first_index).for_each(|flow| flow.poll(link, egress));
        tcp_flows.values_mut().take(first_index).for_each(|flow| flow.poll(link, egress));
        let segment_time = link.send_segments(egress.now());
        tcp_flows.retain(|_, flow| !flow.release_if_ended(link));

        let was_full = !link.output.has_capacity();
        while link.output.0.pop_front_if(|frame| send_frame(frame)).is_some() {}
        if was_full && link.output.has_capacity() {
            egress.schedule_poll(egress.now());
        }
        egress.take_poll_time().into_iter().chain(segment_time).min()
    }
}
