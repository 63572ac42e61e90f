//! Completing the copies of tenants, keys and tags that have missed a cell (R41).
//!
//! A router has no operator token of its own, so the leader of each later cell compares its cell with the first.

use std::time::Duration;

use sandplane_client::{Client, ClientConfig};
use sandplane_lifecycle::ClusterState;
use sandplane_protocol::{TokenSet, api};
use sandplane_runtime::Runtime;
use sandplane_testpoint::is_bug_planted;

use crate::replication::{copy_tags, copy_tenants};

const COMPARISON_INTERVAL: Duration = Duration::from_secs(5);

/// Gives a coordinator's cell the tenants, keys and tags of the first cell, at intervals and for ever.
///
/// `read_leader_state` returns the coordinator's state while it is the leader. The first of `operator_tokens` must
/// open both cells.
pub async fn follow_first_cell(
    runtime: Runtime,
    operator_tokens: TokenSet,
    read_leader_state: impl Fn() -> Option<ClusterState>,
) {
    let mut previous_error = None;
    loop {
        runtime.sleep(COMPARISON_INTERVAL).await;
        let Some(members) = read_leader_state().and_then(|state| find_members(&state)) else {
            continue;
        };
        let result = copy_catalog(&runtime, &operator_tokens, members).await;
        let error = result.err().map(|error| error.to_string());
        if let Some(error) = error.as_ref().filter(|_| previous_error.is_none()) {
            tracing::warn!(error, "cannot copy the tenants, keys and tags of cell 1");
        }
        previous_error = error;
    }
}

/// Returns the first cell and that of `state`, if that is an open later one. `cell add` and `cell sync` copy to the others.
fn find_members(state: &ClusterState) -> Option<[api::CellMember; 2]> {
    state.get_catalog_source().filter(|_| !is_bug_planted("r41_cell_never_catches_up"))?;
    let index = usize::from(state.get_cell_number().filter(|_| state.is_open_cell())?.0) - 1;
    let members = api::Region::from(state.get_region().clone()).members;
    Some([members.first()?.clone(), members.get(index)?.clone()])
}

async fn copy_catalog(
    runtime: &Runtime,
    operator_tokens: &TokenSet,
    [first, own]: [api::CellMember; 2],
) -> Result<(), Box<dyn std::error::Error + Send + Sync>> {
    let token = operator_tokens.get_primary().ok_or("the replica has no operator token")?;
    let client = Client::new(runtime.clone(), ClientConfig::new(own.urls.clone(), token))?;
    let (source, target) = (client.with_member(&first)?, client.with_member(&own)?);
    let tenant_result = copy_tenants(&source, &target).await;
    Ok(tenant_result.and(copy_tags(&source, &target, |_| true).await)?)
}
