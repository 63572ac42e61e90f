//! `sandplane router`.

use std::net::SocketAddr;

use sandplane_protocol::TokenSet;
use sandplane_router::{DEFAULT_MAX_CELL_REQUESTS, RouterConfig, create_router};

use crate::arguments::ConnectionArguments;
use crate::network_arguments::ServerArguments;
use crate::node::NodeProcess;

#[derive(clap::Args)]
#[command(
    after_help = "--coordinators names replicas of any cells, from which the router learns the others. It needs only a client token."
)]
pub(crate) struct RouterArguments {
    /// Address to listen on
    #[arg(
        long,
        env = "SANDPLANE_LISTEN",
        value_name = "IP:PORT",
        default_value = "127.0.0.1:7399"
    )]
    listen: SocketAddr,
    /// Limit on the open requests to each cell; further ones get 429
    #[arg(long, env = "SANDPLANE_MAX_CELL_REQUESTS", value_name = "N", default_value_t = DEFAULT_MAX_CELL_REQUESTS,
        value_parser = clap::builder::RangedU64ValueParser::<usize>::new().range(1..))]
    max_cell_requests: usize,
    #[command(flatten)]
    server: ServerArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub(crate) async fn run_router(arguments: RouterArguments) -> anyhow::Result<()> {
    let RouterArguments { listen, max_cell_requests, server, connection } = arguments;
    let client = connection.create_unprivileged_config()?;
    connection.transport.check_urls("--coordinators", &client.coordinator_urls)?;
    let process = NodeProcess::bind(listen, &server, &connection.transport)?;
    let probe_tokens = TokenSet::from(client.api_token);
    let config = RouterConfig {
        coordinator_urls: client.coordinator_urls,
        probe_tokens: probe_tokens.clone(),
        max_cell_requests,
    };
    let router = create_router(process.get_runtime(), config)?;
    let process = process.with_reload(move || {
        probe_tokens.replace(&connection.create_unprivileged_config()?.api_token.into());
        Ok(())
    });
    process.serve_router(router, std::future::pending(), async {}).await
}
