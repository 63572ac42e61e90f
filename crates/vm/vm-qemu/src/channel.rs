//! The host's half of the channel that [`sandplane_guest_init`] describes.

use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Poll;
use std::time::{Duration, SystemTime};

use sandplane_guest_init::{
    Handshake, HostMessage, NetworkConfig, create_connection, skip_past_nonce,
};
use tokio::io::{AsyncWriteExt, BufReader};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio_util::compat::{Compat, FuturesAsyncReadCompatExt};
use tokio_util::task::AbortOnDropHandle;

use crate::network_link::{NETWORK_CONFIG, NetworkLink};
use crate::serial_port::SerialPort;

/// The years 2000 and 2200. Linux refuses a time that is below its uptime or after 2232, and the
/// init of earlier releases then exits, which panics the guest.
const MIN_WALL_TIME: Duration = Duration::from_secs(946_684_800);
const MAX_WALL_TIME: Duration = Duration::from_secs(7_258_118_400);
/// The init of earlier releases ends the connection at 257 streams, and counts closing ones too.
const MAX_REQUEST_COUNT: usize = 224;

pub(crate) type GuestStream = Compat<yamux::Stream>;
type StreamRequest = oneshot::Sender<yamux::Result<yamux::Stream>>;

pub(crate) struct Ports {
    pub(crate) control: SerialPort,
    pub(crate) data: SerialPort,
    /// `None` if the hardware has no network card.
    pub(crate) network: Option<NetworkLink>,
    has_guest_answered: AtomicBool,
    is_handshake_pending: AtomicBool,
}

impl Ports {
    /// Creates paused ports.
    pub(crate) fn create(has_network: bool) -> io::Result<Self> {
        let network = has_network.then(NetworkLink::create).transpose()?;
        let (control, data) = (SerialPort::create()?, SerialPort::create()?);
        let (has_guest_answered, is_handshake_pending) = Default::default();
        let ports = Self { control, data, network, has_guest_answered, is_handshake_pending };
        ports.iter().for_each(SerialPort::pause);
        Ok(ports)
    }

    /// Returns whether the guest has answered a handshake. Until then it receives no request.
    pub(crate) fn has_guest_answered(&self) -> bool {
        self.has_guest_answered.load(Ordering::SeqCst)
    }

    /// Returns whether the guest has yet to answer the latest handshake.
    pub(crate) fn is_handshake_pending(&self) -> bool {
        self.is_handshake_pending.load(Ordering::SeqCst)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &SerialPort> {
        [&self.control, &self.data].into_iter()
    }

    /// Completes once the guest has sent a frame, or the wait has failed.
    pub(crate) async fn wait_for_frame(&self) {
        match &self.network {
            Some(link) => drop(link.wait_for_frame().await),
            None => std::future::pending().await,
        }
    }

    /// Sets the guest's clock.
    pub(crate) fn send_time(&self) {
        self.send_fields(None, None);
    }

    /// Makes the guest end the connections of a gateway that has failed.
    pub(crate) fn announce_gateway(&self) {
        self.send_fields(None, Some(NETWORK_CONFIG));
    }

    fn send_fields(&self, handshake: Option<Handshake>, network: Option<NetworkConfig>) {
        if let Some(message) = create_message(SystemTime::now(), handshake, network) {
            self.control.try_send(&message.encode());
        }
    }
}

/// Returns `None` if the message would only set an implausible time. A handshake needs some time.
fn create_message(
    now: SystemTime,
    handshake: Option<Handshake>,
    network: Option<NetworkConfig>,
) -> Option<HostMessage> {
    let host_time = now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    let wall_time = host_time.clamp(MIN_WALL_TIME, MAX_WALL_TIME);
    (wall_time == host_time || handshake.is_some() || network.is_some()).then_some(HostMessage {
        wall_time,
        handshake,
        network,
    })
}

/// One connection to the guest. Dropping it ends all of its streams.
pub(crate) struct Channel {
    pub(crate) opener: StreamOpener,
    _task: AbortOnDropHandle<io::Result<()>>,
}

#[derive(Clone)]
pub(crate) struct StreamOpener {
    requests: mpsc::Sender<StreamRequest>,
    permits: Arc<Semaphore>,
}

impl Channel {
    /// Starts the handshake. The ports must hold no input of an earlier channel. With
    /// `has_new_gateway`, the guest configures its network card and ends its connections.
    /// `has_migrated` states that QEMU has loaded a migration's state, and no snapshot.
    pub(crate) fn open(
        ports: Arc<Ports>,
        has_new_gateway: bool,
        has_migrated: bool,
    ) -> io::Result<Self> {
        let is_restored = !has_migrated && !ports.has_guest_answered();
        let mut handshake =
            Handshake { nonce: Default::default(), entropy: Default::default(), is_restored };
        getrandom::fill(&mut handshake.nonce).map_err(io::Error::other)?;
        getrandom::fill(&mut handshake.entropy).map_err(io::Error::other)?;
        ports.is_handshake_pending.store(true, Ordering::SeqCst);
        let network = (has_new_gateway && ports.network.is_some()).then_some(NETWORK_CONFIG);
        ports.send_fields(Some(handshake), network);
        let (sender, requests) = mpsc::channel(1);
        let task = tokio::spawn(run_connection(ports, handshake, requests));
        Ok(Self { opener: StreamOpener::new(sender), _task: AbortOnDropHandle::new(task) })
    }
}

impl StreamOpener {
    fn new(requests: mpsc::Sender<StreamRequest>) -> Self {
        Self { requests, permits: Arc::new(Semaphore::new(MAX_REQUEST_COUNT)) }
    }

