//! What waits for the archived log while no replica can write it, and what continues (R29).

use std::time::Duration;

use sandplane_lifecycle::SessionState;
use sandplane_protocol::api::{CreateSession, ResumeSession};
use sandplane_sim::{ClusterConfig, Node};

use crate::script::*;

/// Far below the heartbeat interval, and above a few commits and store requests.
const PROMPT_DELAY: Duration = Duration::from_millis(600);
const OUTAGE_DURATION: Duration = Duration::from_secs(5);

impl Script {
    fn set_archive_blocked(&self, is_blocked: bool) {
        (1..=3).for_each(|number| self.set_store_blocked(Node::Replica(number), is_blocked));
        self.record_step(if is_blocked { "the archive stops" } else { "the archive continues" });
    }

    /// Asserts that `call` does not complete without the archive, and returns its later result.
    async fn expect_archive_wait<T>(&self, call: impl Future<Output = T>) -> T {
        self.set_archive_blocked(true);
        let mut call = std::pin::pin!(call);
        assert!(self.cluster.client_runtime().timeout(OUTAGE_DURATION, &mut call).await.is_err());
        self.set_archive_blocked(false);
        call.await
    }
}

#[test]
fn return_after_an_unarchived_snapshot_is_warm() {
    let order = ["the archive stops", "SnapshotStored", "VM 1: Ran", "the archive continues"];
    run_script(&create_config(), &order, async |script| {
        script.set_archive_blocked(true);
        script.start_eviction().await;
        script.sleep(LONG_DELAY).await;
        let session = script.get_session().await;
        assert_eq!((session.state, session.saved_snapshot), (SessionState::Evicting, None));
        script.resume_session(None).await;
        script.write_page(1).await;
        script.set_archive_blocked(false);
        script.start_eviction().await;
        script.check_saved_contents().await;
    });
}

#[test]
fn cold_resume_needs_no_archive() {
    let order = ["the archive stops", "VM 2: Ran", "the archive continues"];
    run_script(&create_config(), &order, async |script| {
        script.start_eviction().await;
        script.wait_for_state(SessionState::Idle).await;
        script.set_archive_blocked(true);
        script.check_saved_contents().await;
        script.set_archive_blocked(false);
    });
}

#[test]
fn cold_resume_waits_under_the_option() {
    let config = ClusterConfig { awaits_activations: true, ..create_config() };
    run_script(
        &config,
        &["VM 2: Restored", "the archive continues", "VM 2: Ran"],
        async |script| {
            script.start_eviction().await;
            script.wait_for_state(SessionState::Idle).await;
            script
                .expect_archive_wait(script.session.resume(&ResumeSession::default()))
                .await
                .unwrap();
            script.check_contents(1).await;
        },
    );
}

#[test]
fn checkpoint_create_and_delete_wait() {
    run_script(&create_config(), &[], async |script| {
        assert!(
            script.expect_archive_wait(script.save_checkpoint()).await.saved_snapshot.is_some()
        );
        let request = CreateSession::new("other".parse().unwrap());
        script.expect_archive_wait(script.client.create_session(&request)).await.unwrap();
        script.expect_archive_wait(script.client.delete_session(&request.id, None)).await.unwrap();
    });
}

#[test]
fn waiting_request_fails_with_its_cause() {
    run_script(&create_config(), &[], async |script| {
        script.set_archive_blocked(true);
        let request = CreateSession::new("other".parse().unwrap());
        let create_error = script.client.create_session(&request).await.unwrap_err();
        let delete_error = script.client.delete_session(&request.id, None).await.unwrap_err();
        for message in [create_error.to_string(), delete_error.to_string()] {
            assert!(message.contains("object store") && message.contains("archive"), "{message}");
        }
        script.set_archive_blocked(false);
    });
}

#[test]
fn waiting_host_learns_of_the_archive_before_its_next_heartbeat() {
    run_script(&create_config(), &[], async |script| {
        for number in 0..4 {
            let start = script.cluster.world().now();
            let request = CreateSession::new(format!("other-{number}").parse().unwrap());
            script.client.create_session(&request).await.unwrap();
            assert!(script.cluster.world().now() - start < PROMPT_DELAY);
        }
    });
}

/// The repeated create waits for the binding of a warm resume when the VM's exit is reported.
#[test]
fn repeated_create_reports_no_idle_session_before_its_first_snapshot_is_archived() {
    let order = ["SnapshotStored", "active at epoch 2", "idle at epoch", "the archive continues"];
    run_script(&create_config(), &order, async |script| {
        script.set_archive_blocked(true);
        script.start_eviction().await;
        script.sleep(OUTAGE_DURATION).await;
        script.resume_session(None).await;
        script.write_page(1).await;
        script.start_eviction().await;
        script.sleep(PROMPT_DELAY).await;
        let (cluster, network) = (&script.cluster, script.cluster.world().network());
        network.set_isolated(cluster.get_machine(FIRST_HOST), true);
        let vms = cluster.get_vms(1);
        vms.get_vms().iter().for_each(|vm| vms.crash_vm(vm.key()));
        let resume = async { script.session.resume(&ResumeSession::default()).await.unwrap_err() };
        let create = async {
            script.sleep(PROMPT_DELAY).await;
            script.session.create(&script.build_create_request()).await.unwrap()
        };
        let heal = async {
            script.sleep(2 * PROMPT_DELAY).await;
            network.heal();
            script.sleep(OUTAGE_DURATION).await;
            script.set_archive_blocked(false);
        };
        let (_, session, ()) = futures::join!(resume, create, heal);
        assert_eq!((session.state, session.saved_snapshot.is_some()), (SessionState::Idle, true));
    });
}
