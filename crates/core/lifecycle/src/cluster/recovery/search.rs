//! Recording what the search of the object store found after a restore.
//!
//! Only a session's newest manifest counts. If it is unusable the session is dead until a
//! verification succeeds or a VM rewrites it: an older snapshot could lack saved work.

use std::sync::Arc;

use sandplane_testpoint::{is_bug_planted, record_coverage};
use serde::{Deserialize, Serialize};

use crate::cluster::session::Contact;
use crate::cluster::session::transitions::validate_size;
use crate::cluster::transaction::Transaction;
use crate::{
    ClusterState, Epoch, FoundSnapshot, Integrity, LogIndex, Refusal, SavedSnapshot, Session,
    SessionId, SessionLineage, SnapshotId, SnapshotRef, VmId, VmSize,
};

/// What the object store has of one session id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SearchResult {
    /// A tombstone.
    Deleted,
    /// No manifest. It may have packs.
    NoManifest,
    /// A newest manifest that reads as damaged or whose reads fail, so that its digest is truncated.
    Unreadable(SnapshotRef),
    /// A newest manifest that was read.
    Manifest(Box<FoundManifest>),
}

/// A manifest that a listing showed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FoundManifest {
    /// Its snapshot.
    pub found: FoundSnapshot,
    /// `None` before manifest version 4.
    pub lineage: Option<SessionLineage>,
    /// Whether each of its packs was listed with its full length.
    pub is_complete: bool,
}

impl SearchResult {
    fn get_lineage(&self) -> Option<&SessionLineage> {
        match self {
            Self::Manifest(manifest) => manifest.lineage.as_ref(),
            Self::Deleted | Self::NoManifest | Self::Unreadable(_) => None,
        }
    }

    /// Returns the newest snapshot, whether or not it is usable.
    fn get_snapshot(&self) -> Option<&SnapshotRef> {
        match self {
            Self::Deleted | Self::NoManifest => None,
            Self::Unreadable(snapshot) => Some(snapshot),
            Self::Manifest(manifest) => Some(&manifest.found.snapshot),
        }
    }
}

impl Session {
    /// Returns whether it was recovered from a backup, and no client has accepted its state since.
    pub fn is_unverified(&self) -> bool {
        self.is_unverified
    }

    /// Returns whether it is unverified, and the store may have a saved snapshot that its record lacks.
    pub fn needs_search(&self) -> bool {
        self.is_unverified && !self.extension().recovery.has_all_saves
    }

    /// Returns whether the capture `id` is of this session, newer than its saved snapshot, and not
    /// discarded by a rollback.
    pub fn is_newer_capture(&self, id: SnapshotId) -> bool {
        id.vm.0 >= self.first_epoch.0
            && Some(id) > self.saved_id()
            && !self.is_capture_discarded(id)
    }
}

impl ClusterState {
    /// Returns whether the saved manifest of `session` is unread, and may show that a rollback discarded `vm`.
    pub(crate) fn may_have_discarded_vm(&self, session: &Session, vm: VmId) -> bool {
        self.has_version5_rules()
            && session.saved().is_some_and(|saved| {
                self.is_incarnation_before_restore(saved.id.incarnation)
                    && saved.snapshot.manifest.is_truncated()
                    && saved.id.may_supersede(vm)
            })
    }

    /// Returns whether a late search may record or note the capture `id` of the unverified `session`. A
    /// capture after the restore is an adopted VM's, whose host may be lost before it reports that capture.
    pub fn is_capture_recoverable(&self, session: &Session, id: SnapshotId) -> bool {
        let is_unreported_upload = Some(id.vm) <= session.extension().recovery.adopted_vm;
        session.is_newer_capture(id)
            && !self.may_have_discarded_vm(session, id.vm)
            && (self.is_incarnation_before_restore(id.incarnation) || is_unreported_upload)
    }
}

