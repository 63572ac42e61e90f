//! Checks the coordinator's responses about one session.
//!
//! A response reflects some instant between its request's invocation and completion, so it is
//! compared only with the [`Knowledge`] that clients had at the invocation.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use sandplane_lifecycle::{DeadReason, Epoch, HostId, SessionState};
use sandplane_protocol::ErrorCode;

use super::idle_timeout::IdleTimeoutModel;
use super::violation::{Finding, require};
use crate::history::{Operation, Outcome, SessionView};

/// Number of recent bindings and of recent snapshots that responses are compared with.
const RECENT_COUNT: usize = 32;

/// What the responses up to some instant have established. Every field only rises.
#[derive(Clone, Copy, Default)]
pub(super) struct Knowledge {
    /// Number of session views that were received.
    view_count: u64,
    epoch: Epoch,
    /// The highest epoch that had a binding.
    bound_epoch: Epoch,
    pub(super) rollback_count: u64,
    /// No VM accepts the token of an earlier epoch.
    pub(super) min_token_epoch: Epoch,
    /// The session has left its first `resuming`, so a failed create cannot remove it.
    pub(super) is_created: bool,
    has_snapshot: bool,
    is_permanently_dead: bool,
    /// A delete has returned 204.
    pub(super) is_destroyed: bool,
}

impl Knowledge {
    fn is_stale(&self, epoch: Option<Epoch>) -> bool {
        epoch.is_some_and(|epoch| epoch < self.epoch)
    }
}

struct KnownBinding {
    epoch: Epoch,
    host: HostId,
    rollback_count: u64,
}

/// A saved snapshot. The times are values of [`Knowledge::view_count`].
struct KnownSnapshot {
    id: String,
    first_seen_at: u64,
    superseded_at: Option<u64>,
}

/// The model of one session's record in the coordinator.
#[derive(Default)]
pub(super) struct LifecycleModel {
    pub(super) knowledge: Knowledge,
    /// The state in the most recently requested view, and `view_count` at that request.
    latest_state: Option<(u64, SessionState)>,
    bindings: VecDeque<KnownBinding>,
    snapshots: VecDeque<KnownSnapshot>,
    /// Epochs of the rollback requests that may have been applied, ascending, with repeats.
    rollback_epochs: Vec<Epoch>,
    /// Number of deletes that may have been applied.
    delete_count: u64,
    is_deleted: bool,
    /// The latest refusal of a get was `not_found`.
    was_absent: bool,
    idle_timeout: IdleTimeoutModel,
    pub(super) is_damage_allowed: bool,
}

fn push_recent<T>(recent: &mut VecDeque<T>, item: T) {
    if recent.len() == RECENT_COUNT {
        recent.pop_front();
    }
    recent.push_back(item);
}

impl LifecycleModel {
    pub(super) fn get_latest_state(&self) -> Option<SessionState> {
        self.latest_state.map(|(_, state)| state)
    }

    /// Returns whether the session is dead, and no repair of stored objects can revive it.
    pub(super) fn is_unrecoverable(&self) -> bool {
        self.get_latest_state() == Some(SessionState::Dead)
            && (self.is_deleted || !self.knowledge.has_snapshot)
    }

    /// Returns whether a get has shown that no create of the session succeeded.
    pub(super) fn is_absent(&self) -> bool {
        self.was_absent && !self.knowledge.is_created
    }

    /// Returns the `rollback_count` of the VM that answered a guest request, unless a concurrent
    /// rollback makes it ambiguous.
    pub(super) fn find_rollback_count(
        &self,
        token_epoch: Option<Epoch>,
        before: &Knowledge,
    ) -> Option<u64> {
        match self.bindings.iter().find(|binding| Some(binding.epoch) == token_epoch) {
            Some(binding) => Some(binding.rollback_count),
            None if self.rollback_epochs.last() >= Some(&before.bound_epoch) => None,
            None => Some(before.rollback_count),
        }
    }

