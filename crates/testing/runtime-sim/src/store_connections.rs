//! The connections of one store client, which decide whether a request waits for a handshake.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sandplane_runtime::Instant;

use crate::SimStore;

/// Cheaply cloned handle to a pool of HTTP/1.1 connections, each of which carries one request.
#[derive(Clone)]
pub(crate) struct ConnectionPool {
    store: SimStore,
    state: Arc<Mutex<PoolState>>,
}

#[derive(Default)]
struct PoolState {
    /// When each idle connection ended its last request, in ascending order.
    idle_since: VecDeque<Instant>,
    /// When the replacement of each taken spare connection is established, in order of taking.
    replacement_times: VecDeque<Instant>,
}

/// A connection in use. Dropping it, as a failed or cancelled request does, closes it.
pub(crate) struct Connection(ConnectionPool);

impl ConnectionPool {
    pub(crate) fn new(store: SimStore) -> Self {
        Self { store, state: Arc::default() }
    }

    /// Takes the most recently used connection, or else a spare one, or else opens one. Returns it
    /// with the time until it is established.
    pub(crate) fn take_connection(&self) -> (Connection, Duration) {
        let core = &self.store.0;
        let now = core.runtime.now();
        let PoolState { idle_since, replacement_times } = &mut *self.state.lock();
        if let Some(idle_timeout) = core.model.get_idle_timeout() {
            idle_since.retain(|&time| now < time + idle_timeout);
        }
        let mut delay = Duration::ZERO;
        if idle_since.pop_back().is_none() {
            let connect_latency = core.model.sample_connect_latency();
            replacement_times.retain(|&time| now < time);
            if replacement_times.len() < core.config.spare_connections {
                replacement_times.push_back(now + connect_latency);
            } else {
                delay = connect_latency;
            }
        }
        (Connection(self.clone()), delay)
    }
}

impl Connection {
    /// Returns the connection to its pool after a complete response.
    pub(crate) fn release(self) {
        self.0.state.lock().idle_since.push_back(self.0.store.0.runtime.now());
    }
}
