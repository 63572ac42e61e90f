//! A log in which each kind of command is accepted.

use std::collections::BTreeSet;
use std::time::Duration;

use sandplane_lifecycle::*;

use crate::fixture::*;

const TIME: Duration = Duration::from_secs(5);
const UNIX_MILLIS: i64 = 1_800_000_000_000;

/// One command, and the state to which it was applied.
pub(crate) struct Step {
    pub(crate) state: ClusterState,
    pub(crate) index: LogIndex,
    pub(crate) command: Command,
    is_accepted: bool,
}

/// Defines `KIND_NAMES` and `get_kind_name`. A new variant does not compile until it is listed here, and then needs a
/// step in [`record_logs`].
macro_rules! define_kinds {
    ($($command:ident in $outer:pat => $kind:ident { $($variant:ident)* $(; $($parent:ident)*)? })*) => {
        const KIND_NAMES: &[&str] = &[$($(concat!(stringify!($kind), "::", stringify!($variant)),)*)*];

        fn get_kind_name(command: &Command) -> &'static str {
            match command {
                $($outer => match $command {
                    $($kind::$variant { .. } => concat!(stringify!($kind), "::", stringify!($variant)),)*
                    $($($kind::$parent { .. } => unreachable!("an earlier arm matches"),)*)?
                })*
            }
        }
    };
}

define_kinds! {
    it in Command::Session(it) => SessionCommand {
        Create Resume Evict ForceDrainEviction Checkpoint UpdateIdleTimeout Delete ApproveCollection ScheduleRemovals
        RemoveRecords RecordLookup UpdateMaxUnsavedAge UpdateRollbackPolicy UpdateNetworkPolicy UpdateExpiryPolicy
        StartRetention Expire PostponeExpiry
    }
    it in Command::Host(it) => HostCommand {
        Register Report ReportInventory SetDraining ClaimDrain ConfirmLost DegradeLease RenewLease RecordSilence Remove
    }
    it in Command::Catalog(it) => CatalogCommand {
        AddTemplate AbandonUpload ReportTemplateDamage ClearTemplateDamage CreateSnapshot DeleteSnapshot Fork EndLoans
        AddBuild UpdateTags RemoveBuild FenceTags
    }
    it in Command::Placement(it) => PlacementCommand { SetHostHealth MoveRestore EvictEarly Migrate }
    it in Command::Integrity(it) => IntegrityCommand {
        RequestVerification RecordVerification ReportSnapshotDamage ClearSnapshotDamage RecordUnreportedSnapshot
    }
    it in Command::Recovery(RecoveryCommand::Recover(it)) => RecoveryStep {
        Begin RecordSnapshots StartAdoption Finish RecordSearch RecordTemplate ApplyHints RecordRegion RecordRemovals
        RecordCatalogEntry RecordMissingBuilds
    }
    it in Command::Recovery(RecoveryCommand::Replay(it)) => ReplayStep {
        AppendImage InstallImage StartSurvey RecordEvidence Conclude AdmitHosts AdmitClients AllowRollbacks StartImport
        RecordWaitCause
    }
    it in Command::Recovery(it) => RecoveryCommand {
        RecordManifest RecordLateSearch RecordLostLog NoteUnrecordedCapture DeferComparison FinishComparison ApplyHint;
        Recover Replay
    }
    it in Command::Store(it) => StoreCommand { RecordAddresses ConfirmStore AbandonTimeline OpenTimeline SealTimeline }
    it in Command::Legacy(it) => LegacyCommand { SetIdleTimeout BindStore RecordStoreAcceptance }
    it in Command::Archive(it) => ArchiveCommand { ConfirmSaves SetActivationWait }
    it in Command::Tenant(it) => TenantCommand {
        Set Delete AddKey RevokeKey SetClosed RecordRemovals WithdrawKeys WithdrawTenant
    }
    it in Command::Cell(it) => CellCommand { Reserve AddMember SetRegion ImportIds FinishImport FenceSnapshotName }
    it in it @ (Command::Initialize(_) | Command::UpgradeRules(_)) => Command {
        Initialize UpgradeRules;
        Session Host Catalog Placement Integrity Recovery Store Legacy Archive Tenant Cell
    }
}

