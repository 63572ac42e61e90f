//! What the coordinator, host and store processes have in common.

use std::net::SocketAddr;
use std::sync::Arc;

use axum::Router;
use sandplane_runtime::Runtime;
use sandplane_runtime_tokio::{
    Http2Options, S3Store, ServerOptions, bind_socket, create_runtime_with_transport,
    serve_with_options, start_listening,
};
use tokio::net::TcpSocket;
use tokio::signal::unix::{Signal, SignalKind, signal};

use crate::network_arguments::{ServerArguments, TransportArguments};
use crate::signals::StopSignals;

/// Reads files again. After an error the previous contents stay in effect.
type Reload = Box<dyn Fn() -> anyhow::Result<()>>;

/// A node process that has bound its address. It refuses connections until it serves its router, so
/// that no request waits while the node loads its disk.
pub(crate) struct NodeProcess {
    socket: TcpSocket,
    options: ServerOptions,
    runtime: Runtime,
    signals: StopSignals,
    hangup: Signal,
    reloads: Vec<Reload>,
}

impl NodeProcess {
    /// Binds `address`, and makes any panic abort the process: a node whose task has died would
    /// otherwise keep answering with a broken invariant.
    pub(crate) fn bind(
        address: SocketAddr,
        server: &ServerArguments,
        transport: &TransportArguments,
    ) -> anyhow::Result<Self> {
        let options = server.read_options(address, transport)?;
        let transport = Arc::new(transport.create_transport()?);
        let runtime = create_runtime_with_transport(transport.clone());
        let mut reloads: Vec<Reload> = vec![Box::new(move || Ok(transport.reload_roots()?))];
        if let Some(certificate) = options.certificate.clone() {
            reloads.push(Box::new(move || Ok(certificate.reload()?)));
        }
        let print_panic = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |info| {
            print_panic(info);
            std::process::abort();
        }));
        Ok(Self {
            socket: bind_socket(address)?,
            signals: StopSignals::install()?,
            hangup: signal(SignalKind::hangup())?,
            reloads,
            options,
            runtime,
        })
    }

    /// Lets TLS clients choose HTTP/2.
    pub(crate) fn with_http2(mut self, options: Http2Options) -> Self {
        self.options.http2 = Some(options);
        self
    }

    /// Calls `reload` on each SIGHUP.
    pub(crate) fn with_reload(mut self, reload: impl Fn() -> anyhow::Result<()> + 'static) -> Self {
        self.reloads.push(Box::new(reload));
        self
    }

    /// Reads the CA certificates of `store` again on each SIGHUP.
    pub(crate) fn with_store_reload(self, store: Arc<S3Store>) -> Self {
        self.with_reload(move || Ok(store.reload_roots()?))
    }

    pub(crate) fn get_address(&self) -> std::io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// Returns the base URL of the bound address.
    pub(crate) fn get_url(&self) -> std::io::Result<String> {
        let scheme = if self.options.certificate.is_some() { "https" } else { "http" };
        Ok(format!("{scheme}://{}", self.get_address()?))
    }

    /// Returns a runtime that connects with the node's CA certificates and plaintext setting.
    pub(crate) fn get_runtime(&self) -> Runtime {
        self.runtime.clone()
    }

    /// Serves `router` until `failure` completes, or until a signal arrives and `shut_down`
    /// completes. A second signal skips `shut_down`.
    pub(crate) async fn serve_router(
        self,
        router: Router,
        failure: impl Future<Output = anyhow::Error>,
        shut_down: impl Future<Output = ()>,
    ) -> anyhow::Result<()> {
        let Self { socket, mut signals, hangup, reloads, mut options, .. } = self;
        let listener = start_listening(socket)?;
        tracing::info!(address = %listener.local_addr()?, "listening");
        let mut error = None;
        let stop = async {
            error = signals.run_until_signal(failure).await;
            if error.is_none() {
                tracing::info!("shutting down");
                signals.run_until_signal(shut_down).await;
            }
        };
        let clients = tokio::runtime::Builder::new_multi_thread()
            .thread_name("client")
            .enable_all()
            .build()?;
        options.client_runtime = Some(clients.handle().clone());
        tokio::select! {
            () = serve_with_options(listener, router, options, stop) => {}
            () = reload_on_hangup(hangup, reloads) => {}
        }
        clients.shutdown_background();
        error.map_or(Ok(()), Err)
    }
}

/// Never completes.
async fn reload_on_hangup(mut hangup: Signal, reloads: Vec<Reload>) {
    while hangup.recv().await.is_some() {
        let errors: Vec<_> = reloads.iter().filter_map(|reload| reload().err()).collect();
        for error in &errors {
            tracing::error!(
                error = format!("{error:#}"),
                "reload failed; the previous values stay"
            );
        }
        if errors.is_empty() {
            tracing::info!("credentials reloaded");
        }
    }
    std::future::pending().await
}
