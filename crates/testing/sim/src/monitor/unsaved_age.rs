//! Checking throughout a run that each session's acknowledged writes are saved in time (R23).
//!
//! A host must capture a write within half of `max_unsaved_age`. The other half is for the upload. So each session
//! has a clock that stops while its host cannot start a capture, and a write's age is read from that clock.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use sandplane_lifecycle::{Epoch, Incarnation, Intent, MigrationVms, Session, SnapshotId, VmId};
use sandplane_testpoint::record_coverage;

use super::unreported::{PartitionWatch, SaveSettings};
use super::{Finding, MonitorState, SessionTruth, require};
use crate::{Cluster, FaultKind, Node};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// Without a fault, a report is committed and its host has the new assignment within this time.
const ASSIGNMENT_DELAY: Duration = Duration::from_secs(1);
/// A fault's delayed messages, stalled operations and retry delays end within this time after it.
const FAULT_RECOVERY_TIME: Duration = Duration::from_secs(16);
/// One measurement counts twice, can wait for another operation, and can be repeated once.
const OPERATIONS_PER_CAPTURE: u32 = 6;

/// The faults that the next sample must consider, also if they have ended since the previous one.
#[derive(Default)]
pub(crate) struct FaultLog {
    active: Vec<FaultKind>,
    recent: Vec<FaultKind>,
    pub(super) has_had_damaged_reads: bool,
}

impl FaultLog {
    pub(crate) fn set_active_faults(&mut self, faults: Vec<FaultKind>) {
        self.recent.extend(faults.iter().cloned());
        self.has_had_damaged_reads |=
            faults.iter().any(|it| matches!(it, FaultKind::DamagedReads(_)));
        self.active = faults;
    }

    fn take_recent_faults(&mut self) -> Vec<FaultKind> {
        std::mem::replace(&mut self.recent, self.active.clone())
    }
}

/// How a fault can delay the captures of one host.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Obstruction {
    /// The host may not learn that its upload is recorded, or of any other change of its assignment.
    Assignments,
    /// The host may be unable to capture a VM.
    Captures,
}

/// Returns how `kind` affects host `number`. The effects of an agent's restart, of a drain and of the store's
/// speed on a VM are read from the state instead.
fn find_obstruction(kind: &FaultKind, number: usize) -> Option<Obstruction> {
    let is_other_host = kind.clone().find_host().is_some_and(|other| other != number);
    match kind {
        FaultKind::Partition { .. } => Some(Obstruction::Assignments),
        FaultKind::WrongStore(_) | FaultKind::DamagedObjects(..) | FaultKind::DamagedReads(_) => {
            Some(Obstruction::Captures)
        }
        _ if is_other_host => None,
        FaultKind::Pause(Node::Host(_))
        | FaultKind::FullDisk(Node::Host(_))
        | FaultKind::Suspend(_)
        | FaultKind::StoppedVms(_)
        | FaultKind::EndedCaptures(_)
        | FaultKind::LostPages(..)
        | FaultKind::VmErrors(..)
        | FaultKind::CorruptHostReads(_) => Some(Obstruction::Captures),
        FaultKind::Crash { node: Node::Host(_), .. }
        | FaultKind::StalledSync(Node::Host(_))
        | FaultKind::FailedSync(Node::Host(_))
        | FaultKind::VmCrash(_)
        | FaultKind::MessageDuplication(_)
        | FaultKind::WallClockStep(..)
        | FaultKind::Verification
        | FaultKind::Drain(_)
        | FaultKind::StoreErrors(_)
        | FaultKind::StoreThrottling(_)
        | FaultKind::StoreCongestion(_)
        | FaultKind::StoreOutage
        | FaultKind::StorePartition(_) => None,
        _ => Some(Obstruction::Assignments),
    }
}

/// Returns whether `kind` keeps every grant from host `number`.
fn is_host_cut_off(cluster: &Cluster, kind: &FaultKind, number: usize) -> bool {
    let FaultKind::Partition { sources, destinations, .. } = kind else { return false };
    [(sources, destinations), (destinations, sources)].into_iter().any(|(side, other_side)| {
        side.contains(&Node::Host(number))
            && cluster.list_replicas().all(|it| other_side.contains(&it))
    })
}

/// Returns whether `kind` can delay an upload of host `number` between its requests.
fn may_delay_uploads(kind: &FaultKind, number: usize) -> bool {
    match kind {
        FaultKind::StorePartition(nodes) => nodes.contains(&Node::Host(number)),
        FaultKind::StoreErrors(_)
        | FaultKind::StoreThrottling(_)
        | FaultKind::StoreCongestion(_)
        | FaultKind::SlowHostLinks(_)
        | FaultKind::SealedTimeline
        | FaultKind::StoreOutage => true,
        _ => false,
    }
}

/// The part of a session whose changes its host must learn of before it can start a capture.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Version {
    epoch: Epoch,
    incarnation: Incarnation,
    saved_id: Option<SnapshotId>,
    newest_capture: Option<SnapshotId>,
    migration: Option<MigrationVms>,
    max_age: Duration,
}

