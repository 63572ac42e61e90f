//! The only path to the host's sockets. It enforces the lease, the operator's filter and the bandwidth.

use std::io::{self, ErrorKind};
use std::net::SocketAddrV4;

use sandplane_lifecycle::{Instant, NetworkPolicy};
use sandplane_testpoint::is_bug_planted;

use crate::filter::{is_reachable, to_host_address};
use crate::host::ignore_would_block;
use crate::resolutions::Resolutions;
use crate::token_bucket::TokenBucket;
use crate::{GatewaySettings, HostNetwork, HostSocket, Transport};

/// Each call counts as at least this many bytes, so that the bandwidth also limits the packet rate.
const MIN_CHARGED_BYTES: usize = 1024;

pub(crate) struct Egress<H> {
    host: H,
    pub(crate) settings: GatewaySettings,
    pub(crate) policy: NetworkPolicy,
    pub(crate) lease_deadline: Instant,
    pub(crate) resolutions: Resolutions,
    upload_bucket: TokenBucket,
    download_bucket: TokenBucket,
    poll_time: Option<Instant>,
}

impl<H: HostNetwork> Egress<H> {
    pub(crate) fn new(host: H, settings: GatewaySettings) -> Self {
        Self {
            host,
            policy: NetworkPolicy::CLOSED,
            lease_deadline: Instant::default(),
            resolutions: Resolutions::default(),
            upload_bucket: TokenBucket::new(settings.bytes_per_second),
            download_bucket: TokenBucket::new(settings.bytes_per_second),
            settings,
            poll_time: None,
        }
    }

    pub(crate) fn now(&self) -> Instant {
        self.host.now()
    }

    pub(crate) fn has_lease(&self) -> bool {
        self.now() < self.lease_deadline || is_bug_planted("r37_gateway_ignores_deadline")
    }

    /// Reads the clock for each call, because the process can be stopped between two.
    fn require_lease(&self) -> io::Result<()> {
        if self.has_lease() { Ok(()) } else { Err(ErrorKind::NetworkDown.into()) }
    }

    /// Connects to `destination`, which is an address as the guest sees it.
    pub(crate) fn connect(
        &mut self,
        transport: Transport,
        destination: SocketAddrV4,
    ) -> io::Result<H::Socket> {
        let address = to_host_address(destination);
        if !is_reachable(&self.settings, address) {
            return Err(ErrorKind::PermissionDenied.into());
        }
        self.require_lease()?;
        self.host.connect(transport, address)
    }

    /// Connects to the operator's DNS server for attempt `attempt_index`. No filter applies.
    pub(crate) fn connect_dns_server(
        &mut self,
        transport: Transport,
        attempt_index: usize,
    ) -> io::Result<H::Socket> {
        let address = self.settings.dns_servers.iter().cycle().nth(attempt_index);
        let address = *address.ok_or(ErrorKind::NotFound)?;
        self.require_lease()?;
        self.host.connect(transport, address)
    }

    /// Returns `None` if the socket or the bandwidth admits nothing now.
    pub(crate) fn send(
        &mut self,
        transport: Transport,
        socket: &mut H::Socket,
        data: &[u8],
    ) -> io::Result<Option<usize>> {
        let now = self.now();
        if !self.upload_bucket.admit_transfer(now, transport) {
            return Ok(None);
        }
        self.require_lease()?;
        let length = ignore_would_block(socket.send(data))?;
        Ok(length
            .inspect(|&length| self.upload_bucket.charge_bytes(now, length.max(MIN_CHARGED_BYTES))))
    }

    /// Returns `None` if the socket or the bandwidth admits nothing now.
    pub(crate) fn receive(
        &mut self,
        transport: Transport,
        socket: &mut H::Socket,
        buffer: &mut [u8],
    ) -> io::Result<Option<usize>> {
        let now = self.now();
        if !self.download_bucket.admit_transfer(now, transport) {
            return Ok(None);
        }
        let length = ignore_would_block(socket.receive(buffer))?;
        Ok(length.inspect(|&length| {
            self.download_bucket.charge_bytes(now, length.max(MIN_CHARGED_BYTES))
        }))
    }

    pub(crate) fn shut_down(&self, socket: &mut H::Socket) -> io::Result<()> {
        self.require_lease().and_then(|()| socket.shut_down())
    }

    /// Returns whether `deadline` has passed, and otherwise schedules a poll for it.
    pub(crate) fn poll_deadline(&mut self, deadline: Instant) -> bool {
        let has_passed = deadline <= self.now();
        if !has_passed {
            self.schedule_poll(deadline);
        }
        has_passed
    }

    pub(crate) fn schedule_poll(&mut self, time: Instant) {
        self.poll_time = Some(self.poll_time.map_or(time, |earliest| earliest.min(time)));
    }

    /// Returns the earliest time that was scheduled since the previous call.
    pub(crate) fn take_poll_time(&mut self) -> Option<Instant> {
        let now = self.now();
        let buckets = [&mut self.upload_bucket, &mut self.download_bucket];
        let retry_times = buckets.into_iter().filter_map(|bucket| bucket.take_retry_time(now));
        retry_times.chain(self.poll_time.take()).min()
    }
}
