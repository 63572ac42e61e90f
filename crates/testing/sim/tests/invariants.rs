//! Each invariant can fail. A script breaks it from outside the nodes, in an otherwise passing run.

#![allow(clippy::unwrap_used, reason = "test helpers")]

use std::sync::Arc;
use std::time::Duration;

use sandplane_client::{Client, Device};
use sandplane_lifecycle::{
    Action, Assignment, HostLease, HostState, HostView, Incarnation, Intent, LeasePeriod,
    SessionState, VmKey, VmMachine,
};
use sandplane_protocol::api::{CreateSession, Session};
use sandplane_runtime::{Body, Request};
use sandplane_sim::{Cluster, ClusterConfig, ClusterSimulation, Invariant, Node, RunOptions};
use sandplane_vm::VmLookup;

const SECOND: Duration = Duration::from_secs(1);
const HOST: Node = Node::Host(1);

/// A cluster of one host, with an active session that has saved one write.
struct Fixture {
    cluster: Cluster,
    client: Client,
    session: Session,
    key: VmKey,
}

impl Fixture {
    async fn new(cluster: &Cluster) -> Self {
        cluster.wait_until_ready(10 * SECOND).await;
        let client = cluster.create_client(cluster.client_runtime());
        let (memory_bytes, disk_bytes) = (Some(8192), Some(8192));
        let request =
            CreateSession { memory_bytes, disk_bytes, ..CreateSession::new("s".parse().unwrap()) };
        let session = client.create_session(&request).await.unwrap();
        client.open_guest(&session.id).write(Device::Disk, 0, "saved".into()).await.unwrap();
        client.checkpoint_session(&session.id, session.epoch).await.unwrap();
        let key = cluster.get_vms(1).get_vms()[0].key().clone();
        Self { cluster: cluster.clone(), client, session, key }
    }

    fn find_pack_key(&self) -> String {
        self.cluster.store().list_keys().into_iter().find(|key| key.ends_with(".pack")).unwrap()
    }

    /// Starts an eviction whose upload waits for the store.
    async fn start_stalled_eviction(&self) {
        self.client
            .open_guest(&self.key.session)
            .write(Device::Disk, 0, "new".into())
            .await
            .unwrap();
        self.cluster.store().set_available(false);
        self.client.evict_session(&self.session.id, self.session.epoch).await.unwrap();
        self.cluster.world().sleep(SECOND).await;
    }

    /// Destroys the VM with a permit from a forged retirement.
    async fn destroy_vm(&self) {
        let runtime = self.cluster.get_machine(HOST).start_process().runtime();
        let (_, assignment) = self
            .cluster
            .read_committed_state(|state| {
                let session = state.get_session(&self.key.session)?;
                let (host, assignment) = session.assignments().next()?;
                Some((host.clone(), assignment))
            })
            .unwrap();
        let mut machine = VmMachine::new(self.key.clone(), true, runtime.now());
        machine
            .assign(Arc::new(Assignment { intent: Intent::Retire, ..assignment }), runtime.now());
        let view = HostView {
            has_version6_rules: true,
            now: runtime.now(),
            incarnation: Incarnation(1),
            lease: HostLease::default(),
            archived_index: sandplane_lifecycle::LogIndex(u64::MAX),
            idle_timeout: SECOND,
            eviction_grace_period: SECOND,
            checkpoints: sandplane_lifecycle::CheckpointPolicy::DISABLED,
        };
        let Some(Action::Destroy(permit)) = machine.next_actions(&view).pop() else {
            panic!("expected Destroy")
        };
        self.cluster.get_vms(1).create_driver(runtime).destroy_vm(&permit).await.unwrap();
    }
}

/// Runs `script`, and returns the invariant and the rule of the first violation.
fn run_script(script: impl AsyncFnOnce(&Fixture)) -> Option<(Invariant, &'static str)> {
    let config = ClusterConfig { host_count: 1, ..ClusterConfig::default() };
    let report =
        ClusterSimulation::new(0, config, &RunOptions::default()).unwrap().run(async |cluster| {
            script(&Fixture::new(cluster).await).await;
            cluster.wait_until_settled(cluster.world().now(), 30 * SECOND).await;
            cluster.wait_until_collected(cluster.world().now() + 5 * SECOND).await;
        });
    report.violations.first().map(|violation| (violation.invariant, violation.rule))
}

#[test]
fn eviction_through_a_store_outage_breaks_nothing() {
    let violation = run_script(async |fixture| {
        fixture.start_stalled_eviction().await;
        fixture.cluster.store().set_available(true);
    });
    assert_eq!(violation, None);
}