/// The writes that were acknowledged between two samples.
struct Writes {
    last_sequence: u64,
    /// True time of the sample.
    time: Duration,
    /// The session's clock at the sample.
    clock: Duration,
}

#[derive(Default)]
struct SessionWatch {
    vm: Option<VmId>,
    version: Option<Version>,
    /// The sum of the times in which the host could have started a capture.
    clock: Duration,
    /// The host may have an outdated assignment until then.
    outdated_until: Duration,
    unsaved_writes: VecDeque<Writes>,
    /// The last sample without the migration in progress. `None` before version 6 of the rules, without which no
    /// snapshot can be recorded during a migration.
    migration_start: Option<Duration>,
    /// The first sample with a capture that is newer than the saved snapshot.
    upload_start: Option<Duration>,
    /// Whether a checkpoint may have been too slow during the migration in progress, whose transfer then has priority.
    may_transfer_first: bool,
    partition: PartitionWatch,
}

/// The times until which faults can affect one host.
#[derive(Clone, Copy, Default)]
struct ObstructionEnds {
    assignments: Duration,
    captures: Duration,
    uploads: Duration,
    /// Whether the host has no contact with any replica at present.
    is_cut_off: bool,
}

/// Samples every session. Never completes.
pub(crate) async fn watch_unsaved_ages(cluster: Cluster) {
    let mut watches = BTreeMap::<_, SessionWatch>::new();
    let mut ends = vec![ObstructionEnds::default(); cluster.config().host_count];
    let mut replica_count = 0;
    loop {
        cluster.world().sleep(SAMPLE_INTERVAL).await;
        let (now, faults) =
            (cluster.world().now(), cluster.monitor().state.lock().fault_log.take_recent_faults());
        let running_count =
            cluster.list_replicas().filter(|&node| cluster.is_running(node)).count();
        let has_replica_change =
            std::mem::replace(&mut replica_count, running_count) != running_count;
        for (number, ends) in (1..).zip(&mut ends) {
            let has_obstruction = |expected| {
                faults.iter().any(|kind| find_obstruction(kind, number) == Some(expected))
            };
            ends.is_cut_off = faults.iter().any(|kind| is_host_cut_off(&cluster, kind, number));
            if faults.iter().any(|kind| may_delay_uploads(kind, number)) {
                ends.uploads = now + FAULT_RECOVERY_TIME;
            }
            if has_obstruction(Obstruction::Captures) {
                ends.captures = now + FAULT_RECOVERY_TIME;
            }
            if has_obstruction(Obstruction::Assignments) || has_replica_change {
                ends.assignments = now + FAULT_RECOVERY_TIME;
            }
        }
        let running_hosts: Vec<_> =
            (1..=ends.len()).map(|it| cluster.is_running(Node::Host(it))).collect();
        let MonitorState { committed, sessions, .. } = &*cluster.monitor().state.lock();
        for (id, truth) in sessions {
            let (record, vm) = (committed.get_session(id), truth.get_activated_vm());
            let vm = vm.filter(|vm| vm.process.is_some() && !vm.is_discarded);
            let Some((record, vm)) =
                record.zip(vm).filter(|_| committed.recovery_phase().is_none())
            else {
                watches.remove(id);
                continue;
            };
            let incarnation =
                committed.get_host(&cluster.get_host_id(vm.host)).map(|host| host.incarnation());
            let agent = incarnation.filter(|_| running_hosts[vm.host - 1]);
            let watch = watches.entry(id.clone()).or_default();
            let result = watch.check_sample(
                &cluster,
                (&record, truth),
                agent,
                ends[vm.host - 1],
                committed.has_version6_rules(),
            );
            cluster.monitor().report_result(Some(id), result);
        }
    }
}

