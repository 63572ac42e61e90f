//! Relaying a connection that has switched protocols, such as a WebSocket.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, future};
use http::{HeaderValue, StatusCode, header};
use hyper::upgrade::OnUpgrade;
use hyper_util::rt::TokioIo;
use sandplane_runtime::{Request, Response, Runtime, UpgradeSocket};
use sandplane_tunnel::{
    Endpoint, FRAMING_ACCEPTED_HEADER, FRAMING_OFFERED_HEADER, Framing, RelayTimer, Wait,
    relay_endpoints,
};

use crate::RequestLimit;

/// Bounds each wait of a half-closed tunnel. Either side may reply only once it has read its input,
/// of which socket buffers hold megabytes.
const HALF_CLOSED_TIMEOUT: Duration = Duration::from_secs(900);

/// Asks the guest agent to frame the tunnel, if `request` is an upgrade. Only a host may call it.
pub fn offer_framing(request: &mut Request) {
    if request.headers().contains_key(header::UPGRADE) {
        request.headers_mut().insert(FRAMING_OFFERED_HEADER, HeaderValue::from_static("1"));
    }
}

/// The connection of a caller that has asked to switch protocols.
pub struct UpgradeRequest(OnUpgrade, Option<Arc<dyn UpgradeSocket>>);

impl UpgradeRequest {
    /// Returns `None` if `request` has no `Upgrade` header, or its connection cannot be upgraded.
    pub fn from_request(request: &Request) -> Option<Self> {
        request.headers().get(header::UPGRADE)?;
        request
            .extensions()
            .get()
            .cloned()
            .map(|upgrade| Self(upgrade, request.extensions().get().cloned()))
    }

    /// Returns a tunnel if the next hop's `response` accepts the upgrade.
    pub fn into_tunnel(self, response: &mut Response) -> Option<Tunnel> {
        if response.status() != StatusCode::SWITCHING_PROTOCOLS {
            return None;
        }
        let sockets = [self.1, response.extensions_mut().remove()];
        // The caller can receive `response` before the relay's task first runs.
        if let Err(error) = sockets.iter().flatten().try_for_each(|it| it.require_shutdown()) {
            tracing::warn!(%error, "cannot set SO_LINGER");
        }
        Some(Tunnel {
            caller: self.0,
            sockets,
            framing: match response.headers_mut().remove(FRAMING_ACCEPTED_HEADER) {
                Some(_) => Framing::Host,
                None => Framing::Plain,
            },
            next_hop: hyper::upgrade::on(response),
        })
    }
}

/// Two connections that switch protocols once the caller has received the response.
pub struct Tunnel {
    caller: OnUpgrade,
    next_hop: OnUpgrade,
    /// That of `next_hop`.
    framing: Framing,
    /// Those of `caller` and `next_hop`, if they are TCP connections.
    sockets: [Option<Arc<dyn UpgradeSocket>>; 2],
}

impl Tunnel {
    /// Copies bytes until both sides have closed their sending direction, until either connection is
    /// lost, or until `may_forward` refuses a chunk. It is called after each read and before the
    /// matching write.
    ///
    /// A half-closed tunnel also ends if one of `limits` needs its permit. A receiver whose direction
    /// has not ended gets a reset.
    pub async fn relay(
        self,
        runtime: Runtime,
        limits: Vec<RequestLimit>,
        may_forward: impl Fn() -> bool,
    ) {
        let (caller, next_hop) = match future::try_join(self.caller, self.next_hop).await {
            Ok(connections) => connections,
            Err(error) => return tracing::debug!(%error, "connection upgrade failed"),
        };
        let [caller_socket, next_hop_socket] = self.sockets;
        let endpoints = [(caller, caller_socket), (next_hop, next_hop_socket)]
            .map(|(stream, socket)| Endpoint { stream: TokioIo::new(stream), socket });
        let timer = ProxyTimer { runtime, limits };
        if let Err(error) = relay_endpoints(endpoints, self.framing, &timer, may_forward).await {
            tracing::debug!(%error, "tunnel failed");
        }
    }
}

struct ProxyTimer {
    runtime: Runtime,
    limits: Vec<RequestLimit>,
}

impl RelayTimer for ProxyTimer {
    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send {
        self.runtime.sleep(duration)
    }

    async fn wait_for_timeout(&self, _: Wait) {
        let reclaims =
            FuturesUnordered::from_iter(self.limits.iter().map(RequestLimit::wait_for_reclaim));
        let mut reclaims = reclaims.chain(futures::stream::pending());
        self.runtime.timeout(HALF_CLOSED_TIMEOUT, reclaims.next()).await.ok();
    }
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use axum::response::IntoResponse;

    use super::*;

    #[test]
    fn tunnel_that_is_dropped_before_its_relay_starts_resets_the_caller() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let caller = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let socket = Arc::new(listener.accept().unwrap().0);
        let upgrade = UpgradeRequest(hyper::upgrade::on(Request::default()), Some(socket));
        drop(upgrade.into_tunnel(&mut StatusCode::SWITCHING_PROTOCOLS.into_response()));
        assert_eq!(caller.peek(&mut [0]).unwrap_err().kind(), std::io::ErrorKind::ConnectionReset);
    }

    #[test]
    fn silent_caller_has_15_minutes_to_read_buffered_data() {
        let simulation = sandplane_runtime_sim::Simulation::new(0);
        let runtime = simulation.world().start_process("proxy").runtime();
        let timer = ProxyTimer { runtime: runtime.clone(), limits: Vec::new() };
        for (seconds, is_expired) in [(899, false), (901, true)] {
            let wait = timer.wait_for_timeout(Wait::Read(0));
            let result = simulation.block_on(runtime.timeout(Duration::from_secs(seconds), wait));
            assert_eq!(result.is_ok(), is_expired, "after {seconds} s");
        }
    }
}
