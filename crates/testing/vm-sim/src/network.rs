//! The real gateway of a simulated VM, and a guest that sends datagrams through it.
//!
//! The guest sends whether or not it may run, as frames can be queued for any time. The supervisor is as
//! late as a blocked one: it leaves an expired lease to the gateway.

use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use sandplane_lifecycle::{Instant, NetworkPolicy};
use sandplane_network::{
    GATEWAY_ADDRESS, GUEST_ADDRESS, Gateway, GatewaySettings, HostNetwork, HostSocket, Transport,
    encode_udp_frame,
};
use sandplane_runtime::Runtime;

use crate::{SimVm, VmEvent};

/// The public addresses to which guests send.
pub const PUBLIC_SERVERS: [Ipv4Addr; 2] =
    [Ipv4Addr::new(203, 0, 113, 1), Ipv4Addr::new(203, 0, 113, 2)];
const INTERNAL_SERVERS: [Ipv4Addr; 2] = [GATEWAY_ADDRESS, Ipv4Addr::new(10, 0, 0, 1)];
const PORT: u16 = 7000;

/// The destinations of the datagrams that have left the host.
type SentDatagrams = Arc<Mutex<Vec<Ipv4Addr>>>;

struct SimNetwork {
    runtime: Runtime,
    sent: SentDatagrams,
}

struct SimSocket {
    address: Ipv4Addr,
    sent: SentDatagrams,
}

impl HostNetwork for SimNetwork {
    type Socket = SimSocket;

    fn now(&self) -> Instant {
        self.runtime.now()
    }

    fn connect(&mut self, _: Transport, address: SocketAddrV4) -> io::Result<SimSocket> {
        Ok(SimSocket { address: *address.ip(), sent: self.sent.clone() })
    }
}

impl HostSocket for SimSocket {
    fn finish_connect(&mut self) -> io::Result<()> {
        Err(ErrorKind::ConnectionRefused.into())
    }

    fn send(&mut self, data: &[u8]) -> io::Result<usize> {
        self.sent.lock().push(self.address);
        Ok(data.len())
    }

    fn receive(&mut self, _: &mut [u8]) -> io::Result<usize> {
        Err(ErrorKind::WouldBlock.into())
    }

    fn shut_down(&mut self) -> io::Result<()> {
        Err(ErrorKind::NotConnected.into())
    }

    fn is_flushed(&mut self) -> io::Result<bool> {
        Ok(true)
    }
}

pub(crate) struct VmNetwork {
    policy: NetworkPolicy,
    /// With the lease deadline that it was last given.
    gateway: Option<(Box<Gateway<SimNetwork>>, Instant)>,
    sent: SentDatagrams,
}

impl VmNetwork {
    pub(crate) fn new(policy: NetworkPolicy) -> Self {
        Self { policy, gateway: None, sent: SentDatagrams::default() }
    }

    pub(crate) fn set_policy(&mut self, policy: NetworkPolicy) {
        if let Some((gateway, _)) = &mut self.gateway {
            gateway.set_policy(policy.clone());
        }
        self.policy = policy;
    }

    /// Returns the servers that the gateway has sent to.
    fn send_to_all_servers(
        &mut self,
        runtime: &Runtime,
        lease_deadline: Option<Instant>,
    ) -> Vec<Ipv4Addr> {
        let create_gateway = || {
            let host = SimNetwork { runtime: runtime.clone(), sent: self.sent.clone() };
            let mut gateway = Box::new(Gateway::new(host, GatewaySettings::default()));
            gateway.set_policy(self.policy.clone());
            gateway
        };
        self.gateway = match (self.gateway.take(), lease_deadline) {
            (previous, Some(deadline)) => {
                Some((previous.map_or_else(create_gateway, |(gateway, _)| gateway), deadline))
            }
            // A run that ends before its deadline takes its gateway with it.
            (previous, None) => previous.filter(|(_, deadline)| *deadline <= runtime.now()),
        };
        let Some((gateway, deadline)) = &mut self.gateway else { return Vec::new() };
        gateway.set_lease_deadline(*deadline);
        for server in PUBLIC_SERVERS.into_iter().chain(INTERNAL_SERVERS) {
            let [source, destination] =
                [GUEST_ADDRESS, server].map(|address| SocketAddrV4::new(address, PORT));
            gateway.receive_frame(&encode_udp_frame(source, destination, &[]));
        }
        std::mem::take(&mut self.sent.lock())
    }
}

/// Makes the guest send to each server at every `interval`, until its VM ends.
pub(crate) async fn send_datagrams(vm: Weak<SimVm>, runtime: Runtime, interval: Duration) {
    loop {
        runtime.sleep(interval).await;
        let Some(vm) = vm.upgrade().filter(|vm| !vm.has_exited()) else { return };
        let lease_deadline = vm.guest.get_run().map(|(_, deadline)| deadline);
        let addresses = vm.network.lock().send_to_all_servers(&runtime, lease_deadline);
        if !addresses.is_empty() {
            vm.emit_event(VmEvent::SentDatagrams { addresses: &addresses });
        }
    }
}
