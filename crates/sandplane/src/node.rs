//! What the coordinator, host and store processes have in common.

use std::net::SocketAddr;

use axum::Router;
use sandplane_runtime_tokio::{bind_listener, serve_with_client_runtime};
use tokio::net::TcpListener;
use tokio::signal::unix::{Signal, SignalKind, signal};

use crate::signals::StopSignals;

/// Reads files again. After an error the previous contents stay in effect.
type Reload = Box<dyn Fn() -> anyhow::Result<()>>;

/// A node process that has bound its address.
pub(crate) struct NodeProcess {
    listener: TcpListener,
    signals: StopSignals,
    hangup: Signal,
    reloads: Vec<Reload>,
}

impl NodeProcess {
    /// Binds `address`, and makes any panic abort the process: a node whose task has died would
    /// otherwise keep answering with a broken invariant.
    pub(crate) fn bind(address: SocketAddr) -> anyhow::Result<Self> {
        let print_panic = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |info| {
            print_panic(info);
            std::process::abort();
        }));
        Ok(Self {
            listener: bind_listener(address)?,
            signals: StopSignals::install()?,
            hangup: signal(SignalKind::hangup())?,
            reloads: Vec::new(),
        })
    }

    /// Calls `reload` on each SIGHUP.
    pub(crate) fn with_reload(mut self, reload: impl Fn() -> anyhow::Result<()> + 'static) -> Self {
        self.reloads.push(Box::new(reload));
        self
    }

    pub(crate) fn get_address(&self) -> std::io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    /// Serves `router` until `failure` completes, or until a signal arrives and `shut_down`
    /// completes. A second signal skips `shut_down`.
    pub(crate) async fn serve_router(
        self,
        router: Router,
        failure: impl Future<Output = anyhow::Error>,
        shut_down: impl Future<Output = ()>,
    ) -> anyhow::Result<()> {
        tracing::info!(address = %self.get_address()?, "listening");
        let Self { listener, mut signals, hangup, reloads } = self;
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
        tokio::select! {
            () = serve_with_client_runtime(listener, router, Some(clients.handle().clone()), stop) => {}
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
