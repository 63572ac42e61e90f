//! `sandplane e2b`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use axum::Router;
use parking_lot::Mutex;
use sandplane_lifecycle::RollbackPolicy;
use sandplane_protocol::Token;
use sandplane_protocol::proxy::preserve_missing_length;
use sandplane_runtime::Request;
use sandplane_runtime_tokio::Http2Options;
use tower::ServiceExt;

use super::session::parse_rollback_policy;
use crate::arguments::{ConnectionArguments, GATEWAY_KEY};
use crate::network_arguments::ServerArguments;
use crate::node::NodeProcess;
use crate::output::write_stdout;

#[derive(clap::Args)]
pub(crate) struct E2bArguments {
    /// Address to listen on
    #[arg(
        long,
        env = "SANDPLANE_LISTEN",
        value_name = "IP:PORT",
        default_value = "127.0.0.1:7400"
    )]
    listen: SocketAddr,
    /// Guest ports are served at PORT-SANDBOX.DOMAIN [default: localhost and the port of --listen]
    #[arg(long, env = "SANDPLANE_DOMAIN", value_name = "DOMAIN")]
    domain: Option<String>,
    /// The rollback policy of new sandboxes whose metadata names none. `automatic` lets a sandbox that has
    /// lost its VM continue from its last snapshot [default: manual]
    #[arg(long, env = "SANDPLANE_ROLLBACK_POLICY", value_name = "POLICY", value_parser = parse_rollback_policy())]
    rollback_policy: Option<RollbackPolicy>,
    /// File with a key of `tenant create-key --gateway`, with which every tenant's keys are served [default
    /// with --cluster: its operator token]
    #[arg(long, env = "SANDPLANE_GATEWAY_KEY_FILE", value_name = "FILE")]
    gateway_key_file: Option<PathBuf>,
    /// Print the value of E2B_API_KEY, in the form that every SDK accepts, and exit
    #[arg(long)]
    print_api_key: bool,
    #[command(flatten)]
    server: ServerArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

impl E2bArguments {
    fn read_gateway_key(&self) -> anyhow::Result<Option<Token>> {
        let key = GATEWAY_KEY.read_optional_tokens(self.gateway_key_file.as_deref())?.get_primary();
        if key.is_none() && self.connection.coordinators.is_empty() {
            return Ok(Some(self.connection.read_description()?.api_token));
        }
        Ok(key)
    }
}

pub(crate) async fn run_adapter(arguments: E2bArguments) -> anyhow::Result<()> {
    let config = arguments.connection.create_unprivileged_config()?;
    if arguments.print_api_key {
        let (prefix, token) = (sandplane_e2b::API_KEY_PREFIX, config.api_token.expose_secret());
        return write_stdout(format!("{prefix}{token}\n").as_bytes());
    }
    let transport = &arguments.connection.transport;
    transport.check_urls("--coordinators", &config.coordinator_urls)?;
    let process = NodeProcess::bind(arguments.listen, &arguments.server, transport)?
        .with_http2(Http2Options { may_stay_unread: sandplane_e2b::is_python_stream });
    let port = process.get_address()?.port();
    let domain = arguments.domain.clone().unwrap_or_else(|| format!("localhost:{port}"));
    let runtime = process.get_runtime();
    let state = sandplane_e2b::AdapterState::with_rollback_policy(arguments.rollback_policy);
    let create_router = move |config, gateway_key| {
        let state = state.clone().with_gateway_key(gateway_key);
        sandplane_e2b::create_router(runtime.clone(), config, domain.clone(), state)
    };
    // A reload replaces all but `state`. Requests in progress finish on the previous router.
    let current_router =
        Arc::new(Mutex::new(create_router(config, arguments.read_gateway_key()?)?));
    let reloaded_router = current_router.clone();
    let process = process.with_reload(move || {
        let router = create_router(
            arguments.connection.create_unprivileged_config()?,
            arguments.read_gateway_key()?,
        )?;
        *reloaded_router.lock() = router;
        Ok(())
    });
    let router = Router::new().fallback(async move |request: Request| {
        let router = current_router.lock().clone();
        router.oneshot(request).await.map(preserve_missing_length)
    });
    process.serve_router(router, std::future::pending(), async {}).await
}
