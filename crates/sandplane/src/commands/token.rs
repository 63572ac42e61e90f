//! `sandplane token`.

use std::path::PathBuf;

use clap::{Args, Subcommand};
use sandplane_lifecycle::HostId;
use sandplane_local_cluster::generate_secret;

use crate::arguments::NODE_TOKEN;
use crate::output::print_line;

#[derive(Args)]
pub(crate) struct TokenArguments {
    #[command(subcommand)]
    command: TokenCommand,
}

#[derive(Subcommand)]
enum TokenCommand {
    /// Print a random token for the operator, client, metrics or node role
    Generate,
    /// Print a host's token file: one host token for each node token
    Host {
        /// The host's --id
        host: HostId,
        /// File with the coordinators' node tokens; or set SANDPLANE_NODE_TOKEN
        #[arg(long, env = "SANDPLANE_NODE_TOKEN_FILE", value_name = "FILE")]
        node_token_file: Option<PathBuf>,
    },
}

pub(crate) fn run_token_command(arguments: TokenArguments) -> anyhow::Result<()> {
    match arguments.command {
        TokenCommand::Generate => print_line(generate_secret()?),
        TokenCommand::Host { host, node_token_file } => {
            let tokens = NODE_TOKEN.read_tokens(node_token_file.as_deref())?;
            let host_tokens = tokens.derive_host_tokens(&host).to_vec();
            host_tokens.iter().try_for_each(|token| print_line(token.expose_secret()))
        }
    }
}
