//! The commands in logs of format versions 2 to 4.

use std::collections::BTreeMap;
use std::time::Duration;

use sandplane_encoding::{DecodeError, decode};

use super::session::Template;
use super::{LegacyCommand, convert_all};
use crate::{
    Attempt, BindingBasis, CallId, Capacity, CatalogCommand, ClusterId, Epoch, ExitReason,
    FoundManifest, FoundSnapshot, Generation, HostCommand, HostHealth, HostId, Incarnation,
    IntegrityCommand, LeaseId, LeaseState, LogIndex, PlacementCommand, RecordHint, RecoveryCommand,
    RestoreFailure, ResumeFence, RulesVersion, SearchResult, SessionCommand, SessionId, SnapshotId,
    StoreCommand, StoreId, StoredSnapshot, TemplateName, Term, VmContents, VmId, VmPlatform,
    VmSize,
};

/// The lowest tag of [`crate::Command`]. It is below 128, so the first byte tells the formats apart.
const FIRST_NUMBERED_TAG: u8 = 64;

/// Decodes `bytes` if they are a command of format versions 2 to 4.
pub(crate) fn decode_command(bytes: &[u8]) -> Option<Result<crate::Command, DecodeError>> {
    (*bytes.first()? < FIRST_NUMBERED_TAG).then(|| decode::<Command>(bytes).map(Into::into))
}

define_frozen_enum! {
    Command => crate::Command {
        Initialize(id: ClusterId) => Self::Initialize(id),
        AddTemplate(template: Template) => CatalogCommand::AddTemplate(template.into()),
        CreateSession(request: NewSession) => SessionCommand::Create(request.into(), None),
        Resume(id: SessionId, options: ResumeOptions) =>
            SessionCommand::Resume(id, options.into(), None),
        Evict(id: SessionId, epoch: Epoch) => SessionCommand::Evict(id, epoch),
        Checkpoint(id: SessionId, epoch: Epoch) => SessionCommand::Checkpoint(id, epoch),
        SetIdleTimeout(id: SessionId, timeout: Option<Duration>) =>
            LegacyCommand::SetIdleTimeout(id, timeout),
        Delete(id: SessionId, epoch: Option<Epoch>) => SessionCommand::Delete(id, epoch),
        ApproveCollection(session: SessionId, epoch: Epoch, saved: Option<SnapshotId>) =>
            SessionCommand::ApproveCollection { session, epoch, saved },
        RegisterHost(registration: Registration) => HostCommand::Register(registration.into()),
        Report(host: HostId, incarnation: Incarnation, unix_millis: i64, reports: Vec<VmReport>) =>
            HostCommand::Report { host, incarnation, unix_millis, reports: convert_all(reports), candidates: BTreeMap::new() },
        SetDraining(host: HostId, generation: Generation, is_draining: bool) =>
            HostCommand::SetDraining { host, generation, is_draining },
        ConfirmLost(host: HostId, incarnation: Incarnation) =>
            HostCommand::ConfirmLost(host, incarnation),
        DegradeLease(lease: LeaseId, term: Term, state: LeaseState) =>
            HostCommand::DegradeLease { lease, term, state },
        RenewLease(lease: LeaseId) => HostCommand::RenewLease(lease),
        Recover(step: RecoveryStep) => step,
        UpgradeRules(version: RulesVersion) => Self::UpgradeRules(version),
        UpdateIdleTimeout(session: SessionId, generation: Generation, timeout: Option<Duration>) =>
            SessionCommand::UpdateIdleTimeout { session, generation, timeout },
        RequestVerification(id: SessionId) => IntegrityCommand::RequestVerification(id),
        RecordVerification(
            session: SessionId,
            snapshot: SnapshotId,
            examined_index: LogIndex,
            damage: Option<String>,
        ) => IntegrityCommand::RecordVerification { session, snapshot, examined_index, damage },
        ReportTemplateDamage(name: TemplateName) => CatalogCommand::ReportTemplateDamage(name),
        ClearTemplateDamage(name: TemplateName, index: LogIndex) =>
            CatalogCommand::ClearTemplateDamage(name, index),
        SetHostHealth(host: HostId, incarnation: Incarnation, health: HostHealth) =>
            PlacementCommand::SetHostHealth { host, incarnation, faults: health.into() },
        MoveRestore(session: SessionId, vm: VmId, targets: Vec<HostId>) =>
            PlacementCommand::MoveRestore { session, vm, targets },
        RemoveRecords(ids: Vec<SessionId>) => SessionCommand::RemoveRecords(ids),
        CreateUnusedSession(request: NewSession, index: LogIndex) =>
            SessionCommand::Create(request.into(), Some(index)),
        RecordLookup(session: SessionId, removal_index: LogIndex, has_tombstone: bool) =>
            SessionCommand::RecordLookup { session, removal_index, has_tombstone },
        BindStore(id: StoreId, addresses: BTreeMap<u64, String>, basis: BindingBasis) =>
            LegacyCommand::BindStore(id, addresses, basis),
        FencedResume(id: SessionId, options: ResumeOptions, fence: ResumeFence) =>
            SessionCommand::Resume(id, options.into(), Some(fence)),
        ReportInventory(host: HostId, incarnation: Incarnation, inventory: VmInventory) =>
            HostCommand::ReportInventory { host, incarnation, inventory: inventory.into() },
        RecordManifest(id: SessionId, manifest: Box<FoundManifest>) =>
            RecoveryCommand::RecordManifest(id, manifest),
        ClaimDrain(host: HostId, generation: Generation, id: CallId) =>
            HostCommand::ClaimDrain(host, generation, id),
        RecordLostLog(counter_floor: u64) => RecoveryCommand::RecordLostLog(counter_floor),
        RecordStoreAcceptance(replica_id: u64, label: Option<String>) =>
            LegacyCommand::RecordStoreAcceptance(replica_id, label),
        NoteUnrecordedCapture(id: SessionId, capture: SnapshotId) =>
            RecoveryCommand::NoteUnrecordedCapture(id, capture),
        ScheduleRemovals(ids: Vec<SessionId>, time: Duration) =>
            SessionCommand::ScheduleRemovals(ids, time),
        RecordLateSearch(session: SessionId, unix_millis: i64, result: SearchResult) =>
            RecoveryCommand::RecordLateSearch { session, unix_millis, result },
        RecordSilence(lease: LeaseId, term: Term, silence: Duration) =>
            HostCommand::RecordSilence { lease, term, silence },
        HastenDrain(id: SessionId, epoch: Epoch) => SessionCommand::ForceDrainEviction(id, epoch),
        AbandonUpload(name: TemplateName, id: u64) => CatalogCommand::AbandonUpload(name, id),
        ConfirmStore(id: StoreId) => StoreCommand::ConfirmStore(id),
        RegisterRestrictedHost(
            registration: Registration,
            has_unassigned_vms: bool,
            is_disk_full: bool,
        ) => HostCommand::Register(crate::Registration {
            has_unassigned_vms,
            is_disk_full,
            ..registration.into()
        }),
    }
}

