//! The bodies of a message stream, which behave like the two directions of a TCP connection.
//!
//! Each message is one packet, and many can be in flight. They are delivered in order, so one that
//! is late holds back the rest. One that is lost is retransmitted with exponential backoff.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::{Buf, Bytes};
use futures::{FutureExt, Stream, StreamExt, future};
use http::{HeaderMap, header};
use parking_lot::Mutex;
use sandplane_runtime::{Body, MESSAGE_STREAM_CONTENT_TYPE, Scheduler};

use crate::executor::to_nanos;
use crate::network::{FIRST_RETRANSMISSION_DELAY, MAX_RETRANSMISSION_DELAY};
use crate::{Machine, Message, MessageAction, Process};

/// Limit on the bytes that were sent and not yet read, as socket buffers impose.
const WINDOW_BYTES: usize = 4 << 20;
const LENGTH_PREFIX_BYTES: usize = 4;

pub(crate) fn is_message_stream(headers: &HeaderMap) -> bool {
    headers.get(header::CONTENT_TYPE).is_some_and(|value| value == MESSAGE_STREAM_CONTENT_TYPE)
}

/// The connection of one stream. Its arrays are indexed by `is_response`.
pub(crate) struct StreamConnection {
    /// The sender of each direction.
    sources: [Machine; 2],
    path: String,
    /// See [`crate::Network::allow_reordering`].
    is_reordering_allowed: bool,
    pipes: [Mutex<Pipe>; 2],
}

#[derive(Default)]
struct Pipe {
    /// The unread packets, and whether each has arrived. An empty packet ends the body.
    packets: VecDeque<(Bytes, bool)>,
    first_sequence: u64,
    unread_bytes: usize,
    /// When the sender's link has transmitted every packet.
    idle_at_nanos: u64,
    is_reader_dropped: bool,
    is_reader_reset: bool,
    is_writer_reset: bool,
    reader_waker: Option<Waker>,
    writer_waker: Option<Waker>,
}

/// One direction of a connection.
#[derive(Clone)]
struct Direction {
    connection: Arc<StreamConnection>,
    is_response: bool,
}

impl StreamConnection {
    pub(crate) fn new(client: Machine, server: Machine, path: String) -> Arc<Self> {
        let is_reordering_allowed = client.0.network.is_reordering_allowed(&path);
        Arc::new(Self {
            sources: [client, server],
            path,
            is_reordering_allowed,
            pipes: Default::default(),
        })
    }

    /// Reads `body` in a task of `source`, and returns the receiving end.
    pub(crate) fn send_body(
        self: &Arc<Self>,
        is_response: bool,
        body: Body,
        source: &Process,
    ) -> Body {
        let direction = Direction { connection: self.clone(), is_response };
        source.spawn(Writer { direction: direction.clone(), has_ended: false }.run(body).boxed());
        Body::from_stream(Reader(direction))
    }
}

impl Direction {
    fn get_pipe(&self) -> &Mutex<Pipe> {
        &self.connection.pipes[usize::from(self.is_response)]
    }

    fn get_route(&self) -> (&Machine, &Machine) {
        let sources = &self.connection.sources;
        (&sources[usize::from(self.is_response)], &sources[usize::from(!self.is_response)])
    }

    fn reverse(&self) -> Self {
        Self { connection: self.connection.clone(), is_response: !self.is_response }
    }

    /// Makes both halves at the destination fail, unless the reset is lost.
    fn send_reset(&self) {
        let (direction, route) = (self.clone(), self.get_route());
        route.0.0.network.transmit(route, 0, Duration::ZERO, move || direction.apply_reset());
    }

    fn apply_reset(&self) {
        let reverse = self.reverse();
        let wakers = {
            let (mut inbound, mut outbound) = (self.get_pipe().lock(), reverse.get_pipe().lock());
            (inbound.is_reader_reset, outbound.is_writer_reset) = (true, true);
            [inbound.reader_waker.take(), outbound.writer_waker.take()]
        };
        wakers.into_iter().flatten().for_each(Waker::wake);
    }

    /// Returns `None` for the end of the body.
    fn describe_message<'a>(&'a self, packet: &'a [u8]) -> Option<Message<'a>> {
        let ((source, destination), body) = (self.get_route(), packet.get(LENGTH_PREFIX_BYTES..)?);
        let (path, is_response) = (self.connection.path.as_str(), self.is_response);
        Some(Message { source, destination, path, is_response, body })
    }

    fn apply_filter(&self, packet: &[u8]) -> Option<MessageAction> {
        self.get_route().0.0.network.apply_filter(&self.describe_message(packet)?)
    }

    fn send_message(&self, data: Bytes) {
        let action = self.connection.is_reordering_allowed.then(|| self.apply_filter(&data));
        let send_after = |delay| {
            let (direction, data) = (self.clone(), data.clone());
            self.get_route().0.0.executor.call_after(delay, move || direction.send_packet(data));
        };
        match action.flatten().unwrap_or(MessageAction::Deliver) {
            MessageAction::Deliver => self.send_packet(data),
            MessageAction::Drop => {}
            MessageAction::Delay(delay) => send_after(delay),
            MessageAction::Duplicate(delay) => {
                send_after(delay);
                self.send_packet(data);
            }
        }
    }

