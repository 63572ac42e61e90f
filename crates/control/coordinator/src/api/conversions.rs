//! Converting the replicated state and its refusals to API types.

use sandplane_lifecycle::{
    ClusterState, Host, LeaseState, Refusal, Session, SessionId, SessionState,
};
use sandplane_protocol::node::GUEST_PATH_PREFIX;
use sandplane_protocol::{ApiError, BindingClaims, ErrorCode, api, issue_binding_token};

use super::scope::to_visible_name;
use crate::node::Node;

pub(crate) fn to_api_error(refusal: Refusal) -> ApiError {
    let code = match refusal {
        Refusal::UnknownSession(_)
        | Refusal::UnknownHost(_)
        | Refusal::UnknownTemplate(_)
        | Refusal::UnknownTag(..)
        | Refusal::UnknownTenant(_)
        | Refusal::UnknownKey(..)
        | Refusal::UnknownBuild(..)
        | Refusal::UnknownSnapshot(_) => ErrorCode::NotFound,
        Refusal::SessionExists(_)
        | Refusal::KeyExists(_)
        | Refusal::TemplateExists(_)
        | Refusal::SnapshotExists(_) => ErrorCode::AlreadyExists,
        Refusal::InvalidSize(_) | Refusal::OutOfRange(_) => ErrorCode::InvalidRequest,
        Refusal::StaleEpoch { .. }
        | Refusal::StaleGeneration { .. }
        | Refusal::StaleIncarnation { .. }
        | Refusal::StaleTenant(..)
        | Refusal::LaterEviction(_)
        | Refusal::StaleObservation => ErrorCode::StaleEpoch,
        Refusal::RollbackRequired(_) => ErrorCode::RollbackRequired,
        Refusal::NothingSaved
        | Refusal::InvalidState(_)
        | Refusal::NotMigratable(_)
        | Refusal::TenantInUse(_)
        | Refusal::TenantDeleted(_)
        | Refusal::CellConflict(_)
        | Refusal::EpochAlarm
        | Refusal::LogLost
        | Refusal::UploadAbandoned(_)
        | Refusal::SnapshotDeleted(_)
        | Refusal::UnsupportedRules(..)
        | Refusal::HostNotLost(_)
        | Refusal::HostAlive(_) => ErrorCode::InvalidState,
        Refusal::QuotaExceeded(_) => ErrorCode::QuotaExceeded,
        Refusal::Misdirected(..) => ErrorCode::Misdirected,
        Refusal::Dead(_) => ErrorCode::SessionDead,
        Refusal::NoCapacity | Refusal::NoCompatibleHost(_) => ErrorCode::NoCapacity,
        Refusal::AwaitingDrain
        | Refusal::AwaitingVm(_)
        | Refusal::AwaitingFormerLeases
        | Refusal::AwaitingRegion
        | Refusal::TenantClosed(_)
        | Refusal::SnapshotNameFenced
        | Refusal::AwaitingVerification
        | Refusal::Recovering => ErrorCode::Unavailable,
    };
    code.with_message(refusal)
}

/// Returns the error for a dead session, with the damaged object or the cause of the VM's exit.
pub(super) fn describe_death(state: &ClusterState, session: &Session) -> Option<ApiError> {
    let refusal = Refusal::Dead(state.get_dead_reason(session)?);
    Some(match session.damage().or(session.exit_reason()) {
        Some(cause) => ErrorCode::SessionDead.with_message(format_args!("{refusal} ({cause})")),
        None => to_api_error(refusal),
    })
}

pub(super) fn read_session(
    node: &Node,
    state: &ClusterState,
    id: &SessionId,
) -> Result<api::Session, ApiError> {
    describe_session(node, state, &*state.require_session(id).map_err(to_api_error)?)
}

/// Returns whether the state `idle` would claim a snapshot that is not archived (R29). That needs the
/// loss of a VM just after its snapshot was recorded.
pub(super) fn is_idle_before_archive(session: &Session) -> bool {
    session.is_save_unarchived()
        && session.state() == SessionState::Idle
        && (session.get_archived_snapshot().is_none() || !session.is_rollback_required())
}

/// Returns the session as clients see it, unless [`is_idle_before_archive`].
pub(super) fn describe_session(
    node: &Node,
    state: &ClusterState,
    session: &Session,
) -> Result<api::Session, ApiError> {
    if is_idle_before_archive(session) {
        return Err(ErrorCode::Unavailable.with_message(format_args!(
            "the object store has not archived the record of the last snapshot of session {} yet",
            session.id()
        )));
    }
    Ok(to_api_session(node, state, session))
}