    /// Like [`Self::open_stream`], but fails while [`MAX_REQUEST_COUNT`] permits are held. The
    /// caller holds the permit for as long as the stream.
    pub(crate) async fn open_request_stream(
        &self,
    ) -> io::Result<(GuestStream, OwnedSemaphorePermit)> {
        let stream = self.open_stream().await?;
        // A stream sends nothing before its first write, so the guest never counts a refused one.
        Ok((stream, self.permits.clone().try_acquire_owned().map_err(io::Error::other)?))
    }

    /// Waits for the handshake, and opens a connection to the guest agent.
    pub(crate) async fn open_stream(&self) -> io::Result<GuestStream> {
        let (sender, receiver) = oneshot::channel();
        // A refused request is dropped together with its reply channel.
        self.requests.send(sender).await.ok();
        let stream = receiver.await.map_err(|_| io::Error::other("the channel has closed"))?;
        Ok(stream.map_err(io::Error::other)?.compat())
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.requests.is_closed()
    }
}

async fn run_connection(
    ports: Arc<Ports>,
    handshake: Handshake,
    mut requests: mpsc::Receiver<StreamRequest>,
) -> io::Result<()> {
    let (stream, transfer) = ports.data.open_stream();
    let serve_requests = async {
        let mut stream = BufReader::new(stream);
        skip_past_nonce(&mut stream, handshake.nonce).await?;
        ports.has_guest_answered.store(true, Ordering::SeqCst);
        ports.is_handshake_pending.store(false, Ordering::SeqCst);
        // Page faults may have delayed the first message.
        ports.send_time();
        stream.write_all(&handshake.nonce).await?;
        let mut connection = create_connection(stream, yamux::Mode::Client);
        let mut waiting = None;
        poll_fn(|context| {
            loop {
                if waiting.is_none()
                    && let Poll::Ready(request) = requests.poll_recv(context)
                {
                    waiting = request;
                }
                if waiting.is_some()
                    && let Poll::Ready(result) = connection.poll_new_outbound(context)
                {
                    waiting.take().map(|request| request.send(result));
                    continue;
                }
                // The guest may not open streams.
                return connection.poll_next_inbound(context).map(|_| Ok(()));
            }
        })
        .await
    };
    tokio::select! {
        result = transfer => result,
        result = serve_requests => result,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn request_above_the_limit_is_refused_until_another_ends() {
        let (sender, mut requests) = mpsc::channel::<StreamRequest>(1);
        let (port, _peer) = tokio::io::duplex(1);
        let mut connection = create_connection(port, yamux::Mode::Client);
        let _task = AbortOnDropHandle::new(tokio::spawn(async move {
            while let Some(request) = requests.recv().await {
                request.send(poll_fn(|context| connection.poll_new_outbound(context)).await).ok();
            }
        }));
        let (opener, mut streams) = (StreamOpener::new(sender), Vec::new());
        while let Ok(stream) = opener.open_request_stream().await {
            streams.push(stream);
            assert!(streams.len() <= MAX_REQUEST_COUNT);
        }
        streams.pop();
        assert!(opener.open_request_stream().await.is_ok());
    }

    #[test]
    fn guest_is_never_sent_a_time_that_linux_refuses() {
        let handshake = Some(Handshake { nonce: [1; 16], entropy: [2; 32], is_restored: true });
        let (epoch, year) = (SystemTime::UNIX_EPOCH, Duration::from_secs(365 * 24 * 3600));
        for (now, expected_time, is_plausible) in [
            (epoch - year, MIN_WALL_TIME, false),
            (epoch + Duration::from_secs(1), MIN_WALL_TIME, false),
            (epoch + 55 * year, 55 * year, true),
            (epoch + 263 * year, MAX_WALL_TIME, false),
        ] {
            let expected = HostMessage { wall_time: expected_time, handshake, network: None };
            assert_eq!(create_message(now, handshake, None), Some(expected));
            assert_eq!(create_message(now, None, None).is_some(), is_plausible);
        }
    }
}