    /// Returns bounds on a `rollback_count` that [`Self::find_rollback_count`] finds ambiguous.
    pub(super) fn find_rollback_count_range(&self, before: &Knowledge) -> RangeInclusive<u64> {
        let binding = self.bindings.iter().find(|binding| binding.epoch == before.bound_epoch);
        binding.map_or(0, |binding| binding.rollback_count)..=self.count_requested_rollbacks()
    }

    fn count_requested_rollbacks(&self) -> u64 {
        self.rollback_epochs.chunk_by(PartialEq::eq).count() as u64
    }

    /// Records what `operation` authorizes from its invocation on.
    pub(super) fn invoke(&mut self, operation: &Operation) {
        match *operation {
            Operation::Resume { allow_rollback: true, epoch: Some(epoch), .. }
                if !self.knowledge.is_stale(Some(epoch)) =>
            {
                let index = self.rollback_epochs.partition_point(|other| *other <= epoch);
                self.rollback_epochs.insert(index, epoch);
            }
            Operation::Delete { epoch } if !self.knowledge.is_stale(epoch) => {
                self.delete_count += 1;
            }
            Operation::SetIdleTimeout { seconds } => {
                self.idle_timeout.invoke_update(seconds, self.knowledge.view_count);
            }
            _ => {}
        }
    }

    /// Checks the outcome of a lifecycle request that was invoked with the knowledge `before`.
    pub(super) fn complete(
        &mut self,
        operation: &Operation,
        outcome: &Outcome,
        before: &Knowledge,
    ) -> Result<(), Finding> {
        match outcome {
            Outcome::Unknown(_) | Outcome::Answer { .. } => return Ok(()),
            Outcome::Refused(code) => self.check_refusal(operation, *code, before)?,
            Outcome::Done => {
                self.check_accepted_epoch(operation, before)?;
                self.is_deleted = true;
                self.latest_state = Some((u64::MAX, SessionState::Dead));
                self.knowledge.is_permanently_dead = true;
                self.knowledge.is_destroyed = true;
            }
            Outcome::Session(view) => {
                self.check_accepted_epoch(operation, before)?;
                if let Operation::Resume { epoch, .. } = *operation
                    && (Some(view.epoch) == epoch || view.rollback_count == before.rollback_count)
                {
                    self.withdraw_rollback_request(operation, before);
                }
                check_view(operation, view, before)?;
                self.check_death(operation, view, before)?;
                self.learn_view(operation, view, before);
                self.idle_timeout.check_value(view.idle_timeout_seconds, before.view_count)?;
                self.check_binding(view)?;
                self.check_snapshot(view, before)?;
            }
        }
        let requested_count = self.count_requested_rollbacks();
        require!(
            self.knowledge.rollback_count <= requested_count,
            UnrequestedRollback,
            "rollback_count is {}, but clients requested a rollback at {requested_count} epochs",
            self.knowledge.rollback_count
        );
        require!(
            !self.is_deleted || self.delete_count > 0,
            UnrequestedDeletion,
            "dead_reason is deleted, but every delete was refused or had a stale epoch"
        );
        Ok(())
    }

    /// Records that `operation` has ended without a rollback, so it authorizes none any more.
    fn withdraw_rollback_request(&mut self, operation: &Operation, before: &Knowledge) {
        if let Operation::Resume { allow_rollback: true, epoch: Some(epoch), .. } = *operation
            && !before.is_stale(Some(epoch))
            && let Ok(index) = self.rollback_epochs.binary_search(&epoch)
        {
            self.rollback_epochs.remove(index);
        }
    }

    /// Returns whether a rollback at `epoch` may have produced the binding that was current at
    /// `before`, or one that was still to come.
    fn is_rollback_repeatable(&self, epoch: Epoch, before: &Knowledge) -> bool {
        self.rollback_epochs.contains(&epoch)
            && !self.bindings.iter().any(|it| epoch < it.epoch && it.epoch < before.epoch)
    }

