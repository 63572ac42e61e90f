//! Calls to whichever coordinator answers.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use sandplane_protocol::rpc::{Rpc, RpcClient, RpcError};
use sandplane_runtime::{Backoff, Runtime};
use sandplane_testpoint::buggify;

use crate::{AgentError, HostConfig};

const INITIAL_RETRY_DELAY: Duration = Duration::from_millis(20);

/// Sends messages to one coordinator until it fails, and then to the next. Hosts start at random
/// ones, which spreads them over the replicas.
pub(crate) struct Coordinators {
    rpc: RpcClient,
    urls: Vec<String>,
    current_index: AtomicUsize,
}

impl Coordinators {
    pub(crate) fn new(config: &HostConfig, runtime: &Runtime) -> Result<Self, AgentError> {
        let urls = config.coordinator_urls.clone();
        let first_index = runtime
            .random_u64()
            .checked_rem(urls.len() as u64)
            .ok_or(AgentError::NoCoordinators)?;
        let rpc = RpcClient::new(runtime.clone(), config.node_token.clone());
        Ok(Self { rpc, urls, current_index: AtomicUsize::new(first_index as usize) })
    }

    /// Sends `message` once.
    pub(crate) async fn call<M: Rpc>(
        &self,
        message: &M,
        timeout: Duration,
    ) -> Result<M::Reply, RpcError> {
        let index = self.current_index.load(Ordering::Relaxed);
        let result = self.rpc.call(&self.urls[index], message, timeout).await;
        if result.is_err() || buggify("host_changes_coordinator") {
            // Fails if a concurrent call has already moved on.
            let next_index = (index + 1) % self.urls.len();
            self.current_index
                .compare_exchange(index, next_index, Ordering::Relaxed, Ordering::Relaxed)
                .ok();
        }
        result
    }
}

/// Returns the delays between failed calls to the coordinators.
pub(crate) fn create_backoff(max_delay: Duration) -> Backoff {
    Backoff::new(INITIAL_RETRY_DELAY, max_delay)
}
