//! Checks that no record refers to another tenant's data, or takes its tenant above a quota (R41).
//!
//! They count the records, and do not trust the state's index.

use sandplane_lifecycle::{
    ClusterState, DeadReason, ScopedName, Session, SessionId, SessionState, SnapshotOrigin,
};

use super::{Finding, require};

fn is_live(session: &Session) -> bool {
    session.dead_reason() != Some(DeadReason::Deleted)
}

fn is_running(session: &Session) -> bool {
    !matches!(session.state(), SessionState::Idle | SessionState::Dead)
}

/// Examines session `id`, which a command has changed.
pub(super) fn check_tenant(
    previous_state: &ClusterState,
    state: &ClusterState,
    id: &SessionId,
) -> Result<(), Finding> {
    let (Some(session), tenant) = (state.get_session(id), id.get_tenant()) else { return Ok(()) };
    let template = session.spec().template.as_ref().map(|build| &build.snapshot);
    for snapshot in session.saved().map(|saved| &saved.snapshot).into_iter().chain(template) {
        let is_allowed = match &snapshot.origin {
            SnapshotOrigin::Session { session, .. } => session.get_tenant() == tenant,
            SnapshotOrigin::Template { name, .. } => {
                name.get_tenant().is_default() || name.get_tenant() == tenant
            }
        };
        require!(is_allowed, Isolation, "foreign_data_shared", "it uses {:?}", snapshot.origin);
    }
    if tenant.is_default() {
        return Ok(());
    }
    let sessions = state.list_sessions(None, None, None);
    let sessions = Vec::from_iter(sessions.filter(|other| other.id().get_tenant() == tenant));
    let count_sessions = |predicate: fn(&Session) -> bool| {
        sessions.iter().filter(|session| predicate(session)).count() as u64
    };
    let (live_count, running_count) = (count_sessions(is_live), count_sessions(is_running));
    let usage = state.get_usage(&tenant);
    require!(
        (usage.sessions, usage.running_sessions) == (live_count, running_count),
        Isolation,
        "usage_miscounted",
        "tenant {tenant} has {live_count} sessions and {running_count} run, but its usage is {usage:?}"
    );
    // A recovery or a returning host brings back what was admitted earlier.
    let quotas = state.require_tenant(&tenant).unwrap_or_default().quotas;
    let previous = previous_state.get_session(id);
    let is_admitted = session.state() == SessionState::Resuming
        && previous.as_deref().is_none_or(|previous| !is_running(previous));
    let is_within_quotas = quotas.running_sessions.is_none_or(|quota| running_count <= quota)
        && (previous.is_some() || quotas.sessions.is_none_or(|quota| live_count <= quota));
    require!(
        !is_admitted || is_within_quotas,
        Isolation,
        "quota_exceeded",
        "tenant {tenant} has {usage:?}, above {quotas:?}"
    );
    Ok(())
}