pub(crate) fn create_member(cluster: &str, url: &str) -> CellMember {
    CellMember { cluster: parse_name(cluster), urls: vec![url.to_owned()] }
}

pub(crate) fn create_region(version: u64, member_count: usize) -> Region {
    let members = (0..member_count).map(|index| create_member(&format!("cluster-{index}"), "a"));
    Region { members: members.collect(), version: LogIndex(version) }
}

fn create_build(upload_id: u64) -> Template {
    let name = parse_name::<TemplateName>("base");
    let origin = SnapshotOrigin::Template { name: name.clone(), upload_id, platform: None };
    let snapshot = SnapshotRef { origin, manifest: ManifestDigest::new(1, [2; 32]) };
    Template { name, size: VmSize::DEFAULT, snapshot }
}

/// Its commands have few default values, which the encoding would omit.
struct Recorder {
    fixture: Fixture,
    steps: Vec<Step>,
}

impl Recorder {
    /// Returns the command's index.
    fn apply(&mut self, command: impl Into<Command>) -> LogIndex {
        let (state, mut command) = (self.fixture.state.clone(), command.into());
        self.fixture.scheduler.add_candidates(&state, self.fixture.index.next(), &mut command);
        let is_accepted = self.fixture.apply(command.clone()).is_ok();
        self.steps.push(Step { state, index: self.fixture.index, command, is_accepted });
        self.fixture.index
    }

    fn get_host_name(&self) -> String {
        self.fixture.get_session().host().expect("the session has a VM").to_string()
    }

    fn get_epoch(&self) -> Epoch {
        self.fixture.get_session().epoch()
    }

    /// Reports `event` of the VM of session `s`.
    fn report(&mut self, event: VmEvent) {
        let mut command = self.fixture.create_report(&self.get_host_name(), event);
        if let Command::Host(HostCommand::Report { unix_millis, .. }) = &mut command {
            *unix_millis = UNIX_MILLIS;
        }
        self.apply(command);
    }

    fn register_hosts(&mut self) {
        for name in ["a", "b"] {
            self.apply(self.fixture.create_registration(name));
            let (host, incarnation) = (parse_name(name), self.fixture.get_host(name).incarnation());
            let inventory = VmInventory {
                sequence: 1,
                is_reported: true,
                migrates_vms: true,
                unassigned_count: 1,
                unassigned_size: Some(VmSize { memory_bytes: 4096, disk_bytes: 4096 }),
                applied_index: self.fixture.index,
                ..VmInventory::default()
            };
            self.apply(HostCommand::ReportInventory { host, incarnation, inventory });
        }
    }

    fn create_saved_session(&mut self) {
        let size = Some(4096);
        let request = NewSession {
            memory_bytes: size,
            disk_bytes: size,
            max_unsaved_age: Some(TIME),
            ..create_request("s")
        };
        self.apply(SessionCommand::Create(request, Some(LogIndex(1))));
        self.report(VmEvent::Restored);
        self.report(VmEvent::Serving);
        self.apply(SessionCommand::Checkpoint(get_session_id(), self.get_epoch()));
        self.report(
            self.fixture.create_stored_event(&self.get_host_name(), SnapshotPurpose::Checkpoint),
        );
        self.apply(ArchiveCommand::ConfirmSaves(self.fixture.index));
    }

    fn evict_session(&mut self) {
        let host = self.get_host_name();
        self.apply(SessionCommand::Evict(get_session_id(), self.get_epoch()));
        self.apply(self.fixture.create_completion(&host));
        self.apply(self.fixture.create_report(&host, VmEvent::Destroyed { was_found: true }));
    }

