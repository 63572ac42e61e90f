//! A cluster state with two hosts, and shorthands for its commands.

use std::collections::BTreeMap;
use std::sync::Arc;

use sandplane_lifecycle::*;

pub(crate) const TERM: Term = Term(1);
/// A larger state is not encoded and loaded after each command.
const MAX_RELOADED_SESSION_COUNT: usize = 32;

pub(crate) fn parse_name<T: std::str::FromStr<Err = InvalidName>>(name: &str) -> T {
    name.parse().expect("the name is valid")
}

pub(crate) fn get_session_id() -> SessionId {
    parse_name("s")
}

pub(crate) fn create_request(id: &str) -> NewSession {
    NewSession {
        network: Default::default(),
        priority: Default::default(),
        id: parse_name(id),
        template: None,
        snapshot: None,
        tag: None,
        memory_bytes: None,
        disk_bytes: None,
        metadata: BTreeMap::new(),
        max_unsaved_age: None,
        rollback_policy: None,
        candidates: Vec::new(),
    }
}

pub(crate) struct Fixture {
    pub(crate) state: ClusterState,
    pub(crate) index: LogIndex,
    pub(crate) scheduler: sandplane_scheduler::Scheduler,
}

impl Fixture {
    /// Creates hosts `a` and `b`, each with room for two VMs.
    pub(crate) fn new() -> Self {
        Self::with_rules(RulesVersion::LATEST)
    }

    pub(crate) fn with_rules(version: RulesVersion) -> Self {
        let mut fixture = Self::without_hosts(version);
        fixture.register_host("a");
        fixture.register_host("b");
        fixture
    }

    pub(crate) fn without_hosts(version: RulesVersion) -> Self {
        let mut fixture = Self {
            state: ClusterState::default(),
            index: LogIndex(0),
            scheduler: Default::default(),
        };
        fixture
            .state
            .apply(TERM, fixture.index, Command::UpgradeRules(version))
            .0
            .expect("the switch is accepted");
        fixture
    }

    /// Returns a cluster in which session `s` is active on host `a` at epoch 1.
    pub(crate) fn with_active_session() -> Self {
        let mut fixture = Self::new();
        fixture.commit(SessionCommand::Create(create_request("s"), None));
        fixture.report("a", VmEvent::Restored);
        fixture
    }

    /// Like [`Self::with_active_session`], with one checkpoint saved.
    pub(crate) fn with_saved_session() -> Self {
        let mut fixture = Self::with_active_session();
        fixture.report("a", fixture.create_stored_event("a", SnapshotPurpose::Checkpoint));
        fixture
    }

    /// Also asserts that a replica which loads the resulting state has the same records and indexes.
    pub(crate) fn apply(&mut self, command: impl Into<Command>) -> Outcome {
        self.index = self.index.next();
        let mut command = command.into();
        self.scheduler.add_candidates(&self.state, self.index, &mut command);
        let outcome = self.state.apply(TERM, self.index, command).0;
        if self.state.get_session_id_at(MAX_RELOADED_SESSION_COUNT).is_none() {
            let image = postcard::to_vec(&self.state).expect("the state is encodable");
            let loaded_state: ClusterState =
                sandplane_encoding::decode(&image).expect("the image is valid");
            assert!(loaded_state == self.state, "{loaded_state:#?} differs from {:#?}", self.state);
        }
        outcome
    }

    pub(crate) fn commit(&mut self, command: impl Into<Command>) -> Accepted {
        self.apply(command).expect("the command is accepted")
    }

    /// Asserts that `command` leaves the whole state unchanged, and returns its outcome.
    pub(crate) fn assert_no_effect(&mut self, command: impl Into<Command>) -> Outcome {
        let before = self.state.clone();
        let outcome = self.apply(command);
        assert_eq!(self.state, before);
        outcome
    }

    pub(crate) fn create_registration(&self, host: &str) -> Command {
        let host = parse_name(host);
        Command::Host(HostCommand::Register(Registration {
            previous_incarnation: self
                .state
                .get_host(&host)
                .map(Host::incarnation)
                .unwrap_or_default(),
            url: format!("http://{host}"),
            host,
            start_nonce: self.index.0,
            capacity: Capacity { max_vms: 2, memory_bytes: 8 << 30, disk_bytes: 40 << 30 },
            platform: None,
            lease_duration: Timeouts::default().lease_duration,
            has_unassigned_vms: false,
            is_disk_full: false,
            supported_rules: RulesVersion::LATEST.to_number(),
            zone: None,
        }))
    }

    pub(crate) fn register_host(&mut self, host: &str) {
        self.commit(self.create_registration(host));
        let inventory = VmInventory { sequence: 1, is_reported: true, ..VmInventory::default() };
        self.report_inventory(host, inventory);
    }

    pub(crate) fn report_inventory(&mut self, host: &str, inventory: VmInventory) {
        let incarnation = self.get_host(host).incarnation();
        self.commit(HostCommand::ReportInventory {
            host: parse_name(host),
            incarnation,
            inventory,
        });
    }

