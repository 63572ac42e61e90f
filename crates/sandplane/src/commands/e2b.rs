//! `sandplane e2b`.

use std::net::SocketAddr;

use crate::arguments::ConnectionArguments;
use crate::network_arguments::ServerArguments;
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
    server: ServerArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub(crate) async fn run_adapter(arguments: E2bArguments) -> anyhow::Result<()> {
    let config = arguments.connection.create_unprivileged_config()?;
    let transport = &arguments.connection.transport;
    transport.check_urls("--coordinators", &config.coordinator_urls)?;
    let process = NodeProcess::bind(arguments.listen, &arguments.server, transport)?;
    let port = process.get_address()?.port();
    let domain = arguments.domain.unwrap_or_else(|| format!("localhost:{port}"));
    let router = sandplane_e2b::create_router(process.get_runtime(), config, domain)?;
    process.serve_router(router, std::future::pending(), async {}).await
}