    fn record_settings(&mut self) {
        let (session, generation, time) = (get_session_id, Generation(0), Some(TIME));
        self.create_saved_session();
        self.apply(SessionCommand::UpdateIdleTimeout {
            session: session(),
            generation,
            timeout: time,
        });
        self.apply(LegacyCommand::SetIdleTimeout(session(), time));
        self.apply(SessionCommand::UpdateMaxUnsavedAge {
            session: session(),
            generation,
            age: time,
        });
        let policy = RollbackPolicy::Automatic;
        self.apply(SessionCommand::UpdateRollbackPolicy { session: session(), generation, policy });
        let policy = NetworkPolicy::CLOSED;
        self.apply(SessionCommand::UpdateNetworkPolicy { session: session(), generation, policy });
        let policy = ExpiryPolicy { deletes_on_timeout: true, retention: time };
        let restart_index = self.apply(SessionCommand::UpdateExpiryPolicy {
            session: session(),
            generation,
            policy,
        });
        self.apply(SessionCommand::PostponeExpiry(session()));
        self.report(VmEvent::Rebooted { count: 1 });
        self.evict_session();
        self.apply(
            self.fixture.get_session().retention().expect("the session is saved").to_approval(),
        );
        for unix_millis in [UNIX_MILLIS, 2 * UNIX_MILLIS] {
            for index in restart_index.0..=self.fixture.index.0 {
                let observation = ExpiryObservation {
                    session: session(),
                    epoch: self.get_epoch(),
                    generation: self.fixture.get_session().expiry_generation(),
                    unix_millis,
                    restart_index: LogIndex(index),
                    idle_timeout: time,
                };
                let command = Command::from(match unix_millis {
                    UNIX_MILLIS => SessionCommand::StartRetention(observation),
                    _ => SessionCommand::Expire(observation),
                });
                if self
                    .fixture
                    .state
                    .clone()
                    .apply(TERM, self.fixture.index.next(), command.clone())
                    .0
                    .is_ok()
                {
                    self.apply(command);
                    break;
                }
            }
        }
        self.apply(SessionCommand::Delete(session(), Some(self.get_epoch())));
        self.apply(SessionCommand::ScheduleRemovals(vec![session()], TIME));
        let removal_index = self.apply(SessionCommand::RemoveRecords(vec![session()]));
        self.apply(SessionCommand::RecordLookup {
            session: parse_name("t"),
            removal_index,
            has_tombstone: true,
        });
    }

    fn record_placements(&mut self) {
        let session = get_session_id;
        self.create_saved_session();
        self.apply(PlacementCommand::EvictEarly {
            session: session(),
            epoch: self.get_epoch(),
            min_idle_time: TIME,
        });
        self.report(VmEvent::EvictionRefused(Attempt(1)));
        self.evict_session();
        let fence = ResumeFence { eviction_count: Attempt(9), request_id: Some(CallId(1)) };
        self.apply(SessionCommand::Resume(session(), ResumeOptions::default(), Some(fence)));
        let (vm, targets) = (VmId(self.get_epoch().0), vec![parse_name("a"), parse_name("b")]);
        self.apply(PlacementCommand::MoveRestore { session: session(), vm, targets });
        self.report(VmEvent::Restored);
        self.report(VmEvent::Serving);
        let name = self.get_host_name();
        let host = || parse_name::<HostId>(&name);
        let generation = self.fixture.get_host(&name).generation();
        self.apply(HostCommand::SetDraining { host: host(), generation, is_draining: true });
        self.apply(HostCommand::ClaimDrain(
            host(),
            self.fixture.get_host(&name).generation(),
            CallId(1),
        ));
        self.report(VmEvent::Departing { is_busy: true, has_fast_uploads: true, may_wait: false });
        self.apply(SessionCommand::ForceDrainEviction(session(), self.get_epoch()));
        let incarnation = self.fixture.get_host(&name).incarnation();
        self.apply(PlacementCommand::SetHostHealth {
            host: host(),
            incarnation,
            faults: HostFaults::default(),
        });
        let degrade_lease = |recorder: &mut Self| {
            let lease = recorder.fixture.get_lease_id(&name);
            recorder.apply(HostCommand::DegradeLease {
                lease,
                term: TERM,
                state: LeaseState::Expired,
            });
        };
        degrade_lease(self);
        self.apply(HostCommand::RecordSilence {
            lease: self.fixture.get_lease_id(&name),
            term: TERM,
            silence: TIME,
        });
        self.apply(HostCommand::RenewLease(self.fixture.get_lease_id(&name)));
        self.report(VmEvent::Present);
        degrade_lease(self);
        self.apply(HostCommand::ConfirmLost(host(), incarnation));
        self.apply(HostCommand::Remove(host(), incarnation));
        self.apply(create_rollback(self.get_epoch().0));
    }

