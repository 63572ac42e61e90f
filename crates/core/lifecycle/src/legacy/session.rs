//! The session records in images of format versions 2 to 4.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Deserializer, de};

use super::convert_all;
use crate::cluster::recovery::record_hint::Rollback;
use crate::cluster::recovery::recovered_spec::RecoveredPlatform;
use crate::cluster::session::drain::DeferredDrain;
use crate::cluster::session::fields::SessionExtension;
use crate::cluster::session::{self, Contact, Eviction, Placement, records};
use crate::{
    Attempt, CallId, Epoch, ExitReason, Generation, HostId, Incarnation, Integrity, LogIndex,
    ManifestDigest, SessionId, SnapshotId, SnapshotOrigin, SnapshotRef, StartFailure, TemplateName,
    VmId, VmSize,
};

define_frozen_enum! {
    /// A record of format version 3 or 4. One of version 2 is a [`Session`].
    #[allow(clippy::large_enum_variant, reason = "each value is converted at once")]
    StoredRecord => records::StoredRecord {
        Decoded(session: Session, extension: StoredExtension) => session.attach_extension(extension),
        Unindexed(id: SessionId, spec: SessionSpec, bytes: EncodedBytes) =>
            bytes.0.into_record(id, spec),
    }
}

define_frozen_struct! {
    Session {
        id: SessionId,
        spec: SessionSpec,
        epoch: Epoch,
        attempt: Attempt,
        idle_timeout: Option<Duration>,
        saved: Option<SavedSnapshot>,
        starting: Option<StartingVm>,
        activated: Option<ActivatedVm>,
        retired: Vec<RetiredVm>,
        history: History,
    } => crate::Session {
        Self {
            epoch,
            attempt,
            idle_timeout,
            saved: saved.map(|saved| Arc::new(saved.into())),
            starting: starting.map(|vm| Box::new(vm.into())),
            activated: activated.map(|vm| Box::new(vm.into())),
            retired: convert_all(retired),
            last_host: history.last_host,
            was_activated: history.was_activated,
            has_lost_vm: history.has_lost_vm,
            deleted_at_epoch: history.deleted_at_epoch,
            rollback_count: history.rollback_count,
            start_failure: history.start_failure,
            alarm_epoch: history.alarm_epoch,
            is_unverified: history.is_unverified,
            first_epoch: history.first_epoch,
            ..Self::from_required(id, Arc::new(spec.into()))
        }
    }
}

impl Session {
    fn attach_extension(self, extension: StoredExtension) -> records::StoredRecord {
        let session = crate::Session { extension: extension.into(), ..self.into() };
        records::StoredRecord::Decoded(Arc::new(session))
    }
}

impl From<Session> for records::StoredRecord {
    fn from(session: Session) -> Self {
        session.attach_extension(StoredExtension::None)
    }
}

/// The last fields of both [`Session`] and [`EncodedFields`].
#[derive(Deserialize)]
struct History {
    last_host: Option<HostId>,
    was_activated: bool,
    has_lost_vm: bool,
    deleted_at_epoch: Option<Epoch>,
    rollback_count: u64,
    start_failure: Option<Box<StartFailure>>,
    alarm_epoch: Option<Epoch>,
    is_unverified: bool,
    first_epoch: Epoch,
}

/// A byte string that holds the encoding of [`EncodedFields`].
pub(super) struct EncodedBytes(EncodedFields);

impl<'de> Deserialize<'de> for EncodedBytes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = <&[u8]>::deserialize(deserializer)?;
        sandplane_encoding::decode(bytes).map(Self).map_err(de::Error::custom)
    }
}

/// A session without VMs, except for its id and its spec.
#[derive(Deserialize)]
struct EncodedFields {
    _is_unindexed: bool,
    epoch: Epoch,
    attempt: Attempt,
    idle_timeout: Option<Duration>,
    saved: Option<(SnapshotId, ManifestDigest, i64, LogIndex, Integrity)>,
    history: History,
    extension: StoredExtension,
}

impl EncodedFields {
    fn into_record(self, id: SessionId, spec: SessionSpec) -> records::StoredRecord {
        let Self { epoch, attempt, idle_timeout, saved, history, extension, .. } = self;
        let saved = saved.map(|(saved_id, manifest, unix_millis, covered_index, integrity)| {
            let origin = SnapshotOrigin::Session { session: id.clone(), id: saved_id };
            let snapshot = SnapshotRef { origin, manifest };
            SavedSnapshot { id: saved_id, snapshot, unix_millis, covered_index, integrity }
        });
        let (starting, activated, retired) = (None, None, Vec::new());
        Session {
            id,
            spec,
            epoch,
            attempt,
            idle_timeout,
            saved,
            starting,
            activated,
            retired,
            history,
        }
        .attach_extension(extension)
    }
}

define_frozen_struct! {
    Template {
        name: TemplateName,
        size: VmSize,
        snapshot: SnapshotRef,
    } => crate::Template {
        Self::from_required(name, size, snapshot)
    }
}

