//! `sandplane e2b`.

use std::net::SocketAddr;

use sandplane_runtime_tokio::create_runtime;

use crate::arguments::ConnectionArguments;
use crate::node::NodeProcess;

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
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub(crate) async fn run_adapter(arguments: E2bArguments) -> anyhow::Result<()> {
    let config = arguments.connection.create_unprivileged_config()?;
    let process = NodeProcess::bind(arguments.listen)?;
    let port = process.get_address()?.port();
    let domain = arguments.domain.unwrap_or_else(|| format!("localhost:{port}"));
    let router = sandplane_e2b::create_router(create_runtime(), config, domain)?;
    process.serve_router(router, std::future::pending(), async {}).await
}
