//! Learning from a guest's response that its host has applied an epoch (rule R25). The host's own
//! acknowledgement can be lost in a partition that spares guest requests.

use std::convert::Infallible;
use std::time::Duration;

use http::header::AUTHORIZATION;
use sandplane_lifecycle::{Epoch, SessionId};
use sandplane_protocol::guest::GUEST_AGENT_HEADER;
use sandplane_runtime::Body;
use sandplane_testpoint::record_coverage;

use super::conversions::create_binding;
use crate::hosts::bindings::BindingWatch;
use crate::node::Node;
use crate::peers::QUERY_TIMEOUT;

/// Also the delay of the first probe, which is far above that of an acknowledgement.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// Tells `watch` each epoch under which the guest of session `id` answers.
pub(super) async fn probe_bindings(
    node: &Node,
    id: &SessionId,
    watch: &BindingWatch<'_>,
) -> Infallible {
    loop {
        node.runtime.sleep(PROBE_INTERVAL).await;
        if let Some(epoch) = probe_binding(node, id).await {
            record_coverage("applied_epoch_probed");
            watch.record_applied_epoch(epoch);
        }
    }
}

async fn probe_binding(node: &Node, id: &SessionId) -> Option<Epoch> {
    let (binding, epoch) = node.read(|state| {
        let session = state.get_session(id)?;
        Some((create_binding(node, state, &session, [None; 2])?, session.epoch()))
    })?;
    let _permit = node.admission.guest_requests.limit.admit_request().ok()?;
    let request = http::Request::get(format!("{}/status", binding.url))
        .header(AUTHORIZATION, binding.token.to_header_value())
        .body(Body::empty());
    let response =
        node.runtime.timeout(QUERY_TIMEOUT, node.runtime.send(request.ok()?)).await.ok()?.ok()?;
    // A Linux guest has no such route, but its refusal has passed the host's check of the epoch too.
    (response.status().is_success() || response.headers().contains_key(GUEST_AGENT_HEADER))
        .then_some(epoch)
}