    pub(super) fn check_refusal(
        &mut self,
        operation: &Operation,
        code: ErrorCode,
        before: &Knowledge,
    ) -> Result<(), Finding> {
        self.withdraw_rollback_request(operation, before);
        match *operation {
            Operation::Delete { epoch } if !before.is_stale(epoch) => self.delete_count -= 1,
            Operation::Get => {
                require!(
                    code != ErrorCode::NotFound || !before.is_created,
                    UnrequestedDeletion,
                    "get returned not_found after the session was created"
                );
                self.was_absent = code == ErrorCode::NotFound;
            }
            _ => {}
        }
        // A pinned resume also gets `not_found` for its host, and a guest for an unknown path.
        let names_only_session = !matches!(
            operation,
            Operation::Resume { host: Some(_), .. } | Operation::Guest { epoch: Some(_), .. }
        );
        let may_be_deleted = self.delete_count > 0 || self.is_deleted;
        require!(
            code != ErrorCode::NotFound
                || !before.is_created
                || !names_only_session
                || may_be_deleted,
            UnrequestedDeletion,
            "a request was refused with not_found after the session was created"
        );
        require!(
            code != ErrorCode::SessionDead
                || !before.has_snapshot
                || self.is_damage_allowed
                || may_be_deleted,
            NeedlessDeath,
            "a request was refused with session_dead, but the session has a saved snapshot"
        );
        Ok(())
    }

    fn check_accepted_epoch(
        &self,
        operation: &Operation,
        before: &Knowledge,
    ) -> Result<(), Finding> {
        let epoch = match *operation {
            // A repeat of an accepted rollback or delete succeeds with its original epoch.
            Operation::Resume { allow_rollback: true, epoch: Some(epoch), .. }
                if self.is_rollback_repeatable(epoch, before) =>
            {
                None
            }
            Operation::Delete { .. } if self.delete_count > 0 => None,
            Operation::Resume { epoch, .. } | Operation::Delete { epoch } => epoch,
            Operation::Evict { epoch } | Operation::Checkpoint { epoch } => Some(epoch),
            Operation::Create
            | Operation::Get
            | Operation::SetIdleTimeout { .. }
            | Operation::Guest { .. } => None,
        };
        require!(
            !before.is_stale(epoch),
            StaleEpochAccepted,
            "{operation:?} succeeded, but epoch {} was known before it was sent",
            before.epoch
        );
        Ok(())
    }

    fn learn_view(&mut self, operation: &Operation, view: &SessionView, before: &Knowledge) {
        let min_token_epoch = match view.state {
            SessionState::Idle | SessionState::Unreachable => Epoch(view.epoch.0.saturating_add(1)),
            SessionState::Resuming => view.epoch,
            // Only a resume waits until the host has applied the epoch.
            SessionState::Active if matches!(operation, Operation::Resume { .. }) => view.epoch,
            _ => Epoch(0),
        };
        let known = &mut self.knowledge;
        known.view_count += 1;
        known.epoch = known.epoch.max(view.epoch);
        if view.binding_host.is_some() {
            known.bound_epoch = known.bound_epoch.max(view.epoch);
        }
        known.rollback_count = known.rollback_count.max(view.rollback_count);
        known.min_token_epoch = known.min_token_epoch.max(min_token_epoch);
        known.is_created |= view.state != SessionState::Resuming;
        known.has_snapshot |= view.saved_snapshot.is_some();
        known.is_permanently_dead |= is_permanently_dead(view);
        if let Operation::SetIdleTimeout { seconds } = *operation {
            self.idle_timeout.acknowledge_update(seconds, before.view_count, known.view_count);
        }
        self.is_deleted |= view.dead_reason == Some(DeadReason::Deleted);
        if self.latest_state.is_none_or(|(requested_at, _)| requested_at <= before.view_count) {
            self.latest_state = Some((before.view_count, view.state));
        }
    }

