//! The host's half of the channel that [`sandplane_guest_init`] describes.

use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Poll;
use std::time::SystemTime;

use sandplane_guest_init::{Handshake, HostMessage, create_connection, skip_past_nonce};
use tokio::io::{AsyncWriteExt, BufReader};
use tokio::sync::{mpsc, oneshot};
use tokio_util::compat::{Compat, FuturesAsyncReadCompatExt};
use tokio_util::task::AbortOnDropHandle;

use crate::serial_port::SerialPort;

pub(crate) type GuestStream = Compat<yamux::Stream>;
type StreamRequest = oneshot::Sender<yamux::Result<yamux::Stream>>;

pub(crate) struct Ports {
    pub(crate) control: SerialPort,
    pub(crate) data: SerialPort,
    has_guest_answered: AtomicBool,
}

impl Ports {
    /// Creates paused ports.
    pub(crate) fn create() -> io::Result<Self> {
        let (control, data) = (SerialPort::create()?, SerialPort::create()?);
        let ports = Self { control, data, has_guest_answered: AtomicBool::new(false) };
        ports.iter().for_each(SerialPort::pause);
        Ok(ports)
    }

    /// Returns whether the guest has answered a handshake. Until then it receives no request.
    pub(crate) fn has_guest_answered(&self) -> bool {
        self.has_guest_answered.load(Ordering::SeqCst)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &SerialPort> {
        [&self.control, &self.data].into_iter()
    }

    /// Sets the guest's clock, and starts `handshake` if there is one.
    pub(crate) fn send_message(&self, handshake: Option<Handshake>) {
        let wall_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        self.control.try_send(&HostMessage { wall_time, handshake }.encode());
    }
}

/// One connection to the guest. Dropping it ends all of its streams.
pub(crate) struct Channel {
    pub(crate) opener: StreamOpener,
    _task: AbortOnDropHandle<io::Result<()>>,
}

#[derive(Clone)]
pub(crate) struct StreamOpener(mpsc::Sender<StreamRequest>);

impl Channel {
    /// Starts the handshake. The ports must hold no input of an earlier channel.
    pub(crate) fn open(ports: Arc<Ports>) -> io::Result<Self> {
        let mut handshake = Handshake { nonce: Default::default(), entropy: Default::default() };
        getrandom::fill(&mut handshake.nonce).map_err(io::Error::other)?;
        getrandom::fill(&mut handshake.entropy).map_err(io::Error::other)?;
        ports.send_message(Some(handshake));
        let (sender, requests) = mpsc::channel(1);
        let task = tokio::spawn(run_connection(ports, handshake, requests));
        Ok(Self { opener: StreamOpener(sender), _task: AbortOnDropHandle::new(task) })
    }
}

impl StreamOpener {
    /// Waits for the handshake, and opens a connection to the guest agent.
    pub(crate) async fn open_stream(&self) -> io::Result<GuestStream> {
        let (sender, receiver) = oneshot::channel();
        // A refused request is dropped together with its reply channel.
        self.0.send(sender).await.ok();
        let stream = receiver.await.map_err(|_| io::Error::other("the channel has closed"))?;
        Ok(stream.map_err(io::Error::other)?.compat())
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.0.is_closed()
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
        // Page faults may have delayed the first message.
        ports.send_message(None);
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
