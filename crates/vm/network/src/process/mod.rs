//! The gateway as a process of its own, which is confined because it parses what a guest sends.

mod confinement;
mod sockets;

use std::io::{self, BufRead, BufReader, Write};
use std::os::fd::AsRawFd;
use std::os::unix::net::{UnixDatagram, UnixStream};
use std::time::Duration;

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use sandplane_lifecycle::{Instant, NetworkPolicy};
use serde::{Deserialize, Serialize};

use self::sockets::{SystemNetwork, list_local_addresses};
use crate::host::ignore_would_block;
use crate::link::MAX_FRAME_BYTES;
use crate::{AddressRange, Gateway, GatewaySettings};

/// A guest that floods its link delays commands and timers by at most this many frames.
const MAX_BATCH_FRAME_COUNT: usize = 32;
/// A timeout does not count the time for which the host is suspended, as a lease does.
const MAX_POLL_TIMEOUT: Duration = Duration::from_secs(1);
const EVENT_CAPACITY: usize = 256;

/// One line of JSON on a gateway's control socket. The first line is the [`GatewaySettings`].
#[derive(Debug, Serialize, Deserialize)]
pub enum GatewayCommand {
    /// Calls [`Gateway::set_lease_deadline`].
    SetLeaseDeadline(Instant),
    /// Calls [`Gateway::set_policy`], and replies with one byte. No frame is read before the first.
    SetPolicy(NetworkPolicy),
    /// Calls [`Gateway::set_cluster_ranges`].
    SetClusterRanges(Vec<AddressRange>),
}

/// Confines the calling thread, and runs a gateway until `control` is closed. Each datagram of `link` is
/// one Ethernet frame. Killing the process resets all of its connections.
pub fn run_gateway_process(
    control: &UnixStream,
    link: &UnixDatagram,
    read_clock: fn() -> Instant,
) -> io::Result<()> {
    let (mut commands, mut line) = (BufReader::new(control), Vec::new());
    control.set_nonblocking(false)?;
    commands.read_until(b'\n', &mut line)?;
    let mut settings: GatewaySettings = serde_json::from_slice(&std::mem::take(&mut line))?;
    settings.denied_ranges.extend(list_local_addresses()?.into_iter().map(AddressRange::from));
    control.set_nonblocking(true)?;
    link.set_nonblocking(true)?;
    let (mut poll, mut events) = (Poll::new()?, Events::with_capacity(EVENT_CAPACITY));
    for descriptor in [control.as_raw_fd(), link.as_raw_fd()] {
        let (token, interests) =
            (Token(descriptor as usize), Interest::READABLE | Interest::WRITABLE);
        poll.registry().register(&mut SourceFd(&descriptor), token, interests)?;
    }
    let network = SystemNetwork::new(poll.registry().try_clone()?, read_clock);
    let ready_tokens = network.ready_tokens.clone();
    let (mut gateway, mut frame) = (Gateway::new(network, settings), vec![0; MAX_FRAME_BYTES]);
    confinement::restrict_current_thread()?;
    let mut has_policy = false;

    loop {
        while let Some(length) = ignore_would_block(commands.read_until(b'\n', &mut line))? {
            if length == 0 {
                return Ok(());
            }
            match serde_json::from_slice(&std::mem::take(&mut line))? {
                GatewayCommand::SetLeaseDeadline(deadline) => gateway.set_lease_deadline(deadline),
                GatewayCommand::SetClusterRanges(ranges) => gateway.set_cluster_ranges(ranges),
                GatewayCommand::SetPolicy(policy) => {
                    gateway.set_policy(policy);
                    has_policy = true;
                    commands.get_mut().write_all(&[0])?;
                }
            }
        }
        let mut frame_count = 0;
        while has_policy
            && frame_count < MAX_BATCH_FRAME_COUNT
            && let Some(length) = ignore_would_block(link.recv(&mut frame))?
        {
            gateway.receive_frame(&frame[..length]);
            frame_count += 1;
        }
        // Any other error drops the frame, because its QEMU has exited or the host lacks memory.
        let poll_time =
            gateway.poll(|frame| !matches!(ignore_would_block(link.send(frame)), Ok(None)));
        let timeout = match poll_time {
            _ if frame_count == MAX_BATCH_FRAME_COUNT => Duration::ZERO,
            Some(time) => (time - read_clock()).min(MAX_POLL_TIMEOUT),
            None => MAX_POLL_TIMEOUT,
        };
        match poll.poll(&mut events, Some(timeout)) {
            Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
            _ => ready_tokens.borrow_mut().extend(events.iter().map(|event| event.token())),
        }
    }
}
