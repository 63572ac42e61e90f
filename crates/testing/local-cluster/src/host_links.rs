//! A bandwidth limit and a delay in front of each host, so that loopback does not flatter a read from a peer.
//!
//! It uses threads, because Tokio's timers cannot wait for less than a millisecond.

#![expect(clippy::disallowed_methods, reason = "it shapes real sockets, and is never simulated")]

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::num::NonZeroU64;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::{ClusterError, ProxyFactory};

/// A connection has one read of at most this length in transit in each direction.
const BUFFER_BYTES: usize = 512 << 10;

/// Limits the connections to each host's advertised address. A host's own connections to the store and the
/// coordinators stay direct. The proxies run until the process exits.
#[derive(Clone, Copy, Debug)]
pub struct HostLinks {
    /// Bytes per second in each direction, which a host's connections share.
    pub bandwidth: NonZeroU64,
    /// Half of it is added in each direction.
    pub round_trip_time: Duration,
}

/// One direction of one host's link.
struct Link {
    limits: HostLinks,
    /// When it will have sent the bytes that it has accepted.
    idle_time: Mutex<Instant>,
}

impl Link {
    fn new(limits: HostLinks) -> Arc<Self> {
        Arc::new(Self { limits, idle_time: Mutex::new(Instant::now()) })
    }

    /// Queues `length` bytes at `now`, and returns when they arrive.
    fn schedule_bytes(&self, now: Instant, length: usize) -> Instant {
        let mut idle_time = self.idle_time.lock();
        let nanos = length as u64 * 1_000_000_000 / self.limits.bandwidth;
        *idle_time = now.max(*idle_time) + Duration::from_nanos(nanos);
        *idle_time + self.limits.round_trip_time / 2
    }

    fn forward_bytes(&self, mut source: &TcpStream, mut target: &TcpStream) -> io::Result<()> {
        let mut buffer = vec![0; BUFFER_BYTES];
        loop {
            let length = source.read(&mut buffer)?;
            if length == 0 {
                return target.shutdown(Shutdown::Write);
            }
            let now = Instant::now();
            thread::sleep(self.schedule_bytes(now, length) - now);
            target.write_all(&buffer[..length])?;
        }
    }
}

/// `links` are the host's inbound and outbound one.
fn forward_connection(
    client: TcpStream,
    address: SocketAddr,
    links: [Arc<Link>; 2],
) -> io::Result<()> {
    let streams = Arc::new([client, TcpStream::connect(address)?]);
    for (index, link) in links.into_iter().enumerate() {
        streams[index].set_nodelay(true)?;
        let streams = streams.clone();
        thread::Builder::new().spawn(move || {
            if link.forward_bytes(&streams[index], &streams[1 - index]).is_err() {
                // This ends the other direction too.
                streams.iter().for_each(|stream| _ = stream.shutdown(Shutdown::Both));
            }
        })?;
    }
    Ok(())
}

impl ProxyFactory for HostLinks {
    fn create_proxy(
        &self,
        source: Option<&str>,
        _: &str,
        address: SocketAddr,
    ) -> Result<SocketAddr, ClusterError> {
        if source.is_some() {
            return Ok(address);
        }
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let (proxy_address, links) = (listener.local_addr()?, [Link::new(*self), Link::new(*self)]);
        thread::Builder::new().spawn(move || {
            for client in listener.incoming().flatten() {
                // An error closes the connection, which is how the client learns of it.
                forward_connection(client, address, links.clone()).ok();
            }
        })?;
        Ok(proxy_address)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMITS: HostLinks = HostLinks {
        bandwidth: NonZeroU64::new(1_000_000).unwrap(),
        round_trip_time: Duration::from_millis(10),
    };

    #[test]
    fn transfers_queue_behind_each_other_and_idle_time_earns_no_burst() {
        let link = Link::new(LIMITS);
        let now = Instant::now() + Duration::from_secs(1);
        let delays = [1000, 2000].map(|length| link.schedule_bytes(now, length) - now);
        assert_eq!(delays, [6, 8].map(Duration::from_millis));
    }

    #[test]
    fn proxy_delays_both_directions_and_passes_the_end_of_each() {
        let server = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let address = LIMITS.create_proxy(None, "host-1", server.local_addr().unwrap()).unwrap();
        let (start, mut client) = (Instant::now(), TcpStream::connect(address).unwrap());
        client.write_all(&[7; 20_000]).unwrap();
        client.shutdown(Shutdown::Write).unwrap();
        let (mut stream, mut data) = (server.accept().unwrap().0, Vec::new());
        stream.read_to_end(&mut data).unwrap();
        stream.write_all(&std::mem::take(&mut data)).unwrap();
        drop(stream);
        client.read_to_end(&mut data).unwrap();
        assert_eq!(data, [7; 20_000]);
        assert!(start.elapsed() >= Duration::from_millis(50));
    }
}