    fn record_migration(&mut self) {
        self.create_saved_session();
        let source = self.get_host_name();
        let candidates = vec![Candidate { host: None, bias: 1 }];
        self.apply(PlacementCommand::Migrate {
            session: get_session_id(),
            epoch: self.get_epoch(),
            host: None,
            candidates,
        });
        let destination = if source == "a" { "b" } else { "a" };
        self.apply(self.fixture.create_report(destination, VmEvent::Restored));
        self.report(VmEvent::Serving);
        self.apply(self.fixture.create_report(&source, VmEvent::Destroyed { was_found: true }));
    }

    fn record_catalog(&mut self) {
        let (session, name) = (get_session_id, || parse_name::<TemplateName>("base"));
        self.apply(CatalogCommand::AddTemplate(create_build(1)));
        let report_index = self.apply(CatalogCommand::ReportTemplateDamage(name()));
        self.apply(CatalogCommand::ClearTemplateDamage(name(), report_index));
        self.apply(CatalogCommand::AddBuild(create_build(2), [TemplateTag::default()].into()));
        self.apply(CatalogCommand::FenceTags(name()));
        let changes = [(parse_name("stable"), Some(2))].into();
        self.apply(CatalogCommand::UpdateTags(
            name(),
            self.fixture.state.get_tag_generation(),
            changes,
        ));
        let generation = self.fixture.state.get_tag_generation();
        self.apply(CatalogCommand::RemoveBuild { name: name(), generation, counter_floor: 0 });
        self.apply(CatalogCommand::AbandonUpload(name(), 3));
        self.create_saved_session();
        let point = SavePoint { session: session(), index: LogIndex(1), rollback_count: 0 };
        let fork_index = self.apply(CatalogCommand::Fork(ForkRequest {
            point: point.clone(),
            ids: vec![parse_name("child")],
            metadata: None,
            lookup_index: Some(LogIndex(1)),
            idle_timeout: Some(TIME),
            priority: None,
            body_hash: Some(1),
        }));
        let (name, request_id) = (parse_name("n"), CallId(1));
        let entry = self.apply(CatalogCommand::CreateSnapshot {
            point,
            name,
            request_id,
            replace: true,
            name_fence: None,
        });
        let report_index = self.apply(IntegrityCommand::ReportSnapshotDamage(entry));
        self.apply(IntegrityCommand::ClearSnapshotDamage(entry, report_index));
        self.apply(CatalogCommand::DeleteSnapshot(parse_name("n"), entry));
        self.apply(CatalogCommand::EndLoans {
            lender: session(),
            counter_floor: 0,
            entries: vec![fork_index],
        });
        let saved = self.fixture.get_session().saved().cloned().expect("the session is saved");
        let origin = SnapshotOrigin::Session {
            session: session(),
            id: SnapshotId { sequence: 100, ..saved.id },
        };
        let hint = Box::new(UnreportedSnapshot {
            snapshot: SnapshotRef { origin, ..saved.snapshot },
            saved_id: Some(saved.id),
            parent_id: Some(saved.id),
            may_inherit_damage: true,
            reboot_count: 1,
            unix_millis: UNIX_MILLIS,
        });
        self.report(VmEvent::Exited);
        self.apply(IntegrityCommand::RecordUnreportedSnapshot { session: session(), hint });
        self.apply(IntegrityCommand::RequestVerification(session()));
        self.apply(self.fixture.create_verdict(Integrity::Corrupt));
    }

