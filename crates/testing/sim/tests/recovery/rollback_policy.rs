//! Consent to rollbacks in advance (R38), and the confirmation of a zone's loss.

use std::time::Duration;

use sandplane_client::ClientError;
use sandplane_lifecycle::{DeadReason, LeaseState, RollbackPolicy, SessionState, Timeouts};
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::{ResumeSession, Session};
use sandplane_protocol::guest::Device;
use sandplane_runtime_sim::MessageAction;
use sandplane_sim::{ClusterConfig, Node};

use crate::support::{Script, assert_result, run_script_with_config};

const SECOND: Duration = Duration::from_secs(1);

/// Saves the value 1, and writes the value 2 on host 1.
async fn write_unsaved_value(script: &Script) {
    script.create_idle_session(1).await;
    script.client.set_rollback_policy(&script.id, RollbackPolicy::Automatic).await.unwrap();
    script.client.set_max_unsaved_age(&script.id, Some(0)).await.unwrap();
    script.resume_on_host(1).await.unwrap();
    script.write_value(2).await;
}

async fn resume_session(script: &Script) -> Result<Session, ClientError> {
    script.client.resume_session(&script.id, &ResumeSession::default()).await
}

async fn crash_vms(script: &Script) {
    for vms in [1, 2].map(|number| script.cluster.get_vms(number)) {
        vms.get_vms().iter().for_each(|vm| vms.crash_vm(vm.key()));
    }
    script.cluster.world().sleep(2 * SECOND).await;
}

/// Reads the value through one handle until that succeeds.
async fn wait_for_value(script: &Script) -> u8 {
    let guest = script.client.open_guest(&script.id);
    loop {
        if let Ok(read) = guest.read(Device::Disk, 0, 1).await {
            return read.data[0];
        }
    }
}

#[test]
fn session_of_a_dead_host_serves_again_within_5_s_of_its_lease() {
    let read_value = async |script: &Script| {
        let world = script.cluster.world();
        write_unsaved_value(script).await;
        let saved_at = script.get_session().await.saved_snapshot.unwrap().saved_at;
        assert!(!resume_session(script).await.unwrap().is_host_silent);
        script.cluster.cut_power(Node::Host(1));
        let deadline = world.now() + Timeouts::default().lease_duration + 5 * SECOND;
        world.sleep(15 * SECOND).await;
        assert!(resume_session(script).await.unwrap().is_host_silent);
        let value = wait_for_value(script).await;
        assert!(world.now() <= deadline, "{:?} is after {deadline:?}", world.now());
        let session = script.get_session().await;
        assert_eq!(session.rolled_back_to, Some(saved_at));
        (value, session.rollback_count, session.is_host_silent)
    };
    assert_result(None, read_value, (1, 1, false));
}

#[test]
fn partition_within_the_lease_rolls_back_nothing() {
    let read_value = async |script: &Script| {
        let (cluster, world) = (&script.cluster, script.cluster.world());
        write_unsaved_value(script).await;
        for replica in cluster.list_replicas() {
            world
                .network()
                .partition(cluster.get_machine(Node::Host(1)), cluster.get_machine(replica));
        }
        for _ in 0..18 {
            world.sleep(5 * SECOND).await;
            assert_eq!(script.read_value().await, 2);
        }
        let session = script.get_session().await;
        (session.is_host_silent, session.rollback_count)
    };
    assert_result(None, read_value, (true, 0));
}

#[test]
fn manual_policy_refuses_and_the_proxy_follows_the_automatic_one() {
    let read_value = async |script: &Script| {
        let Script { client, id, .. } = script;
        write_unsaved_value(script).await;
        client.set_rollback_policy(id, RollbackPolicy::Manual).await.unwrap();
        crash_vms(script).await;
        let error = resume_session(script).await.unwrap_err();
        assert_eq!(error.code(), Some(ErrorCode::RollbackRequired));
        assert!(
            client
                .set_rollback_policy(id, RollbackPolicy::Automatic)
                .await
                .unwrap()
                .resume_rolls_back
        );
        client.open_proxied_guest(id).read(Device::Disk, 0, 1).await.unwrap().data[0]
    };
    assert_result(None, read_value, 1);
}

#[test]
fn unsaved_session_restarts_only_under_the_automatic_policy() {
    for is_host_lost in [false, true] {
        let read_value = async |script: &Script| {
            script.create_session().await;
            script.write_value(2).await;
            if is_host_lost {
                let is_first =
                    script.get_session().await.host == Some(script.cluster.get_host_id(1));
                script.cluster.cut_power(Node::Host(if is_first { 1 } else { 2 }));
                script.wait_for_session_state(SessionState::Unreachable).await;
            } else {
                crash_vms(script).await;
                assert_eq!(script.get_session().await.dead_reason, Some(DeadReason::VmExited));
            }
            script.accept_rollback().await.unwrap_err();
            script.client.set_rollback_policy(&script.id, RollbackPolicy::Automatic).await.unwrap();
            let value = script.read_value().await;
            let session = script.get_session().await;
            (value, session.rollback_count, session.rolled_back_to)
        };
        assert_result(None, read_value, (0, 1, None));
    }
}

