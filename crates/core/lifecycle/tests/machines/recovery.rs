//! Recovery from a backup, and the epoch alarm.

mod adoption;
mod search;

use std::time::Duration;

use sandplane_lifecycle::*;
use sandplane_testpoint::run_with_planted_bug;

use crate::fixture::*;

const UNIX_MICROS: u64 = 1_800_000_000_000_000;
const WRITTEN: VmContents = VmContents::Written(VmSize::DEFAULT);

fn create_snapshot_id(vm: u64) -> SnapshotId {
    SnapshotId { vm: VmId(vm), incarnation: Incarnation(1), sequence: 100 }
}

/// Returns a complete manifest of version 3 that VM `vm` of session `s` wrote.
fn create_manifest(vm: u64) -> FoundManifest {
    let origin = SnapshotOrigin::Session { session: get_session_id(), id: create_snapshot_id(vm) };
    let snapshot = SnapshotRef { origin, manifest: ManifestDigest::new(1, [1; 32]) };
    let found = FoundSnapshot { snapshot, size: VmSize::DEFAULT, template: None };
    FoundManifest { found, lineage: None, is_complete: true }
}

fn create_template(platform: Option<&str>) -> Template {
    let (name, platform) = (parse_name::<TemplateName>("base"), platform.map(parse_name));
    let origin = SnapshotOrigin::Template { name: name.clone(), upload_id: 1, platform };
    let snapshot = SnapshotRef { origin, manifest: ManifestDigest::new(1, [2; 32]) };
    Template { name, size: VmSize::DEFAULT, snapshot }
}

fn create_lineage(first_epoch: u64) -> SessionLineage {
    SessionLineage { first_epoch: Epoch(first_epoch), ..SessionLineage::default() }
}

fn trace_vm(base: Option<SnapshotRef>, lineage: Option<SessionLineage>) -> VmContents {
    VmContents::Traced(VmSize::DEFAULT, Box::new(VmOrigin { base, lineage }))
}

impl Fixture {
    /// Returns a cluster in which session `s` of the template `base` is saved and active on host `a`.
    fn with_template_session() -> Self {
        let mut fixture = Self::new();
        fixture.commit(CatalogCommand::AddTemplate(create_template(None)));
        let metadata = [("owner".to_owned(), "first".to_owned())].into();
        let template = Some(parse_name("base"));
        fixture.commit(SessionCommand::Create(
            NewSession { template, metadata, ..create_request("s") },
            None,
        ));
        fixture.report("a", VmEvent::Restored);
        fixture.report("a", fixture.create_stored_event("a", SnapshotPurpose::Checkpoint));
        fixture
    }

    fn register_linux_host(&mut self, host: &str) {
        let Command::Host(HostCommand::Register(registration)) = self.create_registration(host)
        else {
            panic!("the command is not a registration")
        };
        let platform = Some(parse_name("qemu_anycpu"));
        self.commit(HostCommand::Register(Registration { platform, ..registration }));
        self.report_inventory(
            host,
            VmInventory { sequence: 1, is_reported: true, ..VmInventory::default() },
        );
    }

    fn begin_recovery(&mut self, unix_micros: u64) {
        self.state.mark_restored();
        let lease_duration = Duration::from_secs(1);
        self.commit(RecoveryCommand::Recover(RecoveryStep::Begin { unix_micros, lease_duration }));
    }

    /// Recovers with a store whose newest snapshot of session `s` is by VM `snapshot_vm`.
    pub(crate) fn recover(&mut self, snapshot_vm: Option<u64>) {
        let manifest = snapshot_vm.map(|vm| SearchResult::Manifest(create_manifest(vm).into()));
        let has_record = self.state.get_session(&get_session_id()).is_some();
        self.recover_with(manifest.or(has_record.then_some(SearchResult::NoManifest)));
    }

    /// Recovers with a search that gives `result` for session `s`, or that does not meet its id.
    fn recover_with(&mut self, result: Option<SearchResult>) {
        self.begin_recovery(UNIX_MICROS);
        self.register_host("a");
        self.register_host("b");
        let sessions = Vec::from_iter(result.map(|result| (get_session_id(), result)));
        self.commit(RecoveryCommand::Recover(RecoveryStep::RecordSearch {
            unix_millis: 0,
            sessions,
        }));
        self.commit(RecoveryCommand::Recover(RecoveryStep::StartAdoption));
        self.commit(RecoveryCommand::Recover(RecoveryStep::Finish));
    }

