//! Whether a request has a pooled connection. Without one it waits for the handshake on a slow link,
//! and is never sent to an unreachable machine.

use std::time::Duration;

use sandplane_runtime::TransportError;

use crate::Machine;

/// Keepalive probes close an idle connection to an unreachable machine after this time.
const KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(20);
/// The time after which TCP sends a SYN again.
const SYN_RETRANSMISSION_DELAY: Duration = Duration::from_secs(1);

/// The idle connections from one machine to another.
#[derive(Default)]
pub(crate) struct IdleConnections {
    count: u32,
    last_used_at: Duration,
}

impl Machine {
    /// Takes an idle connection to `server`, or opens one. See `NetworkConfig::connect_timeout`.
    pub(crate) async fn take_connection(&self, server: &Self) -> Result<(), TransportError> {
        let (network, executor) = (&self.0.network, &self.0.executor);
        let has_connection = network.update_idle_connections(self, server, |idle| {
            let is_expired = self.get_time() >= idle.last_used_at + KEEPALIVE_TIMEOUT;
            let remaining_count = idle.count.checked_sub(1).filter(|_| !is_expired);
            idle.count = remaining_count.unwrap_or(0);
            remaining_count.is_some()
        });
        if has_connection {
            return Ok(());
        }
        let extra_latency = network.get_extra_latency(self, server);
        if !extra_latency.is_zero() {
            executor.sleep(2 * extra_latency).await;
        }
        let Some(timeout) = network.get_connect_timeout() else { return Ok(()) };
        let first_delay = SYN_RETRANSMISSION_DELAY.min(timeout);
        for delay in [first_delay, timeout - first_delay] {
            if server.is_powered() && network.is_connected(self, server) {
                return Ok(());
            }
            executor.sleep(delay).await;
        }
        Err(TransportError::NotSent(format!("no connection within {timeout:?}")))
    }

    /// Makes the connection of a request to `server` idle, after its response.
    pub(crate) fn release_connection(&self, server: &Self) {
        self.0.network.update_idle_connections(self, server, |idle| {
            *idle = IdleConnections { count: idle.count + 1, last_used_at: self.get_time() };
        });
    }

    fn get_time(&self) -> Duration {
        Duration::from_nanos(self.0.executor.now_nanos())
    }
}
