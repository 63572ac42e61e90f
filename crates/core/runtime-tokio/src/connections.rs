//! Keeping a server's connections below the process's limit on open files.
//!
//! Refusing new connections at the limit would refuse heartbeats too. Instead the least recently
//! used connections are closed once their current request has ended, so that nodes, which use
//! theirs several times a second, keep them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use rustix::process::{Resource, getrlimit};
use tokio::sync::oneshot;

use crate::read_boot_clock;

/// Limits the memory of connections where the limit on open files is very high.
const MAX_CONNECTION_COUNT: usize = 32_768;

/// Returns how many connections a server keeps open: a quarter of the limit on open files.
///
/// A node that admits as many requests, each with an inbound and an outbound connection, still has
/// a quarter of its descriptors for its log, its VMs and its peers. The same limit applies to the
/// outbound connections that it keeps for later requests.
pub fn get_connection_limit() -> usize {
    let quarter = getrlimit(Resource::Nofile).current.map_or(u64::MAX, |limit| limit / 4);
    usize::try_from(quarter).unwrap_or(usize::MAX).clamp(1, MAX_CONNECTION_COUNT)
}

/// Returns the lowest descriptor that an accepted connection must not keep.
///
/// Connections with open requests or streams are not limited otherwise. The kernel assigns the lowest
/// free descriptor, so this leaves a sixteenth of them for the node's files and its own requests.
pub(crate) fn get_first_reserved_descriptor() -> u64 {
    getrlimit(Resource::Nofile).current.map_or(u64::MAX, |limit| limit - limit / 16)
}

/// When a connection last received a request.
#[derive(Clone, Default)]
pub(crate) struct LastUse(Arc<AtomicU64>);

impl LastUse {
    pub(crate) fn update(&self) {
        self.0.store(read_boot_clock().as_nanos(), Ordering::Relaxed);
    }
}

/// The connections that have not been asked to close. Dropping it asks all of them.
pub(crate) struct ConnectionTable {
    limit: usize,
    entries: Vec<(LastUse, oneshot::Sender<()>)>,
}

impl ConnectionTable {
    pub(crate) fn new(limit: usize) -> Self {
        Self { limit, entries: Vec::new() }
    }

    /// Adds a connection. The receiver completes when it must close.
    pub(crate) fn add_connection(&mut self) -> (LastUse, oneshot::Receiver<()>) {
        if self.entries.len() >= self.limit {
            // Making room for an eighth at a time spreads the cost of the scan.
            self.entries.retain(|(_, close_signal)| !close_signal.is_closed());
            self.entries.sort_by_cached_key(|(last_use, _)| !last_use.0.load(Ordering::Relaxed));
            self.entries.truncate(self.limit - self.limit.div_ceil(8));
        }
        let (last_use, (sender, receiver)) = (LastUse::default(), oneshot::channel());
        last_use.update();
        self.entries.push((last_use.clone(), sender));
        (last_use, receiver)
    }
}
