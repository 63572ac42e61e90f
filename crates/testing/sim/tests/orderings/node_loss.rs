//! A host or a coordinator dies for good.

use std::pin::pin;
use std::time::Duration;

use futures::future::{self, Either};
use sandplane_client::{Client, ClientConfig, Outcome};
use sandplane_lifecycle::{HostState, SessionState, VmEvent};
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::{ResumeSession, Session};
use sandplane_runtime_sim::MessageAction;
use sandplane_sim::{DiskFault, Fault, FaultKind, Node, inject_faults};
use sandplane_vm_sim::DiskLoss;

use crate::script::{FIRST_HOST, Script, create_config, run_script};

/// Checks that the session settles with the snapshot of `checkpointed`, which has one write, and
/// that only an explicit rollback resumes it.
async fn check_rollback(script: &Script, checkpointed: Session) {
    let idle = script.wait_for_state(SessionState::Idle).await;
    assert_eq!((idle.rollback_required, idle.saved_snapshot), (true, checkpointed.saved_snapshot));
    let refusal = script.session.resume(&ResumeSession::default()).await.unwrap_err();
    assert_eq!(refusal.code(), Some(ErrorCode::RollbackRequired));
    script.session.roll_back(idle.epoch).await.unwrap();
    script.check_contents(1).await;
}

/// An eviction is committed, and its host is gone before the capture. The last good snapshot must
/// not be replaced by one that was never written.
#[test]
fn an_eviction_that_never_reaches_its_host_keeps_the_last_snapshot() {
    let order = [
        "saved 1-1-1",
        "VM 1: Exited",
        "evicting at epoch 1, saved 1-1-1",
        "idle at epoch 2, saved 1-1-1, rollback required",
        "Restored from 1-1-1",
    ];
    run_script(&create_config(), &order, async |script| {
        let checkpointed = script.save_checkpoint().await;
        script.write_page(1).await;
        script.cluster.cut_power(FIRST_HOST);
        script.start_eviction().await;
        check_rollback(script, checkpointed).await;
    });
}

/// An operator removes the host of an active session that has a snapshot. The session must stay
/// recoverable from that snapshot.
#[test]
fn a_session_whose_host_is_removed_resumes_from_its_snapshot() {
    let order = [
        "active at epoch 1, saved 1-1-1",
        "VM 1: Exited",
        "ConfirmLost",
        "idle at epoch 2, saved 1-1-1, rollback required",
        "Restored from 1-1-1",
    ];
    run_script(&create_config(), &order, async |script| {
        let checkpointed = script.save_checkpoint().await;
        script.write_page(1).await;
        script.cluster.cut_power(FIRST_HOST);
        let id = script.cluster.get_host_id(1);
        let host = script.client.wait_for_host_state(&id, HostState::Suspect).await.unwrap();
        script.client.confirm_host_lost(&id, host.incarnation).await.unwrap();
        check_rollback(script, checkpointed).await;
    });
}

/// The host that saved a session dies, and the next resume is placed on it because it still looks
/// ready. The same call must succeed on another host.
#[test]
fn a_resume_that_is_placed_on_a_dead_host_moves_to_another() {
    let order = [
        "idle at epoch 1",
        "the host loses power",
        "VM 2 on host-1/1: Restore",
        "VM 3 on host-2/1: Restore",
        "VM 3: Restored from 1-1-1",
    ];
    run_script(&create_config(), &order, async |script| {
        let cluster = &script.cluster;
        script.start_eviction().await;
        let is_empty =
            || cluster.read_committed_state(|state| state.hosts().all(|host| host.vm_count() == 0));
        script.wait_until("the VM's destruction", is_empty).await;
        script.record_step("the host loses power");
        cluster.cut_power(FIRST_HOST);
        assert_eq!(script.resume_session(None).await.host, Some(cluster.get_host_id(2)));
        script.check_contents(1).await;
    });
}

/// The leader dies in the middle of a resume that it handles. The next resume must wait only for an
/// election, since no lock outlives a coordinator.
#[test]
fn a_coordinator_that_dies_during_a_resume_does_not_block_the_next() {
    /// Simulated time. It is shorter than each of the cluster's timeouts.
    const RETRY_TIMEOUT: Duration = Duration::from_secs(4);
    let order = ["resuming at epoch 2", "the leader loses power", "Resume(", "VM 2: Answered"];
    let mut cluster_config = create_config();
    // Without a cache, the store outage holds the first resume.
    cluster_config.cache_bytes = 0;
    run_script(&cluster_config, &order, async |script| {
        let (cluster, runtime) = (&script.cluster, script.cluster.client_runtime());
        script.start_eviction().await;
        script.wait_for_state(SessionState::Idle).await;
        let leader = cluster.resolve_node(Node::Leader);
        let config = ClientConfig {
            coordinator_urls: vec![leader.to_url()],
            ..cluster.create_client_config()
        };
        let leader_client = Client::new(runtime.clone(), config).unwrap();
        cluster.store().set_available(false);
        let request = ResumeSession::default();
        let first_resume = pin!(leader_client.resume_session(&script.id, &request));
        let start = pin!(script.wait_for_state(SessionState::Resuming));
        assert!(matches!(future::select(first_resume, start).await, Either::Right(_)));

        script.record_step("the leader loses power");
        cluster.cut_power(leader);
        cluster.store().set_available(true);
        let resumed = runtime.timeout(RETRY_TIMEOUT, script.resume_session(None)).await.unwrap();
        assert_eq!(resumed.epoch.0, 2);
        script.check_contents(1).await;
    });
}

/// A rollback completes, and the session is deleted before its host confirms the binding. The
/// rollback was applied, so its request must not be answered as a plain refusal.
#[test]
fn a_rollback_that_a_delete_overtakes_has_an_unknown_outcome() {
    let order = ["rollback required", "active at epoch 3", "dead at epoch 4"];
    run_script(&create_config(), &order, async |script| {
        script.save_checkpoint().await;
        script.cluster.cut_power(FIRST_HOST);
        let idle = script.wait_for_state(SessionState::Idle).await;
        let confirmation_dropped = script
            .filter_reports(|event| (*event == VmEvent::Serving).then_some(MessageAction::Drop));
        let delete = async {
            confirmation_dropped.await;
            script.session.delete(None).await.unwrap();
        };
        let (rollback, ()) = future::join(script.session.roll_back(idle.epoch), delete).await;
        assert_eq!(rollback.unwrap_err().outcome, Outcome::Unknown);
        assert_eq!(script.get_session().await.rollback_count, 1);
    });
}

/// The host returns with an empty disk, so its agent cannot serve the binding, whose lease is valid.
#[test]
fn a_resume_does_not_return_the_binding_of_an_absent_vm() {
    run_script(&create_config(), &["Absent", "rollback required"], async |script| {
        script.save_checkpoint().await;
        // The log shows that the host has applied the binding.
        script.sleep(Duration::from_secs(2)).await;
        let disk = Some(DiskFault::Emptied);
        let kind = FaultKind::Crash {
            node: FIRST_HOST,
            is_power_loss: true,
            disk,
            vm_loss: DiskLoss::Nothing,
        };
        let duration = Duration::from_millis(100);
        let faults = [Fault { start: Duration::ZERO, trigger: None, duration, kind }];
        inject_faults(&script.cluster, &faults, duration).await;
        script.sleep(Duration::from_secs(3)).await;
        let refusal = script.session.resume(&ResumeSession::default()).await.unwrap_err();
        assert_eq!(refusal.code(), Some(ErrorCode::RollbackRequired));
        script.wait_for_state(SessionState::Idle).await;
    });
}
