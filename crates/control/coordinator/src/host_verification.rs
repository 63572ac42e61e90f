//! Sending [`VerifyHost`] from any replica that can connect to the host.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use futures::stream::{FuturesUnordered, StreamExt};
use futures::{FutureExt, select_biased};
use sandplane_protocol::node::VerifyHost;
use sandplane_protocol::rpc::{Message, Rpc, RpcError};
use sandplane_protocol::{ApiError, ErrorCode};
use serde::{Deserialize, Serialize};

use crate::node::Node;

/// Covers a GET and a PUT of the host on a congested store.
const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(25);
/// Its sum with [`VERIFICATION_TIMEOUT`] is below the 30 s for which the client waits for an attempt.
const RELAY_DELAY: Duration = Duration::from_secs(3);
/// How long a relayed success waits for another replica to report a refusal, which needs no store request.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(1);

type VerificationReply = <VerifyHost as Rpc>::Reply;

/// Asks a replica to send the request to the URL that it knows for the recipient.
#[derive(Serialize, Deserialize)]
pub(crate) struct RelayVerification(VerifyHost);

impl Rpc for RelayVerification {
    const PATH: &'static str = "/node/v4/host-verification";
    type Reply = VerificationReply;
}

/// Returns the reply of the host at `url`. After an error or [`RELAY_DELAY`], whose cause may be this
/// replica's network, the other replicas send `request` too. If none gets a reply, it returns this
/// replica's error.
pub(crate) async fn verify_from_any_replica(
    node: &Node,
    url: &str,
    request: &VerifyHost,
) -> Result<VerificationReply, RpcError> {
    let mut local_call = pin!(send_verification(node, url, request).fuse());
    let mut local_error = match node.runtime.timeout(RELAY_DELAY, &mut local_call).await {
        Ok(Err(error)) if is_path_error(&error) => error,
        Ok(result) => return result,
        Err(_) => RpcError::Timeout(VERIFICATION_TIMEOUT),
    };
    let (config, client) = (&node.config.replica, node.create_replica_client());
    let relay = RelayVerification(request.clone());
    let mut relayed_calls: FuturesUnordered<_> = (config.peers.iter())
        .filter(|(id, _)| **id != config.id)
        .map(|(_, peer_url)| client.call(peer_url, &relay, VERIFICATION_TIMEOUT))
        .collect();
    loop {
        select_biased! {
            result = local_call => match result {
                Err(error) if is_path_error(&error) => local_error = error,
                result => return result,
            },
            result = relayed_calls.select_next_some() => match result {
                Ok(reply) => {
                    let find_refusal = async {
                        while let Some(result) = relayed_calls.next().await {
                            if let Err(error) = result && !is_path_error(&error) {
                                return Some(error);
                            }
                        }
                        None
                    };
                    let refusal = node.runtime.timeout(REFUSAL_TIMEOUT, find_refusal).await;
                    return refusal.ok().flatten().map_or(Ok(reply), Err);
                }
                Err(error) if is_path_error(&error) => {}
                refusal => return refusal,
            },
            complete => return Err(local_error),
        }
    }
}

/// Returns `false` for a refusal of the host. Another replica may get a reply with an outdated token.
fn is_path_error(error: &RpcError) -> bool {
    match error {
        RpcError::Transport(_) | RpcError::Timeout(_) => true,
        // This includes the answer of a gateway, which cannot be decoded.
        RpcError::Remote(error) => error.code == ErrorCode::Unavailable,
    }
}

pub(crate) async fn relay_verification(
    State(node): State<Arc<Node>>,
    Message(RelayVerification(request)): Message<RelayVerification>,
) -> Result<Message<VerificationReply>, ApiError> {
    let id = &request.recipient.host;
    // The local state can still have the URL of the host's previous registration.
    let url = node.read_linearizable(|state| Some(state.get_host(id)?.url().to_owned())).await?;
    let url = url.ok_or_else(|| {
        ErrorCode::Unavailable.with_message(format_args!("host {id} is not registered"))
    })?;
    let result = send_verification(&node, &url, &request).await;
    result.map(Message).map_err(|error| match error {
        RpcError::Remote(error) => error,
        error => ErrorCode::Unavailable.with_message(error),
    })
}

async fn send_verification(
    node: &Node,
    url: &str,
    request: &VerifyHost,
) -> Result<VerificationReply, RpcError> {
    let client = node.create_host_client(&request.recipient.host);
    client.call_and_close(url, request, VERIFICATION_TIMEOUT).await
}
