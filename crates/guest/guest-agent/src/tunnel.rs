//! The agent's relay between a caller and a server that have switched protocols.

use std::io::{self, Cursor};
use std::net::TcpStream;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use axum::response::Response;
use http::{HeaderValue, StatusCode, header};
use hyper::upgrade::OnUpgrade;
use hyper_util::rt::TokioIo;
use sandplane_tunnel::{
    Endpoint, FRAMING_ACCEPTED_HEADER, FRAMING_OFFERED_HEADER, Framing, RelayTimer, UpgradeSocket,
    Wait, relay_endpoints,
};
use tokio::io::{AsyncReadExt, join};
use tokio_util::either::Either;

use crate::connection::AgentStream;

/// How long a server may take to read its input after the caller has left.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(900);

/// An upgrade request that its server has not answered yet.
pub(crate) struct PendingTunnel {
    caller: OnUpgrade,
    server_socket: Arc<dyn UpgradeSocket>,
    framing: Framing,
}

impl PendingTunnel {
    /// Returns `None` if `request` is no upgrade. Removes the host's offer of frames.
    pub(crate) fn from_request<B>(
        request: &mut http::Request<B>,
        server: impl AsFd,
    ) -> io::Result<Option<Self>> {
        if !request.headers().contains_key(header::UPGRADE) {
            return Ok(None);
        }
        let offer = request.headers_mut().remove(FRAMING_OFFERED_HEADER);
        let server_socket = duplicate_socket(server)?;
        // This also resets the server's connection if the request is dropped or the agent is killed.
        server_socket.require_shutdown()?;
        Ok(Some(Self {
            caller: hyper::upgrade::on(request),
            server_socket,
            framing: if offer.is_some() { Framing::Agent } else { Framing::Plain },
        }))
    }

    pub(crate) fn start_if_accepted(self, response: &mut Response) -> io::Result<()> {
        response.headers_mut().remove(FRAMING_ACCEPTED_HEADER);
        if response.status() != StatusCode::SWITCHING_PROTOCOLS {
            return Ok(());
        }
        if self.framing == Framing::Agent {
            response.headers_mut().insert(FRAMING_ACCEPTED_HEADER, HeaderValue::from_static("1"));
        }
        tokio::spawn(self.relay(hyper::upgrade::on(response)));
        Ok(())
    }

    async fn relay(self, server: OnUpgrade) -> io::Result<()> {
        let (caller, server) = futures::try_join!(self.caller, server).map_err(io::Error::other)?;
        let parts = caller.downcast::<TokioIo<AgentStream>>();
        let parts = parts.map_err(|_| io::Error::other("the caller is not of an AgentListener"))?;
        let (reader, writer) = parts.io.into_inner().into_inner();
        let caller = Endpoint {
            socket: Some(duplicate_socket(writer.as_ref())?),
            stream: Either::Left(join(Cursor::new(parts.read_buf).chain(reader), writer)),
        };
        let stream = Either::Right(TokioIo::new(server));
        let server = Endpoint { stream, socket: Some(self.server_socket) };
        relay_endpoints([server, caller], self.framing, &AgentTimer, || true).await
    }
}

fn duplicate_socket(socket: impl AsFd) -> io::Result<Arc<dyn UpgradeSocket>> {
    Ok(Arc::new(TcpStream::from(socket.as_fd().try_clone_to_owned()?)))
}

/// The host's timeouts apply for as long as it keeps the tunnel open.
struct AgentTimer;

impl RelayTimer for AgentTimer {
    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send {
        tokio::time::sleep(duration)
    }

    async fn wait_for_timeout(&self, wait: Wait) {
        match wait {
            Wait::Close => tokio::time::sleep(CLOSE_TIMEOUT).await,
            Wait::Read(_) | Wait::Write => std::future::pending().await,
        }
    }
}
