//! The work that the loss of a VM costs while its host cannot get its checkpoints recorded.

use std::time::Duration;

use futures::future::join;
use sandplane_lifecycle::{CheckpointPolicy, HostState, RollbackPolicy, SessionState, VmEvent};
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::ResumeSession;
use sandplane_protocol::guest::{ByteRange, Device};
use sandplane_runtime_sim::MessageAction;
use sandplane_sim::ClusterConfig;
use sandplane_workload::history::GuestRequest;
use sandplane_workload::{Entropy, Extent, Fill};

use crate::migrations::run_with_bug;
use crate::script::{FIRST_HOST, Script, create_config, run_script};

const MAX_AGE: Duration = CheckpointPolicy::DEFAULT.max_unsaved_age;
const HOST_LOST_TIMEOUT: Duration = Duration::from_secs(150);
const SECOND: Duration = Duration::from_secs(1);

fn create_long_lease_config() -> ClusterConfig {
    let mut config = create_config();
    config.checkpoints = CheckpointPolicy::DEFAULT;
    config.timeouts.idle_timeout = Duration::from_secs(300);
    config.timeouts.lease_duration = Duration::from_secs(120);
    config.timeouts.host_lost_timeout = HOST_LOST_TIMEOUT;
    config
}

impl Script {
    /// Lets the first host reach only the store, the other host and the clients.
    pub(crate) fn cut_off_first_host(&self) {
        let (cluster, network) = (&self.cluster, self.cluster.world().network());
        cluster.allow_lease_expiry();
        for replica in cluster.list_replicas() {
            network.partition(cluster.get_machine(FIRST_HOST), cluster.get_machine(replica));
        }
    }

    /// Writes once a second to the present binding. Returns the write sequence of the last write.
    async fn write_each_second(&self, write_count: u64) -> u64 {
        let session = self.get_session().await;
        let route = self.session.open_bound_route(&session).unwrap();
        for index in 0..write_count {
            let range =
                ByteRange { device: Device::Memory, offset: index % 8 * 4096, length: 4096 };
            let fill =
                Fill { key: self.cluster.world().now().as_nanos() as u64, entropy: Entropy::MAX };
            let write = GuestRequest::Write(Extent { range, fill });
            self.session.send_guest_request(&route, write).await.unwrap();
            self.sleep(SECOND).await;
        }
        let guest = self.client.open_bound_guest(&session.binding.unwrap());
        guest.get_status().await.unwrap().write_sequence
    }

    async fn lose_first_host(&self) {
        self.cluster.allow_lease_expiry();
        self.cluster.cut_power(FIRST_HOST);
        self.sleep(HOST_LOST_TIMEOUT + 10 * SECOND).await;
    }

    async fn confirm_first_host_lost(&self) {
        self.cluster.cut_power(FIRST_HOST);
        let id = self.cluster.get_host_id(1);
        let host = self.client.wait_for_host_state(&id, HostState::Suspect).await.unwrap();
        self.client.confirm_host_lost(&id, host.incarnation).await.unwrap();
    }

    async fn create_rollback_request(&self) -> ResumeSession {
        let epoch = Some(self.get_session().await.epoch);
        ResumeSession { allow_rollback: true, epoch, ..ResumeSession::default() }
    }

    /// Resumes with `request`, and checks that this loses less than `MAX_AGE` of the writes up to `write_sequence`.
    async fn check_rollback_loss(&self, request: ResumeSession, write_sequence: u64) {
        self.client.resume_session(&self.id, &request).await.unwrap();
        let status = self.client.open_guest(&self.id).get_status().await.unwrap();
        let lost_count = write_sequence - status.write_sequence;
        assert!(lost_count < MAX_AGE.as_secs(), "{lost_count} writes are lost");
        self.clear_filter();
        self.cluster.world().network().heal();
        self.cluster.start_node(FIRST_HOST);
    }

    /// Returns the keys of the hints, the newest last.
    fn list_hint_keys(&self) -> Vec<String> {
        let mut keys = self.cluster.store().list_keys();
        keys.retain(|key| key.ends_with("/unreported"));
        keys
    }
}

#[test]
fn a_host_that_dies_in_a_partition_from_the_coordinators_loses_at_most_the_age() {
    for write_count in [40, 75, 110] {
        let bug = ("r23_saves_wait_for_coordinators", "writes are lost");
        run_with_bug(&create_long_lease_config(), bug, async |script| {
            script.save_checkpoint().await;
            script.cut_off_first_host();
            let write_sequence = script.write_each_second(write_count).await;
            script.lose_first_host().await;
            script
                .check_rollback_loss(script.create_rollback_request().await, write_sequence)
                .await;
        });
    }
}

#[test]
fn an_automatic_rollback_starts_from_the_newest_unreported_snapshot() {
    for is_saved in [true, false] {
        let bug = ("r23_rollback_ignores_unreported", "unreported_snapshot_ignored");
        run_with_bug(&create_long_lease_config(), bug, async |script| {
            script.client.set_rollback_policy(&script.id, RollbackPolicy::Automatic).await.unwrap();
            if is_saved {
                script.save_checkpoint().await;
            }
            script.cut_off_first_host();
            let write_sequence = script.write_each_second(75).await;
            script.confirm_first_host_lost().await;
            script.check_rollback_loss(ResumeSession::default(), write_sequence).await;
        });
    }
}

