//! Naming a peer in each restore that is sent to a host (R32). The log has no peer and no token.

use std::sync::Arc;

use sandplane_lifecycle::{Assignment, AssignmentUpdate, ClusterState, Intent, PeerGrant};
use sandplane_protocol::migration::issue_migration_token;
use sandplane_protocol::peer::issue_read_token;

use crate::handle::ClusterHandle;

/// Sets the fields of `update` that its host's record lacks.
pub(super) fn add_cluster_fields(
    state: &ClusterState,
    update: AssignmentUpdate,
) -> AssignmentUpdate {
    AssignmentUpdate {
        rules_number: state.rules_version().to_number(),
        revoked_key_ids: state.list_revoked_key_ids(update.since_index, update.index),
        ..update
    }
}

impl ClusterHandle {
    /// Adds a grant to each restore of `update` whose snapshot another host may have, and to each
    /// migration's destination. Also calls [`add_cluster_fields`].
    pub(crate) fn add_peer_grants(
        &self,
        state: &ClusterState,
        update: AssignmentUpdate,
    ) -> AssignmentUpdate {
        let mut update = add_cluster_fields(state, update);
        for assignment in &mut update.assignments {
            if assignment.intent == Intent::Restore
                && let Some(grant) = self.create_peer_grant(state, assignment)
            {
                Arc::make_mut(assignment).peer = Some(grant);
            }
            if assignment.intent == Intent::Restore
                && let Some(grant) = self.create_migration_grant(state, assignment)
            {
                Arc::make_mut(assignment).migration_grant = Some(grant);
            }
        }
        update
    }

    fn create_migration_grant(
        &self,
        state: &ClusterState,
        assignment: &Assignment,
    ) -> Option<PeerGrant> {
        let vms = assignment.migration?;
        let source = state.get_host(state.get_session(&assignment.session)?.host()?)?;
        let host_token = self.derive_host_token(source.id())?;
        let token = issue_migration_token(&host_token, state.id()?, &assignment.session, vms);
        Some(PeerGrant { url: source.url().to_owned(), token })
    }

    fn create_peer_grant(
        &self,
        state: &ClusterState,
        assignment: &Assignment,
    ) -> Option<PeerGrant> {
        let peer = state.find_peer(&*state.get_session(&assignment.session)?, assignment.vm)?;
        let host_token = self.derive_host_token(peer.id())?;
        let token = issue_read_token(&host_token, state.id()?, assignment.saved.as_ref()?);
        Some(PeerGrant { url: peer.url().to_owned(), token })
    }
}
