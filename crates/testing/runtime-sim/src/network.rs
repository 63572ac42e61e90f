//! Addresses, partitions and the fate of each message.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use parking_lot::Mutex;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use sandplane_throttle::Link;

use crate::connect::IdleConnections;
use crate::executor::Executor;
use crate::{Machine, Process};

pub(crate) const FIRST_RETRANSMISSION_DELAY: Duration = Duration::from_millis(200);
pub(crate) const MAX_RETRANSMISSION_DELAY: Duration = Duration::from_secs(60);

/// Behavior of the network. Probabilities apply to each request and each response separately.
#[derive(Clone, Debug, PartialEq)]
pub struct NetworkConfig {
    /// Lower bound of the one-way latency.
    pub min_latency: Duration,
    /// Upper bound of the one-way latency. Latencies are independent, which reorders messages.
    pub max_latency: Duration,
    /// Probability that a message is lost.
    pub loss_probability: f64,
    /// Probability that a request arrives a second time, up to `max_late_delay` later. Guest
    /// requests, whose paths contain `/guest/`, are never duplicated.
    pub duplicate_probability: f64,
    /// Probability that a message is delayed by up to `max_late_delay`.
    pub late_probability: f64,
    /// Upper bound of the delay of late messages and duplicates.
    pub max_late_delay: Duration,
    /// Probability that a message stopped by a partition is retransmitted with exponential
    /// backoff, as TCP does, instead of being lost.
    pub retransmit_probability: f64,
    /// Probability that a handler is cancelled after its caller has dropped the request.
    pub cancel_probability: f64,
    /// A request to an unreachable machine that finds no idle connection fails as not sent after
    /// this time. With `None` it is always sent, and lost or retransmitted.
    pub connect_timeout: Option<Duration>,
}

impl Default for NetworkConfig {
    fn default() -> Self {
        Self {
            min_latency: Duration::from_micros(200),
            max_latency: Duration::from_micros(300),
            loss_probability: 0.0,
            duplicate_probability: 0.0,
            late_probability: 0.0,
            max_late_delay: Duration::from_secs(10),
            retransmit_probability: 0.0,
            cancel_probability: 0.5,
            connect_timeout: None,
        }
    }
}

/// A request, a response or one message of a stream that is about to be sent.
pub struct Message<'a> {
    /// The sending machine.
    pub source: &'a Machine,
    /// The receiving machine.
    pub destination: &'a Machine,
    /// The path of the request, also for its response.
    pub path: &'a str,
    /// Whether the message is a response.
    pub is_response: bool,
    /// The body, or nothing if it is streamed.
    pub body: &'a [u8],
}

/// What happens to one message, in addition to its latency and to partitions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MessageAction {
    /// The message arrives once.
    Deliver,
    /// The message is lost. One of a stream is retransmitted, and gets a new action each time.
    Drop,
    /// The message arrives this much later.
    Delay(Duration),
    /// The message arrives, and a copy arrives this much later. Responses, guest requests and
    /// the messages of streams arrive only once.
    Duplicate(Duration),
}