    fn record_tenants(&mut self) {
        let name = || parse_name::<TenantName>("north");
        let hash = |number: u8| parse_name::<KeyHash>(&format!("{number:064x}"));
        let (description, priority) = Default::default();
        let key = ApiKey {
            tenant: name(),
            description,
            is_gateway: true,
            priority,
            rollback_policy: None,
        };
        let limit = Some(9);
        let quotas = Quotas {
            sessions: limit,
            running_sessions: limit,
            memory_bytes: limit,
            snapshots: limit,
        };
        self.apply(TenantCommand::Set(
            TenantName::default(),
            LogIndex(0),
            Quotas { memory_bytes: None, ..quotas },
        ));
        self.create_saved_session();
        let generation = self.apply(TenantCommand::Set(name(), LogIndex(0), quotas));
        (0..3).for_each(|number| _ = self.apply(TenantCommand::AddKey(hash(number), key.clone())));
        self.apply(TenantCommand::RevokeKey(name(), hash(0)));
        let generation = self.apply(TenantCommand::WithdrawKeys(name(), generation, vec![hash(1)]));
        self.apply(TenantCommand::WithdrawTenant(name(), generation));
        let generation = self.apply(TenantCommand::Set(name(), LogIndex(0), quotas));
        let generation = self.apply(TenantCommand::SetClosed(name(), generation, true));
        self.apply(TenantCommand::Delete(name(), generation));
        self.apply(TenantCommand::RecordRemovals(vec![parse_name("south")], vec![hash(2)]));
    }

    fn record_later_cell(&mut self) {
        self.apply(Command::Initialize(parse_name("cluster-1")));
        self.apply(CellCommand::Reserve(parse_name("cluster-0")));
        self.apply(CellCommand::SetRegion(create_region(100, 2)));
        self.apply(CellCommand::ImportIds(CellNumber(1), vec![get_session_id()]));
        self.apply(CellCommand::FinishImport(CellNumber(1)));
        self.apply(CellCommand::FenceSnapshotName(parse_name("n")));
    }

    fn open_timeline(&mut self, basis: BindingBasis) -> TimelineId {
        let former = self.fixture.state.store_id();
        let (timeline, addresses) = (StoreId::replace(former, 1), [(1, "store".to_owned())].into());
        self.apply(StoreCommand::OpenTimeline { former, timeline, addresses, basis });
        timeline
    }

