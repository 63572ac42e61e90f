//! Naming a peer in each restore that is sent to a host (R32). The log has no peer and no token.

use std::sync::Arc;

use sandplane_lifecycle::{Assignment, AssignmentUpdate, ClusterState, Intent, PeerGrant};
use sandplane_protocol::peer::issue_read_token;

use crate::handle::ClusterHandle;

impl ClusterHandle {
    /// Adds a grant to each restore of `update` whose snapshot another host may have.
    pub(crate) fn add_peer_grants(
        &self,
        state: &ClusterState,
        mut update: AssignmentUpdate,
    ) -> AssignmentUpdate {
        for assignment in &mut update.assignments {
            if assignment.intent == Intent::Restore
                && let Some(grant) = self.create_peer_grant(state, assignment)
            {
                Arc::make_mut(assignment).peer = Some(grant);
            }
        }
        update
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