type MessageFilter = Box<dyn FnMut(&Message<'_>) -> Option<MessageAction> + Send>;
type RequestListener = Box<dyn FnMut(&Message<'_>) + Send>;

/// Cheaply cloned handle to the network.
#[derive(Clone)]
pub struct Network(Arc<NetworkCore>);

struct NetworkCore {
    executor: Arc<Executor>,
    state: Mutex<NetworkState>,
    filter: Mutex<Option<MessageFilter>>,
    request_listener: Mutex<Option<RequestListener>>,
}

struct NetworkState {
    config: NetworkConfig,
    rng: ChaCha8Rng,
    /// Keyed by URL authority.
    servers: BTreeMap<String, (Process, Router)>,
    /// Pairs of source and destination machine indexes.
    blocked: BTreeSet<(usize, usize)>,
    isolated: BTreeSet<usize>,
    reordered_paths: BTreeSet<String>,
    /// By client and server machine index.
    idle_connections: BTreeMap<(usize, usize), IdleConnections>,
    /// By machine index.
    extra_latencies: BTreeMap<usize, Duration>,
    /// The inbound link of each machine that has a queue, and the delay of the full queue.
    inbound_queues: BTreeMap<usize, (Link, Duration)>,
    /// By the names of a stream's client and server, the last arrival time of a late packet.
    late_arrival_times: BTreeMap<(String, String), Duration>,
}

impl Network {
    pub(crate) fn new(executor: Arc<Executor>, rng: ChaCha8Rng) -> Self {
        let state = Mutex::new(NetworkState {
            config: NetworkConfig::default(),
            rng,
            servers: BTreeMap::new(),
            blocked: BTreeSet::new(),
            isolated: BTreeSet::new(),
            reordered_paths: BTreeSet::new(),
            idle_connections: BTreeMap::new(),
            extra_latencies: BTreeMap::new(),
            inbound_queues: BTreeMap::new(),
            late_arrival_times: BTreeMap::new(),
        });
        let (filter, request_listener) = Default::default();
        Self(Arc::new(NetworkCore { executor, state, filter, request_listener }))
    }

    /// Changes the behavior for messages sent from now on.
    pub fn configure(&self, change: impl FnOnce(&mut NetworkConfig)) {
        change(&mut self.0.state.lock().config);
    }

    /// Lets `filter` decide the fate of messages. For `None` the configured probabilities apply.
    pub fn set_filter(
        &self,
        filter: impl FnMut(&Message<'_>) -> Option<MessageAction> + Send + 'static,
    ) {
        *self.0.filter.lock() = Some(Box::new(filter));
    }

    /// Makes the filter lose, delay and duplicate single messages of the streams at `path`, without
    /// regard to their order. TCP cannot do that, so it suits only a protocol that must tolerate
    /// the same across its connections.
    pub fn allow_reordering(&self, path: &str) {
        self.0.state.lock().reordered_paths.insert(path.to_owned());
    }

    pub(crate) fn is_reordering_allowed(&self, path: &str) -> bool {
        self.0.state.lock().reordered_paths.contains(path)
    }

    /// Calls `listener` when a request, or a message of a stream's client, arrives.
    pub fn set_request_listener(&self, listener: impl FnMut(&Message<'_>) + Send + 'static) {
        *self.0.request_listener.lock() = Some(Box::new(listener));
    }

    pub(crate) fn notify_request_listener(&self, message: &Message<'_>) {
        if let Some(listener) = self.0.request_listener.lock().as_mut() {
            listener(message);
        }
    }

    /// Blocks or unblocks the requests and responses from `source` to `destination`.
    pub fn set_blocked(&self, source: &Machine, destination: &Machine, is_blocked: bool) {
        let pair = (source.0.index, destination.0.index);
        set_membership(&mut self.0.state.lock().blocked, pair, is_blocked);
    }

    /// Blocks both directions between two machines.
    pub fn partition(&self, first: &Machine, second: &Machine) {
        self.set_blocked(first, second, true);
        self.set_blocked(second, first, true);
    }

    /// Blocks or unblocks both directions between `machine` and all other machines. Object stores
    /// are unaffected.
    pub fn set_isolated(&self, machine: &Machine, is_isolated: bool) {
        set_membership(&mut self.0.state.lock().isolated, machine.0.index, is_isolated);
    }

    /// Adds `latency` to every later message from or to `machine`, those of a TCP handshake included.
    pub fn set_extra_latency(&self, machine: &Machine, latency: Duration) {
        let latencies = &mut self.0.state.lock().extra_latencies;
        match latency.is_zero() {
            true => latencies.remove(&machine.0.index),
            false => latencies.insert(machine.0.index, latency),
        };
    }

    pub(crate) fn set_inbound_queue(&self, machine: &Machine, queue: Option<(Link, Duration)>) {
        let queues = &mut self.0.state.lock().inbound_queues;
        queues.remove(&machine.0.index);
        queues.extend(queue.map(|queue| (machine.0.index, queue)));
    }

    pub(crate) fn has_inbound_queue(&self, machine: &Machine) -> bool {
        self.0.state.lock().inbound_queues.contains_key(&machine.0.index)
    }

    /// Returns how long a packet to `machine` waits behind the machine's downloads.
    pub(crate) fn get_queue_delay(&self, machine: &Machine) -> Duration {
        let queue = self.0.state.lock().inbound_queues.get(&machine.0.index).cloned();
        queue.filter(|(link, _)| link.count_transfers() > 0).map_or(Duration::ZERO, |it| it.1)
    }

    /// Returns whether neither direction between two machines is blocked.
    pub fn is_connected(&self, first: &Machine, second: &Machine) -> bool {
        let (first, second) = (first.0.index, second.0.index);
        !self.is_blocked(first, second) && !self.is_blocked(second, first)
    }

    /// Ends all partitions and isolations.
    pub fn heal(&self) {
        let mut state = self.0.state.lock();
        state.blocked.clear();
        state.isolated.clear();
    }

    pub(crate) fn bind(&self, base_url: &str, process: Process, router: Router) {
        let uri = base_url.parse::<http::Uri>().ok();
        let Some(authority) = uri.as_ref().and_then(http::Uri::authority) else {
            panic!("base_url {base_url:?} is not an absolute URL");
        };
        // `with_state` builds the routes once instead of on every request.
        let server = (process, router.with_state(()));
        let previous = self.0.state.lock().servers.insert(authority.to_string(), server);
        drop(previous);
    }

    /// Returns the names of the servers to which `client` had a stream with a packet that
    /// `late_probability` delayed beyond `time`. Such a packet blocks all later ones of its direction.
    pub fn list_late_stream_servers(&self, client: &str, time: Duration) -> Vec<String> {
        let state = self.0.state.lock();
        (state.late_arrival_times.iter())
            .filter(|((name, _), arrival_time)| name == client && **arrival_time > time)
            .map(|((_, server), _)| server.clone())
            .collect()
    }

    /// Records that a late packet of a stream from `client` to `server` arrives after `delay`.
    pub(crate) fn record_late_packet(&self, client: &Machine, server: &Machine, delay: Duration) {
        let arrival_time = Duration::from_nanos(self.0.executor.now_nanos()) + delay;
        let times = &mut self.0.state.lock().late_arrival_times;
        let time = times.entry((client.name().to_owned(), server.name().to_owned())).or_default();
        *time = arrival_time.max(*time);
    }

    pub(crate) fn find_server(&self, authority: &str) -> Option<(Process, Router)> {
        self.0.state.lock().servers.get(authority).cloned()
    }

    pub(crate) fn update_idle_connections<T>(
        &self,
        client: &Machine,
        server: &Machine,
        update: impl FnOnce(&mut IdleConnections) -> T,
    ) -> T {
        let idle_connections = &mut self.0.state.lock().idle_connections;
        update(idle_connections.entry((client.0.index, server.0.index)).or_default())
    }

    pub(crate) fn get_connect_timeout(&self) -> Option<Duration> {
        self.0.state.lock().config.connect_timeout
    }

    /// Returns what [`Self::set_extra_latency`] adds to each message between two machines.
    pub(crate) fn get_extra_latency(&self, first: &Machine, second: &Machine) -> Duration {
        let latencies = &self.0.state.lock().extra_latencies;
        [first, second].iter().filter_map(|machine| latencies.get(&machine.0.index)).sum()
    }

    pub(crate) fn clear(&self) {
        let servers = mem::take(&mut self.0.state.lock().servers);
        let filter = self.0.filter.lock().take();
        let request_listener = self.0.request_listener.lock().take();
        let queues = mem::take(&mut self.0.state.lock().inbound_queues);
        drop((servers, filter, request_listener, queues));
    }

    pub(crate) fn choose_action(&self, message: &Message<'_>) -> MessageAction {
        self.apply_filter(message).unwrap_or_else(|| self.draw_action())
    }

    pub(crate) fn apply_filter(&self, message: &Message<'_>) -> Option<MessageAction> {
        self.0.executor.trace_bytes(message.body);
        self.0.filter.lock().as_mut().and_then(|filter| filter(message))
    }

    pub(crate) fn draw_action(&self) -> MessageAction {
        let NetworkState { config, rng, .. } = &mut *self.0.state.lock();
        // Cubing spreads delays over several orders of magnitude.
        let draw_delay = |rng: &mut ChaCha8Rng| {
            let fraction: f64 = rng.random();
            config.max_late_delay.mul_f64(fraction * fraction * fraction)
        };
        if rng.random_bool(config.loss_probability) {
            MessageAction::Drop
        } else if rng.random_bool(config.late_probability) {
            MessageAction::Delay(draw_delay(rng))
        } else if rng.random_bool(config.duplicate_probability) {
            MessageAction::Duplicate(draw_delay(rng))
        } else {
            MessageAction::Deliver
        }
    }

    pub(crate) fn choose_cancellation(&self) -> bool {
        let NetworkState { config, rng, .. } = &mut *self.0.state.lock();
        rng.random_bool(config.cancel_probability)
    }

    /// Calls `deliver` after `delay`, the latency and the transmission time of `byte_count`, unless
    /// `source` is off now, or `destination` is off or partitioned then.
    pub(crate) fn transmit(
        &self,
        (source, destination): (&Machine, &Machine),
        byte_count: usize,
        delay: Duration,
        deliver: impl FnOnce() + Send + 'static,
    ) {
        if !source.is_powered() {
            return;
        }
        let transmission_time = source.compute_transmission_time(destination, byte_count);
        let latency = self.draw_latency((source, destination));
        let is_retransmitted = {
            let NetworkState { config, rng, .. } = &mut *self.0.state.lock();
            rng.random_bool(config.retransmit_probability)
        };
        let packet = Packet {
            source_index: source.0.index,
            destination: destination.clone(),
            retransmission_delay: is_retransmitted.then_some(FIRST_RETRANSMISSION_DELAY),
            deliver,
        };
        self.0.executor.call_after(delay + latency + transmission_time, || packet.arrive());
    }

    pub(crate) fn draw_latency(&self, (source, destination): (&Machine, &Machine)) -> Duration {
        let extra_latency =
            self.get_extra_latency(source, destination) + self.get_queue_delay(destination);
        let NetworkState { config, rng, .. } = &mut *self.0.state.lock();
        rng.random_range(config.min_latency..=config.max_latency) + extra_latency
    }

    pub(crate) fn is_blocked(&self, source: usize, destination: usize) -> bool {
        let state = self.0.state.lock();
        let is_isolated = state.isolated.contains(&source) || state.isolated.contains(&destination);
        source != destination && (is_isolated || state.blocked.contains(&(source, destination)))
    }
}

impl Machine {
    pub(crate) fn compute_transmission_time(&self, peer: &Self, byte_count: usize) -> Duration {
        let bandwidth = self.0.config.network_bandwidth.min(peer.0.config.network_bandwidth);
        Duration::from_secs_f64(byte_count as f64 / bandwidth as f64)
    }
}

struct Packet<F> {
    source_index: usize,
    destination: Machine,
    retransmission_delay: Option<Duration>,
    deliver: F,
}

impl<F: FnOnce() + Send + 'static> Packet<F> {
    fn arrive(mut self) {
        if !self.destination.is_powered() {
            return;
        }
        let network = self.destination.0.network.clone();
        if !network.is_blocked(self.source_index, self.destination.0.index) {
            (self.deliver)();
        } else if let Some(delay) = self.retransmission_delay {
            self.retransmission_delay =
                Some(delay * 2).filter(|&it| it <= MAX_RETRANSMISSION_DELAY);
            network.0.executor.call_after(delay, || self.arrive());
        }
    }
}

pub(crate) fn set_membership<T: Ord>(set: &mut BTreeSet<T>, value: T, is_member: bool) {
    if is_member {
        set.insert(value);
    } else {
        set.remove(&value);
    }
}