impl SessionWatch {
    /// `agent` is the incarnation of the VM's host, while an agent runs there.
    fn check_sample(
        &mut self,
        cluster: &Cluster,
        (record, truth): (&Session, &SessionTruth),
        agent: Option<Incarnation>,
        ends: ObstructionEnds,
        has_version6_rules: bool,
    ) -> Result<(), Finding> {
        let (now, config) = (cluster.world().now(), cluster.config());
        let Some(vm) = truth.get_activated_vm() else { return Ok(()) };
        let Some((_, assignment)) = record.assignments().find(|(_, it)| it.vm == vm.key.vm) else {
            return Ok(());
        };
        let default_age = Some(config.checkpoints.max_unsaved_age)
            .filter(|_| !config.checkpoints.interval.is_zero());
        let max_age = record.max_unsaved_age().or(default_age).unwrap_or_default();
        let version = Version {
            epoch: record.epoch(),
            incarnation: assignment.incarnation,
            saved_id: record.saved_id(),
            newest_capture: vm.captures.keys().next_back().copied(),
            migration: assignment.migration,
            max_age,
        };
        let previous = self.version.replace(version);
        let has_moved = self.vm.replace(vm.key.vm) != Some(vm.key.vm);
        let has_migrated = has_moved && truth.migration.destinations.contains(&vm.key.vm);
        if max_age.is_zero() || (has_moved && !has_migrated) {
            self.unsaved_writes.clear();
        }
        self.update_writes(truth, vm.answered_sequence, now);

        let open_capture = vm.process.as_ref().and_then(|process| process.get_open_capture());
        let cannot_capture =
            !matches!(assignment.intent, Intent::Serve { .. } | Intent::Evict { .. })
                || agent != Some(assignment.incarnation)
                || assignment.is_rewrite_required
                || now < ends.captures;
        let is_uploading =
            version.newest_capture > version.saved_id || assignment.is_save_unarchived;
        self.upload_start = self.upload_start.filter(|_| !has_moved).or(Some(now));
        let is_upload_slow = self.upload_start.is_some_and(|time| now - time > max_age / 4);
        self.upload_start.take_if(|_| !is_uploading);
        let could_transfer_first = self.may_transfer_first;
        self.may_transfer_first = assignment.migration.is_some()
            && (could_transfer_first
                || is_upload_slow
                || cannot_capture
                || now < ends.assignments
                || self.migration_start.is_none());
        let is_obstructed = cannot_capture
            || !vm.can_run()
            || open_capture.is_some_and(|id| !id.to_stored_id().is_migration_round())
            || assignment.is_save_unarchived
            || self.may_transfer_first;
        if is_obstructed || previous != Some(version) {
            self.outdated_until = now + ASSIGNMENT_DELAY;
        }
        if now < self.outdated_until {
            self.outdated_until = self.outdated_until.max(ends.assignments);
        } else {
            self.clock += SAMPLE_INTERVAL;
        }

        let (min_rate, max_rate) = config.get_clock_rate_range();
        let operation_time = *config.vm_latencies.control.end() + config.max_task_delay;
        let max_delay = (max_age / 2).div_f64(min_rate)
            + OPERATIONS_PER_CAPTURE * operation_time
            + 2 * SAMPLE_INTERVAL;
        let settings = SaveSettings { incarnation: assignment.incarnation, max_age };
        let settings = Some(settings).filter(|_| {
            has_version6_rules
                && !max_age.is_zero()
                && !assignment.is_rewrite_required
                && agent == Some(assignment.incarnation)
        });
        let is_informed = self.partition.track_settings(
            (vm.key.vm, settings),
            (now, ASSIGNMENT_DELAY),
            ends.assignments,
        );
        let could_save = is_informed
            && ends.is_cut_off
            && ends.captures.max(ends.uploads) <= now
            && vm.can_run()
            && open_capture.is_none()
            && vm.put_count == 0;
        // The host notices a missing record within a quarter of the age, and polls for that.
        self.partition.check_writes(
            (record, truth),
            if could_save { SAMPLE_INTERVAL } else { Duration::ZERO },
            max_delay + (max_age / 2).div_f64(min_rate),
        )?;
        let migration_start = self.migration_start;
        if assignment.migration.is_none() {
            self.migration_start = has_version6_rules.then_some(now);
        }
        let Some(oldest) = self.unsaved_writes.front().filter(|_| !max_age.is_zero()) else {
            return Ok(());
        };
        let age = self.clock - oldest.clock;
        if age > max_age / 4 {
            record_coverage("unsaved_write_watched");
        }
        require!(
            age <= max_delay,
            P4,
            "max_unsaved_age_exceeded",
            "VM {} acknowledged write_sequence {} at {:?}, and its host has not captured that in {age:?} without an \
             obstruction; max_unsaved_age is {max_age:?}",
            vm.key.vm,
            oldest.last_sequence,
            oldest.time
        );
        if !has_migrated {
            return Ok(());
        }
        let migration_start = migration_start.unwrap_or_default();
        // The source waits for the checkpoint for half of `max_age`.
        let is_premature = !could_transfer_first
            && oldest.time + max_delay < migration_start
            && now - migration_start < (max_age / 2).div_f64(max_rate);
        require!(
            !is_premature,
            P4,
            "migrations_delay_checkpoint",
            "VM {} has received writes whose checkpoint was due before its migration",
            vm.key.vm
        );
        Ok(())
    }

    /// Adds the writes up to `answered_sequence`, and removes the saved ones.
    fn update_writes(&mut self, truth: &SessionTruth, answered_sequence: u64, now: Duration) {
        if self.unsaved_writes.back().is_none_or(|last| last.last_sequence < answered_sequence) {
            let writes = Writes { last_sequence: answered_sequence, time: now, clock: self.clock };
            self.unsaved_writes.push_back(writes);
        }
        let saved_sequence = truth.get_saved_contents().map_or(0, |saved| saved.write_sequence);
        self.unsaved_writes.retain(|writes| writes.last_sequence > saved_sequence);
    }
}