    /// Records that session `s` has no tombstone, if that must be looked up.
    fn look_up_session(&mut self) {
        let session = get_session_id();
        if let Some(removal_index) = self.state.get_required_lookup(&session) {
            self.commit(SessionCommand::RecordLookup {
                session,
                removal_index,
                has_tombstone: false,
            });
        }
    }

    /// Reports an unassigned VM, and returns the intent that `host` then has for it.
    fn report_unassigned(&mut self, host: &str, vm: u64, contents: VmContents) -> Option<Intent> {
        self.look_up_session();
        let event = VmEvent::Unassigned(contents);
        let report = VmReport { session: get_session_id(), vm: VmId(vm), epoch: Epoch(vm), event };
        self.commit(self.wrap_report(host, report));
        self.get_intent(host, vm)
    }

    fn get_intent(&self, host: &str, vm: u64) -> Option<Intent> {
        let assignments = self.get_host(host).get_assignment_update(LogIndex(0)).assignments;
        assignments.iter().find(|it| it.vm == VmId(vm)).map(|it| it.intent)
    }

    fn accept_rollback(&mut self) {
        self.commit(create_rollback(self.get_session().epoch().0));
    }
}

#[test]
fn restored_state_refuses_commands_until_their_phase() {
    let mut fixture = Fixture::with_saved_session();
    fixture.state.mark_restored();
    let registration = fixture.create_registration("c");
    for command in [
        registration,
        Command::Recovery(RecoveryCommand::Recover(RecoveryStep::Finish)),
        create_rollback(1),
    ] {
        assert!(fixture.assert_no_effect(command).is_err());
    }
    fixture.begin_recovery(UNIX_MICROS);
    let lease_duration = Timeouts::default().lease_duration;
    assert_eq!(fixture.state.recovery_phase(), Some(RecoveryPhase::Reconciling { lease_duration }));
    fixture.register_host("c");
    fixture.commit(RecoveryCommand::Recover(RecoveryStep::StartAdoption));
    for command in [
        create_rollback(UNIX_MICROS),
        Command::Session(SessionCommand::Create(create_request("t"), None)),
    ] {
        assert_eq!(fixture.assert_no_effect(command), Err(Refusal::Recovering));
    }
}

#[test]
fn counters_exceed_the_backup_and_an_earlier_restore_of_it() {
    let get_epoch = |unix_micros| {
        let mut fixture = Fixture::with_saved_session();
        fixture.begin_recovery(unix_micros);
        let epoch = fixture.get_session().epoch().0;
        fixture.register_host("new");
        assert_eq!(fixture.get_host("new").incarnation().0, epoch + 1);
        assert_eq!(fixture.get_host("a").incarnation().0, epoch);
        assert_eq!(fixture.get_session().rollback_count(), epoch);
        assert_eq!(fixture.get_session().reboot_count(), epoch);
        assert_eq!(fixture.get_session().idle_timeout_generation(), Generation(epoch));
        epoch
    };
    assert!(get_epoch(0) > 1 << 32);
    assert_eq!(get_epoch(UNIX_MICROS + 1_000_000), get_epoch(UNIX_MICROS) + 1_000_000);
    assert!(get_epoch(u64::MAX) < 1 << 53);
}

#[test]
fn counter_floor_exceeds_every_stored_one_whatever_the_backup_and_the_clock() {
    let first_backup = Fixture::with_saved_session();
    let mut restored = Fixture::with_saved_session();
    restored.recover(None);
    let mut stored_floor = UNIX_MICROS;
    for (backup, unix_micros) in
        [(&restored, UNIX_MICROS), (&restored, UNIX_MICROS), (&first_backup, 0)]
    {
        let mut fixture = Fixture {
            scheduler: Default::default(),
            state: backup.state.clone(),
            index: backup.index,
        };
        let floor = fixture.state.choose_counter_floor(unix_micros, stored_floor);
        assert!(floor >= stored_floor + (1 << 32), "{floor} after {stored_floor}");
        fixture.begin_recovery(floor);
        assert_eq!(fixture.get_session().epoch(), Epoch(floor));
        stored_floor = floor;
    }
    let choose_floor = || restored.state.choose_counter_floor(UNIX_MICROS, stored_floor);
    assert!(run_with_planted_bug("r1_restore_repeats_counters", choose_floor) < stored_floor);
}