    fn record_replay(&mut self) {
        self.apply(Command::Initialize(parse_name("cluster-0")));
        self.apply(CellCommand::AddMember(create_member("cluster-0", "a")));
        self.apply(CellCommand::SetRegion(create_region(100, 1)));
        self.apply(CellCommand::AddMember(create_member("cluster-0", "b")));
        self.apply(LegacyCommand::BindStore(
            StoreId::FIRST,
            [(1, "store".to_owned())].into(),
            BindingBasis::Marker,
        ));
        self.apply(LegacyCommand::RecordStoreAcceptance(1, None));
        let timeline = self.open_timeline(BindingBasis::Marker);
        self.apply(StoreCommand::RecordAddresses(timeline, [(2, "store".to_owned())].into()));
        self.apply(StoreCommand::ConfirmStore(timeline));
        self.apply(ArchiveCommand::SetActivationWait(true));
        self.create_saved_session();
        let (host, index) = (self.get_host_name(), self.fixture.index);
        let data = postcard::to_vec(&self.fixture.state).expect("the state is encodable").into();
        self.apply(StoreCommand::SealTimeline(timeline));
        let comparison_index = self.apply(RecoveryCommand::DeferComparison {
            applied_index: index,
            last_command_index: index,
        });
        self.apply(RecoveryCommand::FinishComparison(comparison_index));
        self.apply(RecoveryCommand::RecordLostLog(0));
        let apply_step = |recorder: &mut Self, step| recorder.apply(RecoveryCommand::Replay(step));
        apply_step(self, ReplayStep::RecordWaitCause("cause".to_owned()));
        self.apply(StoreCommand::AbandonTimeline(timeline));
        let opening = ArchivePosition {
            timeline: self.open_timeline(BindingBasis::Replay),
            index,
            sequence: 1,
        };
        apply_step(self, ReplayStep::AppendImage { upload_id: 1, chunk_index: 0, data });
        apply_step(self, ReplayStep::InstallImage(1, ArchivePosition { timeline, ..opening }));
        apply_step(self, ReplayStep::StartSurvey { opening, has_gap: true });
        for name in ["a", "b"] {
            let (session, epoch) = (get_session_id(), Some(Epoch(5)));
            let vm = VmEvidence {
                session,
                vm: VmId(5),
                epoch,
                may_have_run: true,
                has_exited: false,
                is_current: true,
            };
            let vms = Vec::from_iter((name == host).then_some(vm));
            apply_step(self, ReplayStep::RecordEvidence(parse_name(name), Some(vms)));
        }
        apply_step(self, ReplayStep::Conclude { min_floor: 1, lease_duration: TIME });
        let floor = self.fixture.state.get_counter_floor();
        apply_step(self, ReplayStep::AdmitHosts(floor));
        self.register_hosts();
        apply_step(self, ReplayStep::AdmitClients);
        apply_step(self, ReplayStep::AllowRollbacks(floor));
    }

    /// Returns the records of a fork and a named snapshot that the state lacks.
    fn create_later_records(&self) -> [CatalogRecord; 2] {
        let (mut state, index) = (self.fixture.state.clone(), self.fixture.index);
        let point = SavePoint { session: get_session_id(), index: LogIndex(0), rollback_count: 0 };
        let (ids, name) = (vec![parse_name("child")], parse_name::<SnapshotName>("n"));
        let fork = CatalogCommand::Fork(ForkRequest {
            point: point.clone(),
            ids: ids.clone(),
            metadata: None,
            lookup_index: None,
            idle_timeout: Some(TIME),
            priority: None,
            body_hash: Some(1),
        });
        let creation = CatalogCommand::CreateSnapshot {
            point,
            name: name.clone(),
            request_id: CallId(1),
            replace: false,
            name_fence: None,
        };
        state.apply(Term(1), index.next(), fork.into()).0.expect("the session is saved");
        state.apply(Term(1), index.next().next(), creation.into()).0.expect("the name is unused");
        [
            state.create_fork_record(&ids).expect("the child exists"),
            state.create_name_record(&name, index),
        ]
    }