define_frozen_struct! {
    SessionSpec {
        size: VmSize,
        template: Option<Template>,
        metadata: BTreeMap<String, String>,
    } => crate::SessionSpec {
        let template = template.map(|template| Arc::new(template.into()));
        Self { template, metadata: metadata.into(), ..Self::from_required(size) }
    }
}

define_frozen_struct! {
    SavedSnapshot {
        id: SnapshotId,
        snapshot: SnapshotRef,
        unix_millis: i64,
        covered_index: LogIndex,
        integrity: Integrity,
    } => crate::SavedSnapshot {
        Self { unix_millis, covered_index, integrity, ..Self::from_required(id, snapshot) }
    }
}

define_frozen_struct! {
    StartingVm {
        placement: Placement,
        pinned_host: Option<HostId>,
        refusing_hosts: Vec<HostId>,
        placement_count: u32,
        rollback_epoch: Option<Epoch>,
    } => session::StartingVm {
        let base = Self::from_required(placement);
        Self { pinned_host, legacy_refusing_hosts: refusing_hosts, legacy_placement_count: placement_count, rollback_epoch, ..base }
    }
}

define_frozen_struct! {
    ActivatedVm {
        placement: Placement,
        base: Option<SnapshotRef>,
        contact: Contact,
        eviction: Option<Eviction>,
        confirmed_epoch: Epoch,
        resume_index: LogIndex,
        pending_checkpoint: Option<LogIndex>,
        rollback_epoch: Option<Epoch>,
    } => session::ActivatedVm {
        Self {
            base,
            eviction,
            confirmed_epoch,
            resume_index,
            pending_checkpoint,
            rollback_epoch,
            ..Self::from_required(placement, contact)
        }
    }
}

define_frozen_struct! {
    RetiredVm {
        placement: Placement,
        may_answer: bool,
        is_reported_absent: bool,
    } => session::RetiredVm {
        Self { may_answer, is_reported_absent, ..Self::from_required(placement) }
    }
}

define_frozen_enum! {
    /// Format version 3 has an `Option` in its place, which has the encoding of the first two variants.
    StoredExtension => Option<Arc<SessionExtension>> {
        None => None,
        Version3(extension: Box<Version3Extension>) => Some(Arc::new(SessionExtension::from(*extension))),
        Version4(extension: Box<Version4Extension>) => Some(Arc::new(SessionExtension::from(*extension))),
    }
}

define_frozen_struct! {
    Version3Extension {
        idle_timeout_generation: Generation,
        verification_request_index: LogIndex,
        verified_index: LogIndex,
        damage: Option<Arc<str>>,
        reboot_count: u64,
        vm_reboot_count: u64,
        absent_in: Option<Incarnation>,
        is_template_suspect: bool,
        exit_reason: Option<ExitReason>,
    } => SessionExtension {
        let mut extension = Self { idle_timeout_generation, reboot_count, ..Self::default() };
        extension.integrity.verification_request_index = verification_request_index;
        extension.integrity.verified_index = verified_index;
        extension.integrity.damage = damage;
        extension.last_vm.reboot_count = vm_reboot_count;
        extension.last_vm.absent_in = absent_in;
        extension.last_vm.is_template_suspect = is_template_suspect;
        extension.last_vm.exit_reason = exit_reason;
        extension
    }
}

define_frozen_struct! {
    Version4Extension {
        version3: Version3Extension,
        resume_request_id: Option<CallId>,
        platform: RecoveredPlatform,
        idle_timeout_version: Generation,
        removable_since: Option<Duration>,
        unrecorded_capture: Option<SnapshotId>,
        read_capture: Option<SnapshotId>,
        adopted_vm: Option<VmId>,
        awaited_vm: Option<Placement>,
        deferred_retirements: Vec<Placement>,
        _move_count: u32,
        _left_hosts: Vec<HostId>,
        unsavable_vm: Option<VmId>,
        unsavable_verification: Option<(LogIndex, SnapshotId)>,
        last_rollback: Option<Rollback>,
        deferred_drain: Option<DeferredDrain>,
        rollback_retry_host: Option<HostId>,
        failed_hosts: Vec<HostId>,
    } => SessionExtension {
        let mut extension = Self {
            resume_request_id,
            idle_timeout_version,
            removable_since,
            deferred_drain,
            ..version3.into()
        };
        extension.recovery.platform = platform;
        extension.recovery.unrecorded_capture = unrecorded_capture;
        extension.recovery.read_capture = read_capture;
        extension.recovery.adopted_vm = adopted_vm;
        extension.recovery.awaited_vm = awaited_vm;
        extension.recovery.deferred_retirements = deferred_retirements;
        extension.recovery.last_rollback = last_rollback;
        extension.integrity.unsavable_vm = unsavable_vm;
        extension.integrity.unsavable_verification = unsavable_verification;
        extension.placement.legacy.rollback_retry_host = rollback_retry_host;
        extension.placement.legacy.failed_hosts = failed_hosts;
        extension
    }
}