    fn send_packet(&self, data: Bytes) {
        let (source, destination) = self.get_route();
        let transmission_time = source.compute_transmission_time(destination, data.len());
        let now_nanos = source.0.executor.now_nanos();
        let (sequence, delay_nanos) = {
            let mut pipe = self.get_pipe().lock();
            pipe.idle_at_nanos = pipe.idle_at_nanos.max(now_nanos) + to_nanos(transmission_time);
            pipe.unread_bytes += data.len();
            let sequence = pipe.first_sequence + pipe.packets.len() as u64;
            pipe.packets.push_back((data.clone(), false));
            (sequence, pipe.idle_at_nanos - now_nanos)
        };
        let retransmission_delay = FIRST_RETRANSMISSION_DELAY;
        let packet = Packet { direction: self.clone(), sequence, data, retransmission_delay };
        packet.transmit(Duration::from_nanos(delay_nanos));
    }
}

struct Packet {
    direction: Direction,
    sequence: u64,
    data: Bytes,
    retransmission_delay: Duration,
}

impl Packet {
    fn transmit(self, delay: Duration) {
        let direction = self.direction.clone();
        let (source, destination) = direction.get_route();
        if !source.is_powered() || direction.get_pipe().lock().is_writer_reset {
            return;
        }
        let network = &source.0.network;
        let is_filtered = !direction.connection.is_reordering_allowed;
        let action = is_filtered.then(|| direction.apply_filter(&self.data)).flatten();
        let extra_delay = match action.unwrap_or_else(|| network.draw_action()) {
            MessageAction::Drop => return self.retransmit(),
            MessageAction::Delay(delay) => delay,
            MessageAction::Deliver | MessageAction::Duplicate(_) => Duration::ZERO,
        };
        let latency = network.draw_latency((source, destination));
        if action.is_none() && !extra_delay.is_zero() {
            let (client, server) =
                if direction.is_response { (destination, source) } else { (source, destination) };
            network.record_late_packet(client, server, delay + extra_delay + latency);
        }
        source.0.executor.call_after(delay + extra_delay + latency, || self.arrive());
    }

    fn retransmit(mut self) {
        let delay = self.retransmission_delay;
        if delay > MAX_RETRANSMISSION_DELAY {
            return self.direction.reverse().apply_reset();
        }
        self.retransmission_delay *= 2;
        let executor = self.direction.get_route().0.0.executor.clone();
        executor.call_after(delay, || self.transmit(Duration::ZERO));
    }

    fn arrive(self) {
        let (source, destination) = self.direction.get_route();
        let network = &source.0.network;
        if !destination.is_powered() || network.is_blocked(source.0.index, destination.0.index) {
            return self.retransmit();
        }
        let mut pipe = self.direction.get_pipe().lock();
        if pipe.is_reader_dropped {
            drop(pipe);
            return self.direction.reverse().send_reset();
        }
        let index = (self.sequence - pipe.first_sequence) as usize;
        pipe.packets[index].1 = true;
        let waker = pipe.reader_waker.take_if(|_| index == 0);
        drop(pipe);
        waker.into_iter().for_each(Waker::wake);
        if let Some(message) = self.direction.describe_message(&self.data)
            && !message.is_response
        {
            network.notify_request_listener(&message);
        }
    }
}

/// The sender's end. Dropping it before the end of the body resets the connection.
struct Writer {
    direction: Direction,
    has_ended: bool,
}

impl Writer {
    async fn run(mut self, body: Body) {
        let mut chunks = body.into_data_stream();
        loop {
            let next_chunk = future::poll_fn(|context| {
                let mut pipe = self.direction.get_pipe().lock();
                if pipe.is_writer_reset {
                    return Poll::Ready(None);
                }
                pipe.writer_waker = Some(context.waker().clone());
                if pipe.unread_bytes >= WINDOW_BYTES {
                    return Poll::Pending;
                }
                drop(pipe);
                chunks.poll_next_unpin(context)
            });
            let mut chunk = match next_chunk.await {
                Some(Ok(chunk)) => chunk,
                Some(Err(_)) => return,
                None => break,
            };
            while !chunk.is_empty() {
                let length = (&chunk[..]).try_get_u32().unwrap_or_default() as usize;
                let packet = chunk.split_to(chunk.len().min(LENGTH_PREFIX_BYTES + length));
                self.direction.send_message(packet);
            }
        }
        self.has_ended = true;
        self.direction.send_packet(Bytes::new());
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        if !self.has_ended {
            self.direction.send_reset();
        }
    }
}

struct Reader(Direction);

impl Stream for Reader {
    type Item = io::Result<Bytes>;

    fn poll_next(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        let mut pipe = self.0.get_pipe().lock();
        let data = match pipe.packets.front() {
            Some((data, true)) if data.is_empty() => return Poll::Ready(None),
            Some((data, true)) => data.clone(),
            _ if pipe.is_reader_reset => {
                return Poll::Ready(Some(Err(io::ErrorKind::ConnectionReset.into())));
            }
            _ => {
                pipe.reader_waker = Some(context.waker().clone());
                return Poll::Pending;
            }
        };
        let was_full = pipe.unread_bytes >= WINDOW_BYTES;
        pipe.packets.pop_front();
        pipe.first_sequence += 1;
        pipe.unread_bytes -= data.len();
        let waker = pipe.writer_waker.take_if(|_| was_full);
        drop(pipe);
        waker.into_iter().for_each(Waker::wake);
        Poll::Ready(Some(Ok(data)))
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        let mut pipe = self.0.get_pipe().lock();
        pipe.is_reader_dropped = true;
        let has_unread_data = pipe.unread_bytes > 0;
        drop(pipe);
        if has_unread_data {
            self.0.reverse().send_reset();
        }
    }
}