    fn check_death(
        &self,
        operation: &Operation,
        view: &SessionView,
        before: &Knowledge,
    ) -> Result<(), Finding> {
        let has_snapshot = view.saved_snapshot.is_some();
        match view.dead_reason {
            // A session whose snapshot is corrupt shows `host_lost` while its VM may return.
            Some(DeadReason::SnapshotCorrupt | DeadReason::HostLost | DeadReason::VmUnsavable)
                if self.is_damage_allowed && has_snapshot => {}
            Some(
                reason @ (DeadReason::VmExited | DeadReason::HostLost | DeadReason::VmUnsavable),
            ) => {
                require!(
                    !has_snapshot && !must_have_snapshot(operation, before),
                    NeedlessDeath,
                    "dead_reason is {reason}, but the session has a saved snapshot"
                );
            }
            reason => {
                require!(
                    reason != Some(DeadReason::SnapshotCorrupt),
                    SnapshotCorrupt,
                    "dead_reason is snapshot_corrupt at epoch {}",
                    view.epoch
                );
            }
        }
        Ok(())
    }

    fn check_binding(&mut self, view: &SessionView) -> Result<(), Finding> {
        let SessionView { epoch, rollback_count, binding_host: Some(ref host), .. } = *view else {
            return Ok(());
        };
        if let Some(known) = self.bindings.iter().find(|binding| binding.epoch == epoch) {
            require!(
                known.host == *host && known.rollback_count == rollback_count,
                ConflictingBinding,
                "epoch {epoch} is bound to {host} with rollback_count {rollback_count}, and to {} \
                 with rollback_count {}",
                known.host,
                known.rollback_count
            );
        } else {
            let binding = KnownBinding { epoch, host: host.clone(), rollback_count };
            push_recent(&mut self.bindings, binding);
        }
        Ok(())
    }

    /// Snapshot ids are opaque, so one is known to be older than another only if it was received
    /// before the other was requested.
    fn check_snapshot(&mut self, view: &SessionView, before: &Knowledge) -> Result<(), Finding> {
        let Some(id) = &view.saved_snapshot else { return Ok(()) };
        let now = self.knowledge.view_count;
        for known in &mut self.snapshots {
            if known.id == *id {
                require!(
                    known.superseded_at.is_none_or(|time| time > before.view_count),
                    SnapshotRegressed,
                    "saved_snapshot is {id} again after a newer snapshot was reported"
                );
            } else if known.first_seen_at <= before.view_count {
                known.superseded_at.get_or_insert(now);
            }
        }
        if self.snapshots.iter().all(|known| known.id != *id) {
            let snapshot =
                KnownSnapshot { id: id.clone(), first_seen_at: now, superseded_at: None };
            push_recent(&mut self.snapshots, snapshot);
        }
        Ok(())
    }
}

fn is_permanently_dead(view: &SessionView) -> bool {
    view.state == SessionState::Dead
        && !matches!(
            view.dead_reason,
            Some(DeadReason::HostLost | DeadReason::SnapshotCorrupt | DeadReason::VmUnsavable)
        )
}

fn must_have_snapshot(operation: &Operation, before: &Knowledge) -> bool {
    before.has_snapshot || matches!(operation, Operation::Checkpoint { .. })
}

fn check_view(
    operation: &Operation,
    view: &SessionView,
    before: &Knowledge,
) -> Result<(), Finding> {
    let SessionView { state, epoch, rollback_count, .. } = *view;
    let has_snapshot = view.saved_snapshot.is_some();
    require!(
        epoch >= before.epoch && rollback_count >= before.rollback_count,
        EpochRegressed,
        "epoch {epoch} and rollback_count {rollback_count} were reported after {} and {}",
        before.epoch,
        before.rollback_count
    );
    require!(
        !before.is_permanently_dead || is_permanently_dead(view),
        DeadRevived,
        "the session is {state} at epoch {epoch} after it was permanently dead"
    );
    let is_active = state == SessionState::Active;
    require!(
        is_active == view.binding_host.is_some()
            && (is_active || !matches!(operation, Operation::Resume { .. })),
        ConflictingBinding,
        "{operation:?} returned state {state} with binding {:?}",
        view.binding_host
    );
    require!(
        has_snapshot || state != SessionState::Idle,
        IdleWithoutSnapshot,
        "the session is idle at epoch {epoch}, and saved_snapshot is null"
    );
    require!(
        has_snapshot || !must_have_snapshot(operation, before) || state == SessionState::Dead,
        SnapshotRegressed,
        "saved_snapshot is null at epoch {epoch} after a snapshot was saved"
    );
    Ok(())
}