define_frozen_enum! {
    RecoveryStep => crate::Command {
        Begin(unix_micros: u64, lease_duration: Duration) =>
            RecoveryCommand::Recover(crate::RecoveryStep::Begin { unix_micros, lease_duration }),
        RecordSnapshots(unix_millis: i64, sessions: Vec<(SessionId, Option<FoundSnapshot>)>) =>
            RecoveryCommand::Recover(crate::RecoveryStep::RecordSnapshots { unix_millis, sessions }),
        StartAdoption => RecoveryCommand::Recover(crate::RecoveryStep::StartAdoption),
        Finish => RecoveryCommand::Recover(crate::RecoveryStep::Finish),
        RecordSearch(unix_millis: i64, sessions: Vec<(SessionId, SearchResult)>) =>
            RecoveryCommand::Recover(crate::RecoveryStep::RecordSearch { unix_millis, sessions }),
        RecordTemplate(template: Template) =>
            RecoveryCommand::Recover(crate::RecoveryStep::RecordTemplate(Box::new(template.into()))),
        ApplyHints(hints: Vec<RecordHint>) =>
            RecoveryCommand::Recover(crate::RecoveryStep::ApplyHints(hints)),
    }
}

define_frozen_struct! {
    NewSession {
        id: SessionId,
        template: Option<TemplateName>,
        memory_bytes: Option<u64>,
        disk_bytes: Option<u64>,
        metadata: BTreeMap<String, String>,
    } => crate::NewSession {
        Self { template, memory_bytes, disk_bytes, metadata, ..Self::from_required(id) }
    }
}

define_frozen_struct! {
    ResumeOptions {
        allow_rollback: bool,
        epoch: Option<Epoch>,
        host: Option<HostId>,
    } => crate::ResumeOptions {
        Self { allow_rollback, epoch, host, ..Self::default() }
    }
}

define_frozen_struct! {
    Registration {
        host: HostId,
        previous_incarnation: Incarnation,
        start_nonce: u64,
        url: String,
        capacity: Capacity,
        platform: Option<VmPlatform>,
        lease_duration: Duration,
    } => crate::Registration {
        let base = Self::from_required(host, capacity);
        Self { previous_incarnation, start_nonce, url, platform, lease_duration, ..base }
    }
}

define_frozen_struct! {
    VmInventory {
        sequence: u64,
        unassigned_count: u32,
        unassigned_size: Option<VmSize>,
        applied_index: LogIndex,
        is_reported: bool,
        is_shutting_down: bool,
    } => crate::VmInventory {
        Self {
            sequence,
            unassigned_count,
            unassigned_size,
            applied_index,
            is_reported,
            is_shutting_down,
            ..Self::default()
        }
    }
}

define_frozen_struct! {
    VmReport {
        session: SessionId,
        vm: VmId,
        epoch: Epoch,
        event: VmEvent,
    } => crate::VmReport {
        Self { vm, epoch, ..Self::from_required(session, event.into()) }
    }
}

define_frozen_enum! {
    VmEvent => crate::VmEvent {
        Restored => Self::Restored,
        RestoreFailed(failure: RestoreFailure) => Self::RestoreFailed(failure),
        Serving => Self::Serving,
        Idle(resume_index: LogIndex) => Self::Idle { resume_index },
        EvictionRefused(attempt: Attempt) => Self::EvictionRefused(attempt),
        SnapshotStored(stored: StoredSnapshot) => Self::SnapshotStored(stored),
        Present => Self::Present,
        Exited => Self::Exited,
        Unassigned(contents: VmContents) => Self::Unassigned(contents),
        Destroyed(was_found: bool) => Self::Destroyed { was_found },
        Located => Self::Located,
        DamageFound => Self::DamageFound,
        Absent => Self::Absent,
        Rebooted(count: u64) => Self::Rebooted { count },
        ExitedWithReason(reason: ExitReason) => Self::ExitedWithReason(reason),
        Exiting => Self::Exiting,
        DrainReady => Self::DrainReady,
        Unsavable => Self::Unsavable,
    }
}