#[test]
fn later_restore_with_the_same_stored_floor_chooses_a_higher_floor() {
    let mut restored = Fixture::with_saved_session();
    restored.recover(None);
    for backup in [Fixture::with_saved_session(), restored] {
        for stored_floor in [0, UNIX_MICROS, UNIX_MICROS + (50 << 32)] {
            let choose_floor = |seconds: u64| {
                backup.state.choose_counter_floor(UNIX_MICROS + seconds * 1_000_000, stored_floor)
            };
            for seconds in 0..7200 {
                let floors = [seconds, seconds + 1].map(choose_floor);
                assert!(floors[1] >= floors[0] + 1000, "{floors:?} after {seconds} s");
            }
        }
    }
}

#[test]
fn lost_host_stays_lost() {
    let mut fixture = Fixture::new();
    fixture.degrade_lease("a", LeaseState::Lost);
    fixture.begin_recovery(UNIX_MICROS);
    let states = ["a", "b"].map(|host| fixture.get_host(host).state());
    assert_eq!(states, [HostState::Lost, HostState::Expired]);
}

#[test]
fn cleanly_idle_session_requires_a_rollback_and_keeps_its_objects_until_then() {
    let mut fixture = Fixture::with_active_session();
    fixture.evict_completely("a");
    fixture.recover(Some(5));
    assert_eq!(fixture.get_session().saved_id(), Some(create_snapshot_id(5)));
    assert_eq!(fixture.resume(), Err(Refusal::RollbackRequired(Epoch(UNIX_MICROS))));
    assert_eq!(fixture.get_session().retention(), None);
    fixture.accept_rollback();
    assert_eq!(fixture.report_unassigned("b", 6, WRITTEN), None, "the rollback can still fail");
    fixture.report("a", VmEvent::Restored);
    assert!(fixture.get_session().retention().is_some());
    assert_eq!(fixture.report_unassigned("b", 6, WRITTEN), Some(Intent::Retire));
}

#[test]
fn newest_vm_that_has_run_is_saved_and_others_are_retired() {
    let mut fixture = Fixture::with_saved_session();
    fixture.recover(Some(3));
    assert_eq!(fixture.report_unassigned("a", 2, WRITTEN), Some(Intent::Retire));
    assert_eq!(fixture.report_unassigned("a", 9, VmContents::Unknown), None);
    assert_eq!(fixture.report_unassigned("a", 9, VmContents::Disposable), Some(Intent::Retire));
    assert!(matches!(fixture.report_unassigned("a", 3, WRITTEN), Some(Intent::Evict { .. })));
    assert!(matches!(fixture.report_unassigned("b", 7, WRITTEN), Some(Intent::Evict { .. })));
    assert_eq!(fixture.get_intent("a", 3), Some(Intent::Retire));
    assert!(matches!(fixture.resume(), Err(Refusal::RollbackRequired(_))));

    fixture.commit(fixture.create_completion("b"));
    assert_eq!(fixture.get_session().saved_id().map(|id| id.vm), Some(VmId(7)));
    assert_eq!(fixture.get_session().state(), SessionState::Idle);
    assert!(fixture.get_session().is_rollback_required());
}

#[test]
fn rollback_during_the_save_continues_on_the_adopted_vm() {
    let mut fixture = Fixture::new();
    fixture.recover(None);
    fixture.report_unassigned("b", 1, WRITTEN);
    assert!(fixture.get_assignment("b").is_rewrite_required);
    let (rollback, completion) = (create_rollback(UNIX_MICROS + 1), fixture.create_completion("b"));
    assert_eq!(fixture.commit(rollback.clone()).rollback_count, UNIX_MICROS + 1);
    assert_eq!(fixture.commit(rollback).rollback_count, UNIX_MICROS + 1);
    fixture.commit(completion);
    fixture.assert_state(SessionState::Active, UNIX_MICROS + 2);
    assert_eq!(fixture.get_assignment("b").vm, VmId(1));
}

#[test]
fn session_without_a_snapshot_is_dead_until_its_host_returns() {
    let mut fixture = Fixture::with_saved_session();
    fixture.recover(None);
    assert_eq!(fixture.get_session().dead_reason(), Some(DeadReason::HostLost));
    fixture.report_unassigned("a", 1, WRITTEN);
    fixture.commit(fixture.create_completion("a"));
    assert_eq!(fixture.get_session().state(), SessionState::Idle);
}