#[test]
fn a_session_whose_snapshots_are_all_unreported_is_never_dead() {
    let bug = ("r23_unreported_session_is_dead", "the session is dead");
    run_with_bug(&create_long_lease_config(), bug, async |script| {
        script.cut_off_first_host();
        let write_sequence = script.write_each_second(75).await;
        let check_states = async {
            for _ in 0..HOST_LOST_TIMEOUT.as_secs() {
                script.sleep(SECOND).await;
                let state = script
                    .cluster
                    .read_committed_state(|it| it.get_session(&script.id).unwrap().state());
                assert!(state != SessionState::Dead, "the session is {state}");
            }
        };
        join(script.lose_first_host(), check_states).await;
        script.check_rollback_loss(script.create_rollback_request().await, write_sequence).await;
    });
    run_script(&create_long_lease_config(), &[], async |script| {
        script.cut_off_first_host();
        let write_sequence = script.write_each_second(75).await;
        script.confirm_first_host_lost().await;
        assert_eq!(script.get_session().await.state, SessionState::Idle);
        script.check_rollback_loss(script.create_rollback_request().await, write_sequence).await;
    });
}

#[test]
fn a_host_whose_reports_are_lost_keeps_saving_although_it_has_grants() {
    let bug = ("r23_saves_wait_for_coordinators", "writes are lost");
    run_with_bug(&create_long_lease_config(), bug, async |script| {
        script.save_checkpoint().await;
        let dropped_report = script.filter_reports(|event| {
            matches!(event, VmEvent::SnapshotStored(_)).then_some(MessageAction::Drop)
        });
        let (write_sequence, ()) = join(script.write_each_second(200), dropped_report).await;
        script.lose_first_host().await;
        script.check_rollback_loss(script.create_rollback_request().await, write_sequence).await;
    });
}

#[test]
fn the_source_of_a_migration_keeps_saving_in_a_partition() {
    let bug = ("r23_migration_stops_unreported_saves", "writes are lost");
    run_with_bug(&create_long_lease_config(), bug, async |script| {
        script.save_checkpoint().await;
        script.delay_migration_requests(Duration::from_secs(12));
        let runtime = script.cluster.client_runtime();
        runtime.timeout(2 * SECOND, script.migrate()).await.unwrap_err();
        script.cut_off_first_host();
        let write_sequence = script.write_each_second(100).await;
        script.lose_first_host().await;
        script.check_rollback_loss(script.create_rollback_request().await, write_sequence).await;
    });
}

#[test]
fn a_rollback_waits_until_its_coordinator_can_read_the_store() {
    run_script(&create_long_lease_config(), &[], async |script| {
        script.save_checkpoint().await;
        script.cut_off_first_host();
        let write_sequence = script.write_each_second(75).await;
        script.lose_first_host().await;
        script.set_replica_snapshot_access_blocked(true);
        let request = script.create_rollback_request().await;
        let error = script.client.resume_session(&script.id, &request).await.unwrap_err();
        assert_ne!(error.code(), Some(ErrorCode::RollbackRequired), "{error}");
        assert!(script.get_session().await.rollback_required);
        script.set_replica_snapshot_access_blocked(false);
        script.check_rollback_loss(request, write_sequence).await;
    });
}

#[test]
fn a_rollback_skips_an_unreported_snapshot_whose_packs_the_bucket_lacks() {
    run_script(&create_long_lease_config(), &[], async |script| {
        script.save_checkpoint().await;
        script.cut_off_first_host();
        script.write_each_second(75).await;
        script.lose_first_host().await;
        let hint_keys = script.list_hint_keys();
        let [.., expected_key, newest_key] = &hint_keys[..] else { panic!("{hint_keys:?}") };
        let prefix = newest_key.trim_end_matches("unreported");
        for key in script.cluster.store().list_keys() {
            if key.starts_with(prefix) && key.ends_with(".pack") {
                script.cluster.damage_object(&key, sandplane_runtime_sim::ObjectDamage::Missing);
            }
        }
        let request = script.create_rollback_request().await;
        script.session.resume(&request).await.unwrap();
        let saved_id = script.get_session().await.saved_snapshot.unwrap().id;
        assert!(expected_key.contains(&format!("/{saved_id}/")), "{saved_id}: {hint_keys:?}");
        script.cluster.repair_objects();
        script.cluster.world().network().heal();
        script.cluster.start_node(FIRST_HOST);
    });
}

#[test]
fn checkpoints_stay_incremental_after_unreported_snapshots_and_replace_them() {
    let expected_order =
        ["unreported snapshot stored", "SnapshotStored", "is_incremental: true", "SnapshotStored"];
    run_script(&create_long_lease_config(), &expected_order, async |script| {
        script.save_checkpoint().await;
        script.cut_off_first_host();
        script.write_each_second(75).await;
        assert!(script.list_hint_keys().len() > 1);
        script.cluster.world().network().heal();
        script.wait_until("the collection", || script.list_hint_keys().is_empty()).await;
    });
}

#[test]
fn a_delete_removes_the_unreported_snapshots() {
    run_script(&create_long_lease_config(), &[], async |script| {
        script.cut_off_first_host();
        script.write_each_second(75).await;
        script.lose_first_host().await;
        script.client.delete_session(&script.id, None).await.unwrap();
        let has_objects =
            || script.cluster.store().list_keys().iter().any(|key| key.contains("/sessions/"));
        script.wait_until("the collection", || !has_objects()).await;
        script.cluster.world().network().heal();
        script.cluster.start_node(FIRST_HOST);
    });
}