#[test]
fn deleting_a_saved_pack_breaks_p1() {
    let violation = run_script(async |fixture| {
        let store = fixture.cluster.store().connect(fixture.cluster.get_machine(HOST));
        store.delete(&[fixture.find_pack_key()]).await.unwrap();
    });
    assert_eq!(violation, Some((Invariant::P1, "saved_object_deleted")));
}

#[test]
fn recording_a_snapshot_whose_pack_is_damaged_breaks_p1() {
    let violation = run_script(async |Fixture { cluster, client, session, .. }| {
        for key in cluster.store().list_keys().iter().filter(|key| key.ends_with(".pack")) {
            let length = cluster.store().get_object(key).unwrap().len();
            cluster.store().insert_object(key, vec![0; length].into());
        }
        client.checkpoint_session(&session.id, session.epoch).await.unwrap();
    });
    assert_eq!(violation, Some((Invariant::P1, "saved_snapshot_not_restorable")));
}

#[test]
fn destroying_a_serving_or_uploading_vm_breaks_p2() {
    let violation = run_script(async |fixture| fixture.destroy_vm().await);
    assert_eq!(violation, Some((Invariant::P2, "destroyed_while_assigned")));
    let violation = run_script(async |fixture| {
        fixture.start_stalled_eviction().await;
        fixture.destroy_vm().await;
    });
    assert_eq!(violation, Some((Invariant::P2, "destroyed_during_upload")));
}

#[test]
fn confirming_the_loss_of_a_running_host_breaks_p3() {
    let violation = run_script(async |Fixture { cluster, client, .. }| {
        cluster.kill_node(HOST);
        let id = cluster.get_host_id(1);
        let host =
            client.wait_for_host(&id, |host| host.state == HostState::Suspect).await.unwrap();
        cluster.allow_lease_expiry();
        client.confirm_host_lost(&id, host.incarnation).await.unwrap();
    });
    assert_eq!(violation, Some((Invariant::P3, "unbound_vm_can_run")));
}

#[test]
fn endless_eviction_leaked_object_and_unexplained_expiry_break_p4() {
    let violation = run_script(async |fixture| fixture.start_stalled_eviction().await);
    assert_eq!(violation, Some((Invariant::P4, "not_settled")));
    let violation = run_script(async |fixture| {
        let key = fixture.find_pack_key().replace("/s/1-", "/s/0-");
        fixture.cluster.store().insert_object(&format!("{key}.copy"), "leaked".into());
    });
    assert_eq!(violation, Some((Invariant::P4, "object_leaked")));
    let violation = run_script(async |Fixture { cluster, client, session, .. }| {
        cluster.kill_node(HOST);
        client.wait_for_session_state(&session.id, SessionState::Unreachable).await.unwrap();
    });
    assert_eq!(violation, Some((Invariant::P4, "needless_expiry")));
}

#[test]
fn answering_a_write_after_the_final_capture_breaks_p5() {
    let violation = run_script(async |fixture| {
        fixture.start_stalled_eviction().await;
        let runtime = fixture.cluster.get_machine(HOST).start_process().runtime();
        let driver = fixture.cluster.get_vms(1).create_driver(runtime.clone());
        let Ok(VmLookup::Alive(vm)) = driver.find_vm(&fixture.key).await else { panic!("no VM") };
        driver.set_lease(LeasePeriod(1), runtime.now() + SECOND);
        vm.run(LeasePeriod(1)).await.unwrap();
        let mut request = Request::new(Body::from("unsaved"));
        *request.method_mut() = "PUT".parse().unwrap();
        *request.uri_mut() = "/memory?offset=0".parse().unwrap();
        vm.send_request(request).await.unwrap();
        vm.freeze().await.unwrap();
        fixture.cluster.store().set_available(true);
    });
    assert_eq!(violation, Some((Invariant::P5, "answered_writes_not_saved")));
}

#[test]
fn erasing_all_replicas_breaks_consensus() {
    let violation = run_script(async |Fixture { cluster, .. }| {
        // A running agent could be fenced by the empty cluster, and exit before its first commit.
        cluster.cut_power(HOST);
        for node in cluster.list_replicas() {
            cluster.cut_power(node);
            cluster.get_machine(node).disk().erase();
            cluster.start_node(node);
        }
    });
    assert_eq!(violation, Some((Invariant::Consensus, "log_diverged")));
}

#[test]
fn panic_in_a_node_fails_the_run() {
    let violation = run_script(async |Fixture { cluster, .. }| {
        cluster.get_machine(HOST).start_process().runtime().spawn_detached(async { panic!("bug") });
        cluster.world().sleep(SECOND).await;
    });
    assert_eq!(violation, Some((Invariant::Process, "panic")));
}