#[test]
fn id_that_is_created_again_keeps_the_earlier_vm_and_objects_until_its_delete() {
    let mut fixture = Fixture::new();
    fixture.recover(None);
    fixture.look_up_session();
    fixture.commit(SessionCommand::Create(create_request("s"), None));
    fixture.report("a", VmEvent::Restored);
    fixture.assert_state(SessionState::Active, UNIX_MICROS + 1);
    let is_collectable = |fixture: &Fixture| {
        fixture.get_session().retention().unwrap().is_collectable(create_snapshot_id(1))
    };
    assert_eq!(fixture.report_unassigned("b", 1, WRITTEN), None);
    assert!(!is_collectable(&fixture));
    fixture.commit(SessionCommand::Delete(get_session_id(), None));
    assert_eq!(fixture.report_unassigned("b", 1, WRITTEN), Some(Intent::Retire));
    assert!(is_collectable(&fixture));
}

#[test]
fn vm_of_an_unknown_session_raises_an_alarm_that_a_restore_clears() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.report_unassigned("a", 4, WRITTEN), None);
    assert_eq!(fixture.state.epoch_alarm_count(), 1);
    fixture.commit(SessionCommand::Create(create_request("s"), None));
    assert_eq!(fixture.get_session().state(), SessionState::Dead, "no VM id is issued again");
    fixture.recover(None);
    assert_eq!(fixture.state.epoch_alarm_count(), 0);
    assert!(matches!(fixture.report_unassigned("a", 4, WRITTEN), Some(Intent::Evict { .. })));
}

#[test]
fn alarm_stops_a_resume_in_progress_and_a_delete_clears_it() {
    let mut fixture = Fixture::with_active_session();
    fixture.evict_completely("a");
    fixture.resume().unwrap();
    assert_eq!(fixture.report_unassigned("b", 9, WRITTEN), None);
    assert_eq!(fixture.get_intent("a", 2), Some(Intent::Retire));
    assert_eq!(fixture.resume(), Err(Refusal::EpochAlarm));
    fixture.commit(SessionCommand::Delete(get_session_id(), None));
    assert_eq!(fixture.report_unassigned("b", 9, WRITTEN), Some(Intent::Retire));
    assert_eq!(fixture.state.epoch_alarm_count(), 0);
}

#[test]
fn lost_log_of_version_4_stops_every_start_retirement_and_collection_until_a_restore() {
    let mut fixture = Fixture::with_rules(RulesVersion::Version4);
    fixture.commit(SessionCommand::Create(create_request("s"), None));
    fixture.report("a", VmEvent::Restored);
    fixture.evict_completely("a");
    fixture.resume().unwrap();
    let (host, approval) =
        (parse_name("a"), fixture.get_session().retention().unwrap().to_approval());
    let (incarnation, index) = (Incarnation(1), fixture.get_host("a").assignment_index());
    assert_eq!(fixture.state.detect_lost_log(&host, incarnation, index), None);
    assert_eq!(fixture.state.detect_lost_log(&host, Incarnation(0), index.next()), None);
    assert!(fixture.state.detect_lost_log(&host, incarnation.next(), LogIndex(0)).is_some());
    assert!(fixture.state.detect_lost_log(&parse_name("c"), incarnation, LogIndex(0)).is_some());
    let detect = || fixture.state.detect_lost_log(&host, incarnation, index.next());
    assert_eq!(run_with_planted_bug("r14_lost_log_is_ignored", detect), None);
    let detection = detect().unwrap();
    fixture.commit(detection.clone());

    fixture.register_host("a");
    fixture.report("a", VmEvent::Restored);
    fixture.degrade_lease("a", LeaseState::Suspect);
    assert_eq!(fixture.report_unassigned("b", 1, WRITTEN), None);
    assert_eq!(fixture.get_intent("a", 2), Some(Intent::Restore));
    for command in [
        approval,
        create_rollback(2),
        Command::Session(SessionCommand::Create(create_request("t"), None)),
    ] {
        assert_eq!(fixture.assert_no_effect(command), Err(Refusal::LogLost));
    }

    fixture.recover(Some(2));
    assert_eq!(fixture.assert_no_effect(detection), Err(Refusal::StaleObservation));
    assert!(matches!(fixture.report_unassigned("a", 2, WRITTEN), Some(Intent::Evict { .. })));
    fixture.accept_rollback();
}
