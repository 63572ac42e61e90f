//! Sending [`VerifyHost`] from any replica that can connect to the host.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use futures::stream::{FuturesUnordered, StreamExt};
use futures::{FutureExt, select_biased};
use http::HeaderMap;
use sandplane_protocol::node::VerifyHost;
use sandplane_protocol::rpc::{Message, Rpc, RpcClient, RpcError};
use sandplane_protocol::{ApiError, ErrorCode, Token, get_bearer_token};
use serde::{Deserialize, Serialize};

use crate::node::Node;

/// Covers a GET and a PUT of the host on a congested store.
const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(25);
/// Its sum with [`VERIFICATION_TIMEOUT`] is below the 30 s for which the client waits for an attempt.
const RELAY_DELAY: Duration = Duration::from_secs(3);

type VerificationReply = <VerifyHost as Rpc>::Reply;

/// Asks a replica to send the request to the URL that it knows for the recipient. The replica derives
/// the host's token from the caller's node token, because its own primary one can differ in a rotation.
#[derive(Serialize, Deserialize)]
pub(crate) struct RelayVerification(VerifyHost);

impl Rpc for RelayVerification {
    const PATH: &'static str = "/node/v5/host-verification";
    /// `Err` is a refusal at the host's URL. An error of this call itself says nothing about the host.
    type Reply = Result<VerificationReply, ApiError>;
}

/// Returns the first reply of the host at `url`. After an error or [`RELAY_DELAY`], whose cause may be
/// this replica's network, the other replicas send `request` too. All send the same token, so no error
/// contradicts a reply. If none gets one, it returns a refusal, or else this replica's error.
pub(crate) async fn verify_from_any_replica(
    node: &Node,
    url: &str,
    request: &VerifyHost,
) -> Result<VerificationReply, RpcError> {
    let config = &node.config.replica;
    let node_token = (config.node_tokens.get_primary())
        .ok_or_else(|| ErrorCode::Unavailable.with_message("no node token is configured"))?;
    let mut local_call = pin!(send_verification(node, &node_token, url, request).fuse());
    let mut local_error = match node.runtime.timeout(RELAY_DELAY, &mut local_call).await {
        Ok(Ok(reply)) => return Ok(reply),
        Ok(Err(error)) => error,
        Err(_) => RpcError::Timeout(VERIFICATION_TIMEOUT),
    };
    let client = RpcClient::new(node.runtime.clone(), node_token.clone());
    let relay = RelayVerification(request.clone());
    let mut relayed_calls: FuturesUnordered<_> = (config.peers.iter())
        .filter(|(id, _)| **id != config.id)
        .map(|(_, peer_url)| client.call(peer_url, &relay, VERIFICATION_TIMEOUT))
        .collect();
    let mut relayed_refusal = None;
    loop {
        select_biased! {
            result = local_call => match result {
                Ok(reply) => return Ok(reply),
                Err(error) => local_error = error,
            },
            result = relayed_calls.select_next_some() => match result {
                Ok(Ok(reply)) => return Ok(reply),
                Ok(Err(refusal)) => relayed_refusal = Some(RpcError::Remote(refusal)),
                Err(_) => {}
            },
            complete => break,
        }
    }
    Err(relayed_refusal.filter(|_| is_path_error(&local_error)).unwrap_or(local_error))
}

/// Returns `false` for a refusal at the host's URL.
fn is_path_error(error: &RpcError) -> bool {
    match error {
        RpcError::Transport(_) | RpcError::Timeout(_) => true,
        // This includes the answer of a gateway, which cannot be decoded.
        RpcError::Remote(error) => error.code == ErrorCode::Unavailable,
    }
}

pub(crate) async fn relay_verification(
    State(node): State<Arc<Node>>,
    headers: HeaderMap,
    Message(RelayVerification(request)): Message<RelayVerification>,
) -> Result<Message<<RelayVerification as Rpc>::Reply>, ApiError> {
    // The router has checked that this is one of the replica's node tokens.
    let node_token: Token = (get_bearer_token(&headers)?.parse())
        .map_err(|error| ErrorCode::Unauthenticated.with_message(error))?;
    let id = &request.recipient.host;
    // The local state can still have the URL of the host's previous registration.
    let url = node.read_linearizable(|state| Some(state.get_host(id)?.url().to_owned())).await?;
    let url = url.ok_or_else(|| {
        ErrorCode::Unavailable.with_message(format_args!("host {id} is not registered"))
    })?;
    match send_verification(&node, &node_token, &url, &request).await {
        Ok(reply) => Ok(Message(Ok(reply))),
        Err(ref error @ RpcError::Remote(ref refusal)) if !is_path_error(error) => {
            Ok(Message(Err(refusal.clone())))
        }
        Err(error) => Err(ErrorCode::Unavailable.with_message(error)),
    }
}

async fn send_verification(
    node: &Node,
    node_token: &Token,
    url: &str,
    request: &VerifyHost,
) -> Result<VerificationReply, RpcError> {
    let host_token = node_token.derive_host_token(&request.recipient.host);
    let client = RpcClient::new(node.runtime.clone(), host_token);
    client.call_and_close(url, request, VERIFICATION_TIMEOUT).await
}