fn to_api_session(node: &Node, state: &ClusterState, session: &Session) -> api::Session {
    let spec = session.spec();
    api::Session {
        id: to_visible_name(session.id()),
        state: session.state(),
        epoch: session.epoch(),
        binding: create_binding(node, state, session, super::scope::get_key_ids()),
        saved_snapshot: session.get_archived_snapshot().map(|saved| api::SavedSnapshot {
            id: saved.id.to_string(),
            saved_at: jiff::Timestamp::from_millisecond(saved.unix_millis).unwrap_or_default(),
            integrity: saved.integrity,
            damage: session.damage().map(str::to_owned),
        }),
        rollback_required: session.is_rollback_required(),
        rollback_count: session.rollback_count(),
        rolled_back_to: session
            .get_rollback_target_time()
            .and_then(|time| jiff::Timestamp::from_millisecond(time).ok()),
        rollback_policy: session.rollback_policy(),
        rollback_policy_generation: session.rollback_policy_generation(),
        resume_rolls_back: state.does_resume_roll_back(session),
        is_host_silent: state.is_host_silent(session),
        reboot_count: session.reboot_count(),
        dead_reason: state.get_dead_reason(session),
        exit_reason: session.exit_reason().map(str::to_owned),
        host: session.host().cloned(),
        host_url: session
            .host()
            .filter(|_| session.state() == SessionState::Evicting)
            .and_then(|id| Some(state.get_host(id)?.url().to_string())),
        template: spec.template.as_ref().map(|build| to_visible_name(build.get_upload().0)),
        platform: spec.get_platform().cloned(),
        parent: session.get_source().map(|source| to_visible_name(&source.parent)),
        snapshot: session
            .get_source()
            .and_then(|source| source.snapshot.as_ref().map(to_visible_name)),
        memory_bytes: spec.size.memory_bytes,
        disk_bytes: spec.size.disk_bytes,
        idle_timeout_seconds: session.idle_timeout().map(|timeout| timeout.as_secs()),
        idle_timeout_generation: session.idle_timeout_generation(),
        idle_timeout_version: session.idle_timeout_version(),
        max_unsaved_age_seconds: session.max_unsaved_age().map(|age| age.as_secs()),
        max_unsaved_age_generation: session.max_unsaved_age_generation(),
        expiry: session.expiry_policy().into(),
        expiry_generation: session.expiry_generation(),
        expires_at: session
            .get_expiry_time()
            .and_then(|time| jiff::Timestamp::from_millisecond(time).ok()),
        is_timeout_running: session.has_running_timeout(),
        network: session.network().get_policy().clone(),
        network_generation: session.network().generation,
        priority: session.get_priority(),
        metadata: spec.metadata.to_map(),
    }
}

pub(super) fn create_binding(
    node: &Node,
    state: &ClusterState,
    session: &Session,
    api_key_ids: [Option<u64>; 2],
) -> Option<api::Binding> {
    let api_key_ids = if state.has_version6_rules() { api_key_ids } else { [None; 2] };
    let host =
        state.get_host(session.host().filter(|_| session.state() == SessionState::Active)?)?;
    Some(api::Binding {
        host: host.id().clone(),
        url: format!("{}{GUEST_PATH_PREFIX}/{}", host.url(), session.id()),
        token: issue_binding_token(
            &node.derive_host_token(host.id())?,
            state.id()?,
            session.id(),
            BindingClaims { epoch: session.epoch(), api_key_ids },
        ),
    })
}

pub(crate) fn to_api_host(host: &Host) -> api::Host {
    api::Host {
        id: host.id().clone(),
        incarnation: host.incarnation(),
        earlier_incarnations: host
            .leases()
            .filter(|(incarnation, lease)| {
                *incarnation != host.incarnation() && lease.state != LeaseState::Lost
            })
            .map(|(incarnation, _)| incarnation)
            .collect(),
        generation: host.generation(),
        state: host.state(),
        is_draining: host.is_draining(),
        is_shutdown_drain: host.is_shutdown_drain(),
        health: host.health(),
        faults: host.faults().iter().collect(),
        vm_count: host.vm_count() - host.count_unconfirmed_vms(),
        zone: host.zone().cloned(),
        unconfirmed_vm_count: host.count_unconfirmed_vms(),
        is_safe_to_reboot: host.is_safe_to_reboot(),
    }
}
