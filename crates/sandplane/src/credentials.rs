//! The token files of coordinators and hosts, which are read at the start and on each SIGHUP.

use std::path::PathBuf;

use anyhow::ensure;
use clap::Args;
use sandplane_coordinator::ApiTokens;
use sandplane_lifecycle::HostId;
use sandplane_protocol::TokenSet;

use crate::arguments::{CLIENT_TOKEN, HOST_TOKEN, METRICS_TOKEN, NODE_TOKEN, OPERATOR_TOKEN};

#[derive(Args)]
#[command(next_help_heading = "Tokens (one for each line of a file; SIGHUP reloads the files)")]
pub(crate) struct CoordinatorTokenArguments {
    /// File with the tokens that open every API route; or set SANDPLANE_OPERATOR_TOKEN
    #[arg(long, env = "SANDPLANE_OPERATOR_TOKEN_FILE", value_name = "FILE")]
    operator_token_file: Option<PathBuf>,
    /// File with the tokens that open only sessions; or set SANDPLANE_CLIENT_TOKEN
    #[arg(long, env = "SANDPLANE_CLIENT_TOKEN_FILE", value_name = "FILE")]
    client_token_file: Option<PathBuf>,
    /// File with the tokens that open only /metrics; or set SANDPLANE_METRICS_TOKEN
    #[arg(long, env = "SANDPLANE_METRICS_TOKEN_FILE", value_name = "FILE")]
    metrics_token_file: Option<PathBuf>,
    /// File with the tokens that the replicas share and from which host tokens are derived; or set
    /// SANDPLANE_NODE_TOKEN
    #[arg(long, env = "SANDPLANE_NODE_TOKEN_FILE", value_name = "FILE")]
    node_token_file: Option<PathBuf>,
}

impl CoordinatorTokenArguments {
    /// Returns the API tokens and the node tokens.
    pub(crate) fn read_tokens(&self) -> anyhow::Result<(ApiTokens, TokenSet)> {
        let node_tokens = NODE_TOKEN.read_tokens(self.node_token_file.as_deref())?;
        let api_tokens = ApiTokens {
            operator: OPERATOR_TOKEN.read_tokens(self.operator_token_file.as_deref())?,
            client: CLIENT_TOKEN.read_optional_tokens(self.client_token_file.as_deref())?,
            metrics: METRICS_TOKEN.read_optional_tokens(self.metrics_token_file.as_deref())?,
        };
        api_tokens.check_distinct(&node_tokens)?;
        Ok((api_tokens, node_tokens))
    }
}

#[derive(Args)]
#[command(next_help_heading = "Tokens (one for each line of a file; SIGHUP reloads the files)")]
pub(crate) struct HostTokenArguments {
    /// File with the output of `sandplane token host`; or set SANDPLANE_HOST_TOKEN
    #[arg(long, env = "SANDPLANE_HOST_TOKEN_FILE", value_name = "FILE")]
    host_token_file: Option<PathBuf>,
    /// File with the tokens that open only /metrics; or set SANDPLANE_METRICS_TOKEN
    #[arg(long, env = "SANDPLANE_METRICS_TOKEN_FILE", value_name = "FILE")]
    metrics_token_file: Option<PathBuf>,
}

impl HostTokenArguments {
    /// Returns the tokens of `host` and the metrics tokens.
    pub(crate) fn read_tokens(&self, host: &HostId) -> anyhow::Result<(TokenSet, TokenSet)> {
        let host_tokens = HOST_TOKEN.read_tokens(self.host_token_file.as_deref())?;
        ensure!(
            host_tokens.to_vec().iter().all(|token| token.parse_host_id().as_ref() == Some(host)),
            "--host-token-file holds a token that is not a token of host {host}; issue one with \
             `sandplane token host {host}`"
        );
        let metrics_tokens =
            METRICS_TOKEN.read_optional_tokens(self.metrics_token_file.as_deref())?;
        ensure!(
            !metrics_tokens.intersects(&host_tokens),
            "the host tokens and the metrics tokens must differ"
        );
        Ok((host_tokens, metrics_tokens))
    }
}
