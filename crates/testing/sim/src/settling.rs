//! The checks of P4 that follow the faults: every session settles, and nothing leaks.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sandplane_lifecycle::{DeadReason, HostId, HostState, Session, SessionId, SessionState, VmKey};

use crate::foreign::is_foreign;
use crate::monitor::{
    Finding, MonitorState, SessionTruth, VmTruth, find_activated_vm, find_intent,
    parse_session_key, parse_writer, require,
};
use crate::{Cluster, ClusterConfig, Node};

pub(crate) type CheckResult = Result<(), (Option<SessionId>, Finding)>;
/// The sessions that a check omits, each with the host of its VM.
pub(crate) type IgnoredSessions = BTreeMap<SessionId, HostId>;

/// Returns the time after the end of all faults within which every session settles.
///
/// `pending_bytes` remain to be uploaded or restored. `has_lost_host` says that a host, or the disk
/// through which it finds its VMs, never returns.
pub fn compute_settling_bound(
    config: &ClusterConfig,
    pending_bytes: u64,
    has_lost_host: bool,
) -> Duration {
    let profile = &config.store.profile;
    let limits =
        [profile.upload_bandwidth, profile.download_bandwidth, profile.connection_bandwidth];
    let bandwidth = limits
        .iter()
        .flatten()
        .map(|limit| limit.0)
        .fold(config.machine.network_bandwidth, u64::min);
    let transfer_time = Duration::from_secs_f64(pending_bytes as f64 / bandwidth as f64);
    config.timeouts.compute_settling_bound(transfer_time, has_lost_host)
}

impl Cluster {
    /// Waits until every enabled replica is ready, and every enabled host is registered and sends
    /// heartbeats. Reports a violation at true time `deadline`.
    pub async fn wait_until_ready(&self, deadline: Duration) {
        self.require_by(deadline, || self.check_nodes_ready().map_err(|it| (None, it))).await;
    }

    /// Waits until the nodes are ready and all sessions are settled: active with a running VM, idle
    /// or dead, and given up only if their VM is lost. Reports a violation `bound` after
    /// `healed_at`.
    pub async fn wait_until_settled(&self, healed_at: Duration, bound: Duration) {
        self.require_by(healed_at + bound, || self.check_all_settled()).await;
        self.record_settling(healed_at);
    }

    pub(crate) fn record_settling(&self, healed_at: Duration) {
        self.record_event(None, format_args!("all sessions are settled"));
        self.monitor().state.lock().settling_time = Some(self.world().now() - healed_at);
    }

    /// Waits until all sessions are settled and no VM or object remains that none needs. Reports a
    /// violation at true time `deadline`.
    pub async fn wait_until_collected(&self, deadline: Duration) {
        let check = || {
            self.check_all_settled()?;
            self.list_vms()
                .iter()
                .try_for_each(|(number, key)| self.check_vm_leak(*number, key))?;
            self.store().list_keys().iter().try_for_each(|key| self.check_object_leak(key))
        };
        self.require_by(deadline, check).await;
    }

    pub(crate) async fn require_by(&self, deadline: Duration, check: impl FnMut() -> CheckResult) {
        self.require_success(self.wait_until(deadline, check).await).await;
    }

    pub(crate) async fn require_success(&self, result: CheckResult) {
        if let Err((session, finding)) = result {
            self.monitor().report_result(session.as_ref(), Err(finding));
            // Yielding ends the event, and with it the run.
            self.world().sleep(Duration::from_nanos(1)).await;
        }
    }

    /// Reports a violation unless `requests`, which `name` describes, complete within `timeout`.
    pub(crate) async fn require_completion(
        &self,
        name: &str,
        timeout: Duration,
        requests: impl Future,
    ) {
        let is_complete = self.operator_runtime().timeout(timeout, requests).await.is_ok();
        let check = || {
            require!(is_complete, P4, "not_settled", "{name} has not succeeded after {timeout:?}");
            Ok(())
        };
        self.require_success(check().map_err(|finding| (None, finding))).await;
    }

    fn has_endless_fault(&self, host_number: usize) -> bool {
        let start_times = self.monitor().endless_fault_starts.lock();
        start_times.get(&host_number).is_some_and(|&start_time| start_time <= self.world().now())
    }

    /// Returns whether `node` is enabled, and not under a fault that never heals.
    fn is_node_available(&self, node: Node) -> bool {
        self.is_enabled(node)
            && !matches!(node, Node::Host(number) if self.has_endless_fault(number))
    }

    fn check_nodes_ready(&self) -> Result<(), Finding> {
        let committed = self.monitor().get_committed_state();
        for node in self.list_servers().filter(|&node| self.is_node_available(node)) {
            let is_ready = match node {
                Node::Host(number) => {
                    committed.get_host(&self.get_host_id(number)).is_some_and(|it| {
                        matches!(
                            it.state(),
                            HostState::Ready | HostState::Draining | HostState::Drained
                        )
                    })
                }
                _ => self.get_coordinator(node).is_some_and(|coordinator| coordinator.is_ready()),
            };
            require!(is_ready, P4, "node_not_ready", "{node} is not ready at the settling bound");
        }
        Ok(())
    }

    pub(crate) fn check_all_settled(&self) -> CheckResult {
        self.check_settled_except(&IgnoredSessions::new())
    }

    /// Checks all nodes, and the sessions that are not in `ignored_sessions`.
    pub(crate) fn check_settled_except(&self, ignored_sessions: &IgnoredSessions) -> CheckResult {
        self.check_nodes_ready().map_err(|finding| (None, finding))?;
        let committed = self.monitor().get_committed_state();
        let mut records = committed
            .list_sessions(None, None, None)
            .filter(|record| !ignored_sessions.contains_key(record.id()));
        records.try_for_each(|record| self.check_session_settled(record.id()))
    }

