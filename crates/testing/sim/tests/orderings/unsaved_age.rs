//! The work that the loss of a VM costs under the default checkpoint policy.

use std::time::Duration;

use sandplane_lifecycle::{CheckpointPolicy, SessionState};
use sandplane_protocol::api::ResumeSession;
use sandplane_sim::ClusterConfig;

use crate::script::{FIRST_HOST, Script, create_config, run_script};

const MAX_AGE_SECONDS: u64 = CheckpointPolicy::DEFAULT.max_unsaved_age.as_secs();

fn create_default_config() -> ClusterConfig {
    let mut config = create_config();
    config.checkpoints = CheckpointPolicy::DEFAULT;
    config.timeouts.idle_timeout = Duration::from_secs(300);
    config
}

impl Script {
    async fn read_write_sequence(&self) -> u64 {
        self.client.open_guest(&self.id).get_status().await.unwrap().write_sequence
    }

    /// Rewrites one page once a second, which the budget of uploaded bytes alone would defer.
    async fn rewrite_page(&self, write_count: u64) {
        for _ in 0..write_count {
            self.sleep(Duration::from_secs(1)).await;
            self.write_page(0).await;
        }
    }

    /// Crashes the VM, accepts the rollback, and returns the number of writes that it has lost.
    async fn count_writes_lost_in_crash(&self) -> u64 {
        let acknowledged_sequence = self.read_write_sequence().await;
        for vms in [1, 2].map(|number| self.cluster.get_vms(number)) {
            vms.get_vms().iter().for_each(|vm| vms.crash_vm(vm.key()));
        }
        let epoch = Some(self.wait_for_state(SessionState::Idle).await.epoch);
        let request = ResumeSession { allow_rollback: true, epoch, ..ResumeSession::default() };
        self.session.resume(&request).await.unwrap();
        acknowledged_sequence - self.read_write_sequence().await
    }
}

#[test]
fn a_busy_sandbox_loses_at_most_the_default_age_at_any_time() {
    run_script(&create_default_config(), &[], async |script| {
        for write_count in (MAX_AGE_SECONDS..4 * MAX_AGE_SECONDS).step_by(7) {
            script.rewrite_page(write_count).await;
            let lost_count = script.count_writes_lost_in_crash().await;
            assert!(lost_count < MAX_AGE_SECONDS, "{lost_count} of {write_count} writes are lost");
        }
    });
}

#[test]
fn the_last_writes_of_a_burst_are_saved_within_the_default_age() {
    run_script(&create_default_config(), &[], async |script| {
        for _ in 0..3 {
            script.rewrite_page(5).await;
            script.sleep(Duration::from_secs(MAX_AGE_SECONDS - 5)).await;
        }
        assert_eq!(script.count_writes_lost_in_crash().await, 0);
    });
}

#[test]
fn an_owner_raises_the_bound_and_turns_it_off() {
    run_script(&create_default_config(), &[], async |script| {
        script.save_checkpoint().await;
        script.client.set_max_unsaved_age(&script.id, Some(120)).await.unwrap();
        script.rewrite_page(60).await;
        assert_eq!(script.count_writes_lost_in_crash().await, 60);
        script.rewrite_page(200).await;
        assert!(script.count_writes_lost_in_crash().await < 120);

        script.client.set_max_unsaved_age(&script.id, Some(0)).await.unwrap();
        script.rewrite_page(200).await;
        assert_eq!(script.count_writes_lost_in_crash().await, 200);
    });
}

#[test]
fn pins_on_a_stalled_disk_block_neither_checkpoints_nor_the_eviction() {
    let mut config = create_default_config();
    config.engine.pins_packs = true;
    // Each page has its own pack, so the pins occupy every disk slot.
    (config.engine.pack_bytes, config.engine.frame_bytes) = (4096, 4096);
    run_script(&config, &[], async |script| {
        for page_index in 1..8 {
            script.write_page(page_index).await;
        }
        script.save_checkpoint().await;
        let stall_end = script.cluster.world().now() + Duration::from_secs(400);
        script.cluster.get_machine(FIRST_HOST).disk().stall_syncs(Duration::from_secs(400));
        // The early pins start at three quarters of the idle timeout.
        script.sleep(Duration::from_secs(240)).await;
        let saved_id = script.get_session().await.saved_snapshot.unwrap().id;
        script.rewrite_page(MAX_AGE_SECONDS).await;
        let current_id = script.get_session().await.saved_snapshot.unwrap().id;
        assert_ne!(saved_id, current_id, "the writes are unsaved");
        script.start_eviction().await;
        script.check_saved_contents().await;
        script.sleep(stall_end - script.cluster.world().now()).await;
    });
}
