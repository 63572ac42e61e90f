//! Calls to whichever coordinator answers.

use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::Poll;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{self, BoxFuture};
use parking_lot::Mutex;
use sandplane_protocol::rpc::{Rpc, RpcClient, RpcError};
use sandplane_runtime::{Backoff, Instant, Runtime};
use sandplane_testpoint::buggify;

use crate::AgentError;

const INITIAL_RETRY_DELAY: Duration = Duration::from_millis(20);
/// Far above a commit's latency, and short enough that an election and one report to the failed
/// leader together take less than a second.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(150);
/// A hedge waits this many times the recent latency, so that it adds no load to coordinators that
/// are merely slow.
const HEDGE_LATENCY_FACTOR: u32 = 4;
/// Keeps a reply that a partition has held back from disabling hedges long after it.
const MAX_RECORDED_LATENCY: Duration = Duration::from_millis(2500);

/// Sends messages to one coordinator until it fails, and then to the next. Hosts start at random
/// ones, which spreads them over the replicas.
pub struct Coordinators {
    runtime: Runtime,
    rpc: RpcClient,
    urls: Vec<String>,
    current_index: AtomicUsize,
    /// The highest latency of a reply, reduced by a quarter with each later reply.
    recent_latency: Mutex<Duration>,
}

impl Coordinators {
    /// Starts at a random one of the base URLs `urls`.
    pub fn new(runtime: &Runtime, rpc: RpcClient, urls: Vec<String>) -> Result<Self, AgentError> {
        let first_index = runtime
            .random_u64()
            .checked_rem(urls.len() as u64)
            .ok_or(AgentError::NoCoordinators)?;
        let current_index = AtomicUsize::new(first_index as usize);
        Ok(Self {
            runtime: runtime.clone(),
            rpc,
            urls,
            current_index,
            recent_latency: Mutex::default(),
        })
    }

    /// Sends `message` once.
    pub async fn call<M: Rpc>(&self, message: &M, timeout: Duration) -> Result<M::Reply, RpcError> {
        self.call_replica(self.current_index.load(Ordering::Relaxed), message, timeout).await
    }

    /// Like [`Self::call`], but if the reply is late also sends `message` to the
    /// next coordinator, and continues with the one that answers first.
    pub async fn call_with_hedging<M: Rpc>(
        &self,
        message: &M,
        timeout: Duration,
    ) -> Result<M::Reply, RpcError> {
        let index = self.current_index.load(Ordering::Relaxed);
        let sent_at = self.runtime.now();
        let delay = MIN_HEDGE_DELAY.max(*self.recent_latency.lock() * HEDGE_LATENCY_FACTOR);
        let hedge = async {
            self.runtime.sleep(delay).await;
            let next_index = (index + 1) % self.urls.len();
            if next_index != index
                && let Ok(reply) = self.rpc.call(&self.urls[next_index], message, timeout).await
            {
                self.record_latency(sent_at);
                self.leave_replica(index);
                return Ok(reply);
            }
            future::pending().await
        };
        let call = self.call_replica(index, message, timeout);
        future::select(pin!(call), pin!(hedge)).await.factor_first().0
    }

    /// Sends later messages to the next coordinator.
    pub(crate) fn change_replica(&self) {
        self.leave_replica(self.current_index.load(Ordering::Relaxed));
    }

    /// Returns the index of the coordinator for a message, which is the one after `unanswered_index`
    /// if that is set. Concurrent calls could otherwise lead every retry back to a failed one.
    pub(crate) fn select_replica(&self, unanswered_index: Option<usize>) -> usize {
        let Some(index) = unanswered_index else {
            return self.current_index.load(Ordering::Relaxed);
        };
        self.leave_replica(index);
        (index + 1) % self.urls.len()
    }

    /// Sends `message` once to the coordinator at `index`.
    pub(crate) async fn call_replica<M: Rpc>(
        &self,
        index: usize,
        message: &M,
        timeout: Duration,
    ) -> Result<M::Reply, RpcError> {
        let sent_at = self.runtime.now();
        let result = self.rpc.call(&self.urls[index], message, timeout).await;
        if result.is_ok() {
            self.record_latency(sent_at);
        }
        if result.is_err() || buggify("host_changes_coordinator") {
            self.leave_replica(index);
        }
        result
    }

    fn record_latency(&self, sent_at: Instant) {
        let mut latency = self.recent_latency.lock();
        *latency = (self.runtime.now() - sent_at).min(MAX_RECORDED_LATENCY).max(*latency * 3 / 4);
    }

    /// Moves to the replica after `index`, unless a concurrent call has already moved on.
    fn leave_replica(&self, index: usize) {
        let next_index = (index + 1) % self.urls.len();
        self.current_index
            .compare_exchange(index, next_index, Ordering::Relaxed, Ordering::Relaxed)
            .ok();
    }
}

/// Calls that still wait for their replies, oldest first.
///
/// A sender cannot tell a lost message from a slow one. If it cancelled each call to send the next,
/// any latency above its retry interval would fail them all. So a retry leaves earlier calls open.
pub(crate) struct OpenCalls<'a, T> {
    calls: Vec<(Instant, BoxFuture<'a, T>)>,
    capacity: usize,
}

impl<'a, T> OpenCalls<'a, T> {
    pub(crate) fn new(capacity: usize) -> Self {
        Self { calls: Vec::new(), capacity }
    }

    /// Adds `call`. At the capacity it replaces the newest call, whose reply would come last.
    pub(crate) fn push(&mut self, sent_at: Instant, call: impl Future<Output = T> + Send + 'a) {
        self.calls.truncate(self.capacity - 1);
        self.calls.push((sent_at, call.boxed()));
    }

    /// Cancels the calls that were sent before `time`.
    pub(crate) fn cancel_before(&mut self, time: Instant) {
        self.calls.retain(|(sent_at, _)| *sent_at >= time);
    }

    /// Waits until a call completes, and returns when it was sent and its result.
    pub(crate) async fn wait_for_result(&mut self) -> (Instant, T) {
        future::poll_fn(|context| {
            for index in 0..self.calls.len() {
                if let Poll::Ready(result) = self.calls[index].1.poll_unpin(context) {
                    return Poll::Ready((self.calls.remove(index).0, result));
                }
            }
            Poll::Pending
        })
        .await
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.calls.is_empty()
    }

    pub(crate) fn clear(&mut self) {
        self.calls.clear();
    }
}

/// Returns the delays between failed calls to the coordinators.
pub fn create_backoff(max_delay: Duration) -> Backoff {
    Backoff::new(INITIAL_RETRY_DELAY, max_delay)
}