impl Transaction<'_> {
    pub(crate) fn record_search(&mut self, id: &SessionId, result: SearchResult, unix_millis: i64) {
        let mut session = self.get_recovered_session(id, VmSize::DEFAULT);
        if session.deleted_at_epoch.is_some() {
            return;
        }
        if result == SearchResult::Deleted && !is_bug_planted("r14_restore_ignores_tombstones") {
            record_coverage("delete_after_backup_recovered");
            self.store_session(session);
            self.delete(id, None).expect("the session exists, and no epoch is expected");
            let mut session = self.state.copy_record(id).expect("a delete keeps the record");
            self.clear_delete_epoch(&mut session);
            return self.store_session(session);
        }
        let manifest = match &result {
            SearchResult::Manifest(it) if validate_size(it.found.size).is_ok() => Some(it),
            _ => None,
        };
        let newest = result.get_snapshot().and_then(|it| Some((it.snapshot_id()?, it.clone())));
        if let Some((id, snapshot)) = newest.filter(|(id, _)| session.is_newer_capture(*id)) {
            if id.vm.0 > session.epoch.0 {
                self.raise_epoch_alarm(&mut session, Epoch(id.vm.0));
            }
            // The capture can inherit the damage, and a rollback to a snapshot that is only
            // suspect would destroy the VM that holds the intact pages.
            let has_suspect_parent = session.has_suspect_parent();
            let integrity = match session.saved() {
                Some(parent) if parent.is_corrupt() => Integrity::Corrupt,
                _ => Integrity::Intact,
            };
            let covered_index = LogIndex::default();
            let saved = SavedSnapshot { id, snapshot, unix_millis, covered_index, integrity };
            session.saved = Some(Arc::new(saved));
            if has_suspect_parent {
                session.request_verification(self.index());
            }
            manifest.inspect(|manifest| self.apply_manifest(&mut session, manifest));
        }
        let usable = manifest.filter(|it| it.is_complete).map(|it| &it.found.snapshot);
        // Several replicas may search, and one's failed read does not refute another's intact one.
        let is_known_readable = matches!(result, SearchResult::Unreadable(_))
            && session.extension().recovery.read_capture == session.saved_id();
        if session.saved().is_none_or(|saved| Some(&saved.snapshot) == usable) {
            if self.state.recovery_phase.is_some() {
                session.extension_mut().recovery.read_capture = session.saved_id();
            }
        } else if !is_known_readable {
            record_coverage("unusable_snapshot_recovered");
            session.set_integrity(Integrity::Corrupt);
            session.request_verification(self.index());
        }
        self.store_session(session);
    }

    /// Replaces the saved snapshot of an unverified session with a newer one of the lost cluster or of an
    /// adopted VM, or that of another session with its unrecorded capture.
    pub(crate) fn record_late_search(
        &mut self,
        id: &SessionId,
        result: SearchResult,
        unix_millis: i64,
    ) -> Result<(), Refusal> {
        let mut session = Arc::unwrap_or_clone(self.state.require_session(id)?);
        let found_id = result.get_snapshot().and_then(SnapshotRef::snapshot_id);
        let is_complete = matches!(&result, SearchResult::Manifest(it) if it.is_complete);
        if !session.is_unverified
            && is_complete
            && found_id.is_some()
            && found_id == session.get_unrecorded_capture()
        {
            record_coverage("unrecorded_snapshot_recovered");
            session.record_reboots(result.get_lineage().map_or(0, |it| it.vm_reboot_count));
            self.store_session(session);
            self.record_search(id, result, unix_millis);
            return Ok(());
        }
        let found_id = found_id.filter(|found| {
            session.is_unverified
                && session.starting.is_none()
                && self.state.is_capture_recoverable(&session, *found)
        });
        let Some(found_id) = found_id else { return Ok(()) };
        let first_epoch = result.get_lineage().map(|it| it.first_epoch).unwrap_or_default();
        let destination = session.get_unconfirmed_destination();
        if destination.is_some_and(|(vm, handover)| handover.is_superseded_by(vm, found_id)) {
            session.retire_activated_vm();
        }
        match session.activated.as_deref().map(|vm| (vm.placement.clone(), vm.contact)) {
            // The adopted VM holds all that the snapshot does, but its lease can outlast its host.
            Some((placement, Contact::Leased)) if placement.vm >= found_id.vm => {
                return self.note_unrecorded_capture(id, found_id);
            }
            Some((placement, Contact::Leased)) => return Err(Refusal::AwaitingVm(placement.host)),
            Some((placement, _)) if placement.vm.0 < first_epoch.0 => session.activated = None,
            Some((placement, _)) if placement.vm < found_id.vm => session.retire_activated_vm(),
            _ => {}
        }
        record_coverage("unlisted_snapshot_recovered");
        self.store_session(session);
        self.record_search(id, result, unix_millis);
        Ok(())
    }

    /// Completes the record of a saved snapshot whose manifest the search could not read.
    pub(crate) fn record_manifest(
        &mut self,
        id: &SessionId,
        manifest: &FoundManifest,
    ) -> Result<(), Refusal> {
        validate_size(manifest.found.size)?;
        let mut session = Arc::unwrap_or_clone(self.state.require_session(id)?);
        let snapshot = &manifest.found.snapshot;
        let saved = session.saved.as_mut().filter(|saved| {
            saved.snapshot.manifest.is_truncated() && saved.snapshot.origin == snapshot.origin
        });
        Arc::make_mut(saved.ok_or(Refusal::StaleObservation)?).snapshot = snapshot.clone();
        self.apply_manifest(&mut session, manifest);
        self.store_session(session);
        Ok(())
    }

    fn apply_manifest(&mut self, session: &mut Session, manifest: &FoundManifest) {
        let FoundSnapshot { size, template, .. } = &manifest.found;
        self.apply_lineage(session, *size, manifest.lineage.as_ref(), template.as_ref());
    }
}