#[test]
fn late_duplicate_of_a_resume_accepts_no_loss() {
    let count_rollbacks = async |script: &Script| {
        let world = script.cluster.world();
        write_unsaved_value(script).await;
        world.network().set_filter(|message| {
            (!message.is_response && message.path.ends_with("/resume"))
                .then_some(MessageAction::Duplicate(10 * SECOND))
        });
        resume_session(script).await.unwrap();
        world.network().set_filter(|_| None);
        crash_vms(script).await;
        world.sleep(20 * SECOND).await;
        script.get_session().await.rollback_count
    };
    assert_result(None, count_rollbacks, 0);
    assert_result(Some("r38_policy_ignores_epoch"), count_rollbacks, 1);
}

#[test]
fn resume_returns_no_delayed_binding_whose_loss_it_has_read() {
    let get_rollback_count = async |script: &Script| {
        let world = script.cluster.world();
        write_unsaved_value(script).await;
        // The first reply arrives after the second attempt has read the loss, and before it accepts that.
        let (mut request_delays, mut response_delays) = ([0, 2].into_iter(), [4].into_iter());
        world.network().set_filter(move |message| {
            message.path.ends_with("/resume").then(|| {
                let seconds: u32 = match message.is_response {
                    true => response_delays.next().unwrap_or(0),
                    false => request_delays.next().unwrap_or(6),
                };
                MessageAction::Delay(seconds * SECOND)
            })
        });
        let crash = async {
            world.sleep(SECOND / 4).await;
            crash_vms(script).await;
        };
        let (result, ()) = futures::join!(resume_session(script), crash);
        result.unwrap().rollback_count
    };
    assert_result(None, get_rollback_count, 1);
    assert_result(Some("r7_client_returns_lost_binding"), get_rollback_count, 0);
}

#[test]
fn policy_accepts_no_mark_of_a_recovery() {
    let get_error_code = async |script: &Script| {
        write_unsaved_value(script).await;
        let backup = script.client.export_backup().await.unwrap();
        script.cluster.cut_power(Node::Host(1));
        script.restore_backup(backup).await;
        assert_eq!(script.get_session().await.rollback_policy, RollbackPolicy::Automatic);
        resume_session(script).await.err().and_then(|error| error.code())
    };
    assert_result(None, get_error_code, Some(ErrorCode::RollbackRequired));
    assert_result(Some("r38_policy_accepts_recovery"), get_error_code, None);
}

#[test]
fn confirmation_of_a_zone_ends_the_wait_and_the_verification() {
    let config = ClusterConfig { host_count: 4, zone_count: 2, ..ClusterConfig::default() };
    let results = run_script_with_config(None, config, async |script| {
        let (cluster, world) = (&script.cluster, script.cluster.world());
        let zone = &cluster.config().get_zone(Node::Host(1)).unwrap();
        let get_error_code =
            async |zone| script.client.confirm_zone_lost(zone).await.unwrap_err().code();
        write_unsaved_value(script).await;
        cluster.cut_power(Node::Host(1));
        world.sleep(15 * SECOND).await;
        assert_eq!(get_error_code(zone).await, Some(ErrorCode::InvalidState), "host 3 is alive");
        let unknown_zone = "unknown".parse().unwrap();
        assert_eq!(get_error_code(&unknown_zone).await, Some(ErrorCode::NotFound));
        assert_eq!(script.get_session().await.state, SessionState::Active);
        cluster.cut_power(Node::Host(3));
        world.sleep(15 * SECOND).await;
        assert_eq!(script.client.confirm_zone_lost(zone).await.unwrap().len(), 2);
        let deadline = world.now() + 5 * SECOND;
        let is_verified = script.wait_for_restore_assignment();
        let (value, is_verified) = futures::join!(wait_for_value(script), is_verified);
        assert!(world.now() <= deadline, "{:?} is after {deadline:?}", world.now());
        let lost_count = cluster.read_committed_state(|state| {
            state.hosts().filter(|host| host.lease().state == LeaseState::Lost).count()
        });
        (value, is_verified, lost_count)
    });
    assert_eq!(results, [(1, false, 2); 3]);
}

impl Script {
    /// Returns whether the session's next restore must verify its snapshot.
    async fn wait_for_restore_assignment(&self) -> bool {
        loop {
            let session =
                self.cluster.read_committed_state(|state| state.get_session(&self.id)).unwrap();
            if session.state() == SessionState::Resuming {
                return session
                    .assignments()
                    .any(|(_, assignment)| assignment.is_verification_required);
            }
            self.cluster.world().sleep(Duration::from_micros(100)).await;
        }
    }
}