    pub(crate) fn check_session_settled(&self, id: &SessionId) -> CheckResult {
        let MonitorState { committed, sessions, .. } = &*self.monitor().state.lock();
        let record = committed.get_session(id);
        let Some((record, truth)) = record.as_deref().zip(sessions.get(id)) else {
            return Ok(());
        };
        self.check_settled(record, truth).map_err(|finding| (Some(id.clone()), finding))
    }

    fn check_settled(&self, record: &Session, truth: &SessionTruth) -> Result<(), Finding> {
        let (state, vm) = (record.state(), truth.get_activated_vm());
        let is_settled = match state {
            SessionState::Active => {
                record.is_binding_confirmed() && vm.is_some_and(|vm| vm.can_run() && !vm.is_hidden)
            }
            SessionState::Idle | SessionState::Dead => true,
            _ => false,
        };
        require!(
            is_settled,
            P4,
            "not_settled",
            "the session is {state} at the settling bound, and its VM {}",
            if vm.is_some_and(|vm| vm.can_run()) { "can run" } else { "cannot run" }
        );
        require!(
            record.dead_reason() != Some(DeadReason::Deleted) || record.spec().metadata.is_empty(),
            P4,
            "metadata_leaked",
            "the session is deleted, but its record has the metadata {:?}",
            record.spec().metadata
        );
        let is_given_up = record.is_rollback_required()
            || matches!(record.dead_reason(), Some(DeadReason::HostLost | DeadReason::VmUnsavable));
        require!(
            !is_given_up
                || vm.is_some_and(|vm| vm.is_lost()
                    || self.has_endless_fault(vm.host)
                    || self.has_lost_page_of_misdirected_upload(vm, record)),
            P4,
            "needless_loss",
            "the session is {state} without its VM at the settling bound, but the VM is intact"
        );
        Ok(())
    }

    /// Returns whether `vm` has lost a page, and its host has stored a snapshot after the saved one in the
    /// wrong store. The host tries to repair the page from that, so the VM is unsavable but does not crash.
    fn has_lost_page_of_misdirected_upload(&self, vm: &VmTruth, record: &Session) -> bool {
        let is_misdirected = |key: &String| {
            key.ends_with(".manifest")
                && parse_session_key(key) == Some((record.id().clone(), vm.key.vm))
                && parse_writer(key) > record.saved_id()
                && self.store().get_object(key).is_none()
        };
        vm.process
            .as_ref()
            .is_some_and(|process| process.get_lost_pages().iter().any(|pages| !pages.is_empty()))
            && self.get_wrong_store().list_keys().iter().any(is_misdirected)
    }

    /// Returns the VMs that have a process or files on an enabled host, with that host's number.
    pub(crate) fn list_vms(&self) -> BTreeSet<(usize, VmKey)> {
        let hosts =
            (1..=self.config().host_count).filter(|&it| self.is_node_available(Node::Host(it)));
        let list_host_vms = |number| {
            let machine = self.get_vms(number);
            let processes = machine.get_vms().into_iter().map(|vm| vm.key().clone());
            processes
                .chain(machine.get_vms_with_files())
                .filter(|key| !is_foreign(key))
                .map(move |key| (number, key))
        };
        hosts.flat_map(list_host_vms).collect()
    }

    /// Fails if host `number` has VM `key` without need.
    pub(crate) fn check_vm_leak(&self, number: usize, key: &VmKey) -> CheckResult {
        let MonitorState { committed, sessions, .. } = &*self.monitor().state.lock();
        let intent = find_intent(committed.get_record(&key.session).as_deref(), key.vm);
        let is_hidden = sessions[&key.session].vms.get(&key.vm).is_some_and(|vm| vm.is_hidden);
        let machine = self.get_vms(number);
        let check = || {
            require!(
                is_hidden
                    || intent.is_some_and(|it| it != sandplane_lifecycle::Intent::Retire)
                    || (machine.get_vm(key).is_none()
                        && !machine.get_vms_with_files().contains(key)),
                P4,
                "vm_leaked",
                "host-{number} still has VM {}, whose intent is {intent:?}",
                key.vm
            );
            Ok(())
        };
        check().map_err(|finding| (Some(key.session.clone()), finding))
    }

    /// Fails if the store has the object `key` without need.
    pub(crate) fn check_object_leak(&self, key: &str) -> CheckResult {
        let state @ MonitorState { committed, sessions, .. } = &*self.monitor().state.lock();
        let Some((id, writer)) = parse_session_key(key) else { return Ok(()) };
        // A preloaded session that never changed has only its snapshot's objects.
        let Some(truth) = sessions.get(&id) else { return Ok(()) };
        let activated_id = committed.get_record(&id).as_deref().and_then(find_activated_vm);
        // An unretired VM keeps its base snapshot and the packs that it has not recorded.
        let roots = truth.saved.iter().chain(activated_id.and(truth.base.as_ref()));
        // A recovery from a backup can choose a capture that is newer than the saved one.
        let is_recoverable = committed.get_record(&id).is_some_and(|record| {
            record.dead_reason() != Some(DeadReason::Deleted)
                && parse_writer(key) > truth.get_saved_id()
        });
        let check = || {
            require!(
                activated_id == Some(writer)
                    || is_recoverable
                    || roots.clone().any(|it| it.keys.contains(key))
                    || state.is_lent_object(&id, key)
                    || self.store().get_object(key).is_none(),
                P4,
                "object_leaked",
                "{key} remains, but no saved snapshot or VM needs it"
            );
            Ok(())
        };
        check().map_err(|finding| (Some(id), finding))
    }
}