    pub(crate) fn get_host(&self, host: &str) -> &Host {
        self.state.get_host(&parse_name(host)).expect("the host exists")
    }

    pub(crate) fn get_session(&self) -> std::sync::Arc<Session> {
        self.state.get_record(&get_session_id()).expect("the session exists")
    }

    pub(crate) fn assert_state(&self, state: SessionState, epoch: u64) {
        assert_eq!((self.get_session().state(), self.get_session().epoch()), (state, Epoch(epoch)));
    }

    /// Returns the assignment of the newest VM on `host`.
    pub(crate) fn get_assignment(&self, host: &str) -> Arc<Assignment> {
        self.get_host(host)
            .get_assignment_update(LogIndex(0))
            .assignments
            .pop()
            .expect("the host has a VM")
    }

    /// Returns the report of `event` under `host`'s current assignment.
    pub(crate) fn create_report(&self, host: &str, event: VmEvent) -> Command {
        let assignment = self.get_assignment(host);
        let report = VmReport {
            session: assignment.session.clone(),
            vm: assignment.vm,
            epoch: assignment.epoch,
            event,
        };
        self.wrap_report(host, report)
    }

    pub(crate) fn wrap_report(&self, host: &str, report: VmReport) -> Command {
        let incarnation = self.get_host(host).incarnation();
        Command::Host(HostCommand::Report {
            host: parse_name(host),
            incarnation,
            unix_millis: 0,
            reports: vec![report],
            candidates: Default::default(),
        })
    }

    pub(crate) fn report(&mut self, host: &str, event: VmEvent) {
        self.commit(self.create_report(host, event));
    }

    pub(crate) fn report_idle(&mut self, host: &str) {
        self.report(host, VmEvent::Idle { resume_index: self.get_assignment(host).resume_index });
    }

    pub(crate) fn create_stored_event(&self, host: &str, purpose: SnapshotPurpose) -> VmEvent {
        let assignment = self.get_assignment(host);
        VmEvent::SnapshotStored(StoredSnapshot {
            id: SnapshotId {
                vm: assignment.vm,
                incarnation: assignment.incarnation,
                sequence: self.index.0,
            },
            manifest: ManifestDigest::new(1, [0; 32]),
            parent: assignment.saved_id(),
            basis: if assignment.is_rewrite_required {
                SnapshotBasis::Full
            } else {
                SnapshotBasis::Incremental
            },
            checkpoint: assignment.pending_checkpoint,
            purpose,
        })
    }

    /// Returns the report that completes `host`'s current eviction.
    pub(crate) fn create_completion(&self, host: &str) -> Command {
        let Intent::Evict { attempt, .. } = self.get_assignment(host).intent else {
            panic!("the VM is not evicting")
        };
        self.create_report(host, self.create_stored_event(host, SnapshotPurpose::Eviction(attempt)))
    }

    /// Evicts session `s` from `host`, and reports its VM destroyed.
    pub(crate) fn evict_completely(&mut self, host: &str) {
        self.commit(SessionCommand::Evict(get_session_id(), self.get_session().epoch()));
        self.commit(self.create_completion(host));
        self.report(host, VmEvent::Destroyed { was_found: true });
    }

    /// Returns the command that ends the pending verification with `integrity`.
    pub(crate) fn create_verdict(&self, integrity: Integrity) -> Command {
        let session = self.get_session();
        Command::Integrity(IntegrityCommand::RecordVerification {
            session: get_session_id(),
            snapshot: session.saved_id().expect("the session is saved"),
            examined_index: session.pending_verification().expect("a verification is pending"),
            damage: (integrity == Integrity::Corrupt).then(|| "object x is missing".to_owned()),
        })
    }

    pub(crate) fn resume(&mut self) -> Outcome {
        self.apply(SessionCommand::Resume(get_session_id(), ResumeOptions::default(), None))
    }

    pub(crate) fn get_lease_id(&self, host: &str) -> LeaseId {
        let host = self.get_host(host);
        LeaseId {
            host: host.id().clone(),
            incarnation: host.incarnation(),
            generation: host.lease().generation,
        }
    }

    pub(crate) fn degrade_lease(&mut self, host: &str, state: LeaseState) {
        self.commit(HostCommand::DegradeLease {
            lease: self.get_lease_id(host),
            term: TERM,
            state,
        });
    }

    /// Renews `host`'s lease, and reports its VM present.
    pub(crate) fn return_host(&mut self, host: &str) {
        self.commit(HostCommand::RenewLease(self.get_lease_id(host)));
        self.report(host, VmEvent::Present);
    }
}

pub(crate) fn create_rollback(epoch: u64) -> Command {
    Command::Session(SessionCommand::Resume(
        get_session_id(),
        ResumeOptions {
            skips_peer: false,
            lacks_unreported_lookup: false,
            loss_epoch: None,
            allow_rollback: true,
            epoch: Some(Epoch(epoch)),
            host: None,
            candidates: Vec::new(),
        },
        None,
    ))
}

pub(crate) fn create_restore_failure(kind: RestoreFailureKind) -> VmEvent {
    VmEvent::RestoreFailed(RestoreFailure { kind, message: "test failure".to_owned() })
}
