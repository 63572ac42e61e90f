//! Whether a saved snapshot can be restored.
//!
//! A host's failed read may be a fault of that host, so it only requests a verification. The result
//! of a coordinator's own read is the only input that sets or clears [`Integrity::Corrupt`].

pub(crate) mod command;
mod fields;
mod rollback;
pub(crate) mod unreported;
pub(crate) mod unsavable;

use std::sync::Arc;

use sandplane_testpoint::{is_bug_planted, record_coverage};
use serde::{Deserialize, Serialize};

pub(crate) use self::fields::SessionFields;
use super::transaction::Transaction;
use super::{ClusterState, Refusal, SavedSnapshot, Session};
use crate::{LogIndex, SessionId, SnapshotId};

/// What is known about the objects of a saved snapshot. Format version 2 stores the first two
/// variants as a `bool`, which has the same encoding.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Integrity {
    /// No damage is known.
    #[default]
    Intact,
    /// A coordinator found an object of the snapshot or of its template missing or damaged.
    Corrupt,
    /// A host or an operator reported damage, and its verification is pending.
    Suspect,
    /// The snapshot inherits pages that its VM could not load, and its verification is pending.
    Incomplete,
}

/// The order of pending verifications. A more urgent one compares less.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum VerificationPriority {
    /// The session cannot resume until the result is recorded.
    BlocksResume,
    Normal,
}

/// Sorts pending verifications by priority and then by the index of their request.
pub(crate) type VerificationKey = (VerificationPriority, LogIndex, SessionId);

impl SavedSnapshot {
    /// Returns whether a coordinator confirmed that it cannot be restored.
    pub fn is_corrupt(&self) -> bool {
        self.integrity == Integrity::Corrupt
    }
}

impl Session {
    /// Returns the log index of the latest request to verify the saved snapshot, until a read that
    /// began after it is recorded.
    pub fn pending_verification(&self) -> Option<LogIndex> {
        Some(self.extension().integrity.verification_request_index)
            .filter(|&it| !self.is_verified_since(it))
    }

    /// Returns whether the verification that was requested at `index` has ended or is obsolete.
    pub fn is_verified_since(&self, index: LogIndex) -> bool {
        self.saved().is_none_or(|saved| saved.integrity == Integrity::Intact)
            || self.extension().integrity.verified_index >= index
    }

    /// Returns the error that names the damaged object, while the saved snapshot is corrupt.
    pub fn damage(&self) -> Option<&str> {
        self.saved()
            .filter(|saved| saved.is_corrupt())
            .and(self.extension().integrity.damage.as_deref())
    }

    /// Returns whether an incremental snapshot of the activated VM could refer to damaged objects.
    pub(crate) fn has_suspect_parent(&self) -> bool {
        self.saved().is_some_and(|saved| saved.integrity != Integrity::Intact)
            || self.extension().last_vm.is_template_suspect
    }

    pub(crate) fn get_verification_key(&self) -> Option<VerificationKey> {
        let request_index = self.pending_verification()?;
        let priority = match self.saved()?.integrity {
            Integrity::Corrupt => VerificationPriority::BlocksResume,
            _ if self.is_rollback_waiting() => VerificationPriority::BlocksResume,
            _ => VerificationPriority::Normal,
        };
        Some((priority, request_index, self.id.clone()))
    }

    /// Requests a verification. Until it finds the snapshot intact, no snapshot may build on it.
    pub(crate) fn request_verification(&mut self, index: LogIndex) {
        let Some(saved) = self.saved() else {
            return self.set_template_suspect(self.spec.template.is_some());
        };
        if saved.integrity == Integrity::Intact {
            self.set_integrity(Integrity::Suspect);
        }
        self.extension_mut().integrity.verification_request_index = index;
    }

    /// Marks the saved snapshot as corrupt, and requests its rewrite from the activated VM.
    pub(crate) fn mark_corrupt(&mut self, index: LogIndex) {
        // The VM has already written all that it holds, and would repeat that without end.
        let is_rewritten = self.saved().is_some_and(|it| it.integrity == Integrity::Incomplete);
        self.set_integrity(Integrity::Corrupt);
        if let Some(vm) = self.activated.as_mut().filter(|_| !is_rewritten) {
            vm.pending_checkpoint = Some(index);
        }
    }

    pub(crate) fn set_integrity(&mut self, integrity: Integrity) {
        if let Some(saved) = &mut self.saved {
            Arc::make_mut(saved).integrity = integrity;
        }
    }
}

impl Transaction<'_> {
    pub(crate) fn request_verification(&mut self, id: &SessionId) -> Result<(), Refusal> {
        self.update_session(id, |transaction, session| {
            session.request_verification(transaction.index());
            Ok(())
        })
    }

    pub(crate) fn record_verification(
        &mut self,
        id: &SessionId,
        snapshot: SnapshotId,
        examined_index: LogIndex,
        mut damage: Option<String>,
    ) -> Result<(), Refusal> {
        // The damaged object can be one that the session shares with its named snapshot.
        let session =
            self.state.get_session(id).filter(|it| damage.is_some() && it.damage().is_none());
        let suspect_entry = session.and_then(|session| Some(session.get_source()?.entry));
        self.update_session(id, |transaction, session| {
            if session.saved_id() != Some(snapshot) || session.is_verified_since(examined_index) {
                return Err(Refusal::StaleObservation);
            }
            if session.activated.is_some() && is_bug_planted("r22_verdict_ignored_while_active") {
                damage = None;
            }
            let was_corrupt = session.saved().is_some_and(SavedSnapshot::is_corrupt);
            let has_later_request = session.pending_verification() > Some(examined_index);
            match (damage.is_some(), was_corrupt) {
                (true, true) => {}
                (true, false) => {
                    record_coverage("corruption_confirmed");
                    session.mark_corrupt(transaction.index());
                }
                (false, true) if has_later_request => session.set_integrity(Integrity::Suspect),
                (false, true) => {
                    record_coverage("corruption_cleared");
                    session.set_integrity(Integrity::Intact);
                }
                (false, false) if has_later_request => {}
                (false, false) => {
                    record_coverage("suspicion_cleared");
                    session.set_integrity(Integrity::Intact);
                }
            }
            let extension = session.extension_mut();
            (extension.integrity.verified_index, extension.integrity.damage) =
                (examined_index, damage.map(Arc::from));
            if session.is_rollback_waiting() {
                transaction.activate(session);
            }
            Ok(())
        })?;
        if let Some(entry) = suspect_entry {
            self.report_snapshot_damage(entry);
        }
        Ok(())
    }
}

impl ClusterState {
    /// Returns the sessions with a pending verification, the most urgent first.
    pub fn list_pending_verifications(&self) -> impl ExactSizeIterator<Item = &SessionId> {
        self.pending_verifications.iter().map(|(_, _, id)| id)
    }
}
