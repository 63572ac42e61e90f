//! Checks that a host which is cut off from the coordinators keeps saving, and that a rollback uses that (R23).

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use sandplane_lifecycle::{
    Incarnation, Session, SessionState, SnapshotId, UnreportedSnapshot, VmId,
};
use sandplane_snapshot::decode_unreported_hint;
use sandplane_testpoint::record_coverage;

use super::truth::SessionTruth;
use super::{Finding, require};

/// The hints of a session's unreported snapshots.
#[derive(Default)]
pub(crate) struct UnreportedTruth {
    /// Those in the store.
    hints: BTreeMap<SnapshotId, UnreportedSnapshot>,
    /// Those that were stored when its VM last lost its lease. Each consent to a rollback follows that.
    hints_at_loss: BTreeMap<SnapshotId, UnreportedSnapshot>,
}

/// Returns whether `key` is that of the hint of an unreported snapshot.
pub(super) fn is_unreported_hint(key: &str) -> bool {
    key.ends_with("/unreported")
}

/// Returns whether the snapshot `id`, which `hint` names, builds on the saved snapshot of `record`.
fn is_successor(record: &Session, id: SnapshotId, hint: &UnreportedSnapshot) -> bool {
    [hint.saved_id, hint.parent_id.or(hint.saved_id)].contains(&record.saved_id())
        && record.is_newer_capture(id)
}

impl UnreportedTruth {
    /// Applies the present contents of the hint of snapshot `id`.
    pub(super) fn observe_hint(&mut self, id: SnapshotId, data: Option<&[u8]>) {
        match data.and_then(decode_unreported_hint) {
            Some(hint) => self.hints.insert(id, hint),
            None => self.hints.remove(&id),
        };
    }

    /// Checks that a rollback which the change to `record` starts gives up no unreported snapshot.
    pub(super) fn check_rollback(
        &mut self,
        (previous, record): (Option<&Session>, &Session),
        may_be_damaged: impl Fn() -> bool,
    ) -> Result<(), Finding> {
        let Some(previous) = previous else { return Ok(()) };
        if matches!(previous.state(), SessionState::Active | SessionState::Evicting) {
            self.hints_at_loss.clone_from(&self.hints);
            return Ok(());
        }
        let is_rollback = record.state() == SessionState::Resuming
            && (previous.is_rollback_required() || previous.dead_reason().is_some())
            && !previous.needs_search();
        let ignored_hint =
            self.hints_at_loss.iter().rfind(|(id, hint)| is_successor(record, **id, hint));
        require!(
            !is_rollback || ignored_hint.is_none() || may_be_damaged(),
            P4,
            "unreported_snapshot_ignored",
            "a rollback starts from snapshot {:?}, but the store has {ignored_hint:?}",
            record.saved_id()
        );
        Ok(())
    }
}

/// What a host must have learned before a partition to save a VM during it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct SaveSettings {
    pub(super) incarnation: Incarnation,
    pub(super) max_age: Duration,
}

/// The ages of the writes that the death of a host would lose, by a clock that runs only while that host is cut off
/// and nothing else delays its saves.
#[derive(Default)]
pub(super) struct PartitionWatch {
    settings: Option<SaveSettings>,
    vm: Option<VmId>,
    /// The host may have other settings until then.
    outdated_until: Duration,
    clock: Duration,
    /// The last write sequence at each sample with new writes, and the clock at that sample.
    writes: VecDeque<(u64, Duration)>,
}

impl PartitionWatch {
    /// Returns whether the host knows `settings`. It learns of a change within `delay` after `obstruction_end`.
    pub(super) fn track_settings(
        &mut self,
        (vm, settings): (VmId, Option<SaveSettings>),
        (now, delay): (Duration, Duration),
        obstruction_end: Duration,
    ) -> bool {
        let is_changed = std::mem::replace(&mut self.settings, settings) != settings;
        if self.vm.replace(vm) != Some(vm) {
            self.writes.clear();
        }
        if is_changed {
            self.outdated_until = now + delay;
            self.writes.clear();
        }
        if now < self.outdated_until {
            self.outdated_until = self.outdated_until.max(obstruction_end);
        }
        settings.is_some() && self.outdated_until <= now
    }

    /// Advances the clock by `elapsed`, and checks that a rollback would keep each write that is older than `max_age`.
    pub(super) fn check_writes(
        &mut self,
        (record, truth): (&Session, &SessionTruth),
        elapsed: Duration,
        max_age: Duration,
    ) -> Result<(), Finding> {
        self.clock += elapsed;
        let answered_sequence = truth.get_activated_vm().map_or(0, |vm| vm.answered_sequence);
        if self.writes.back().is_none_or(|(sequence, _)| *sequence < answered_sequence) {
            self.writes.push_back((answered_sequence, self.clock));
        }
        let hints = truth.unreported.hints.iter().filter(|(id, it)| is_successor(record, **id, it));
        let contents = hints.filter_map(|(id, _)| truth.captures.get(id).copied());
        let sequences = contents.chain(truth.get_saved_contents()).map(|it| it.write_sequence);
        let stored_sequence = sequences.max().unwrap_or(0);
        self.writes.retain(|(sequence, _)| *sequence > stored_sequence);
        let Some(&(sequence, time)) = self.writes.front() else { return Ok(()) };
        let age = self.clock - time;
        if age > max_age / 4 {
            record_coverage("cut_off_write_watched");
        }
        require!(
            age <= max_age,
            P4,
            "cut_off_host_stopped_saving",
            "a rollback would lose write_sequence {sequence}, although only a partition from the coordinators has \
             obstructed its host for {age:?}; the bound is {max_age:?}"
        );
        Ok(())
    }
}