    fn record_import(&mut self) {
        let session = get_session_id;
        self.apply(Command::Initialize(parse_name("cluster-0")));
        self.create_saved_session();
        let (hint, saved) =
            (self.fixture.get_session().to_record_hint(), self.fixture.get_session().saved_id());
        let records = self.fixture.state.has_version6_rules().then(|| self.create_later_records());
        let create_manifest = |sequence, manifest| {
            let id = SnapshotId { sequence, ..saved.expect("the session is saved") };
            let snapshot = SnapshotRef {
                origin: SnapshotOrigin::Session { session: session(), id },
                manifest,
            };
            let found = FoundSnapshot { snapshot, size: VmSize::DEFAULT, template: None };
            let lineage =
                SessionLineage { first_epoch: Epoch(1), vm_reboot_count: 1, ..Default::default() };
            Box::new(FoundManifest { found, lineage: Some(lineage), is_complete: true })
        };
        let create_digest = || ManifestDigest::new(1, [1; 32]);
        self.apply(RecoveryCommand::NoteUnrecordedCapture(
            session(),
            SnapshotId { sequence: 100, ..saved.expect("the session is saved") },
        ));
        self.apply(RecoveryCommand::ApplyHint(Box::new(hint.clone())));
        self.apply(RecoveryCommand::RecordLostLog(0));
        self.apply(RecoveryCommand::Replay(ReplayStep::StartImport));
        let apply_step = |recorder: &mut Self, step| recorder.apply(RecoveryCommand::Recover(step));
        apply_step(self, RecoveryStep::Begin { unix_micros: 1, lease_duration: TIME });
        self.register_hosts();
        for record in records.into_iter().flatten() {
            apply_step(self, RecoveryStep::RecordCatalogEntry(record.into()));
        }
        apply_step(self, RecoveryStep::RecordTemplate(create_build(1).into()));
        apply_step(
            self,
            RecoveryStep::RecordRegion(parse_name("cluster-0"), create_region(100, 1)),
        );
        apply_step(self, RecoveryStep::RecordRemovals(vec![parse_name("north")], Vec::new()));
        let sessions = vec![(session(), Some(create_manifest(100, create_digest()).found))];
        apply_step(self, RecoveryStep::RecordSnapshots { unix_millis: UNIX_MILLIS, sessions });
        let unreadable =
            create_manifest(101, ManifestDigest::from_truncated_hash(1, [1; 16])).found.snapshot;
        let sessions = vec![(session(), SearchResult::Unreadable(unreadable))];
        apply_step(self, RecoveryStep::RecordSearch { unix_millis: UNIX_MILLIS, sessions });
        apply_step(self, RecoveryStep::ApplyHints(vec![hint]));
        apply_step(self, RecoveryStep::RecordMissingBuilds(vec![create_build(1).name]));
        apply_step(self, RecoveryStep::StartAdoption);
        apply_step(self, RecoveryStep::Finish);
        self.apply(RecoveryCommand::RecordManifest(
            session(),
            create_manifest(101, create_digest()),
        ));
        let result = SearchResult::Manifest(create_manifest(102, create_digest()));
        self.apply(RecoveryCommand::RecordLateSearch {
            session: session(),
            unix_millis: UNIX_MILLIS,
            result,
        });
        self.apply(create_rollback(self.get_epoch().0));
    }
}

/// Returns independent logs that begin with the rules of `version`.
pub(crate) fn record_logs(version: RulesVersion) -> [Vec<Step>; 8] {
    [
        Recorder::record_settings,
        Recorder::record_placements,
        Recorder::record_migration,
        Recorder::record_catalog,
        Recorder::record_tenants,
        Recorder::record_later_cell,
        Recorder::record_replay,
        Recorder::record_import,
    ]
    .map(|record_commands| {
        let mut recorder = Recorder { fixture: Fixture::with_rules(version), steps: Vec::new() };
        recorder.register_hosts();
        record_commands(&mut recorder);
        recorder.apply(Command::UpgradeRules(RulesVersion::LATEST));
        recorder.steps
    })
}

#[test]
fn each_kind_of_command_is_accepted() {
    let mut names = BTreeSet::from_iter(KIND_NAMES.iter().copied());
    for step in record_logs(RulesVersion::LATEST).iter().flatten().filter(|step| step.is_accepted) {
        names.remove(get_kind_name(&step.command));
    }
    assert_eq!(names, BTreeSet::new());
}

#[test]
fn cell_whose_archive_has_a_gap_awaits_its_region() {
    for (version, expected) in [(RulesVersion::Version5, false), (RulesVersion::LATEST, true)] {
        let is_last_step =
            |step: &Step| get_kind_name(&step.command) == "ReplayStep::AllowRollbacks";
        let step = record_logs(version).into_iter().flatten().find(is_last_step).unwrap();
        assert!(step.is_accepted);
        assert_eq!(step.state.is_awaiting_region(), expected);
    }
}
