//! The work that the loss of a VM costs under the default checkpoint policy.

use std::cell::Cell;
use std::time::Duration;

use futures::future::{join, join3};
use sandplane_lifecycle::{CheckpointPolicy, SessionState};
use sandplane_protocol::api::{CreateSession, ResumeSession};
use sandplane_protocol::guest::{ByteRange, Device};
use sandplane_sim::ClusterConfig;
use sandplane_throttle::{ByteSize, StoreProfile};
use sandplane_workload::history::GuestRequest;
use sandplane_workload::{Entropy, Extent, Fill};

use crate::damage::create_lazy_session;
use crate::migrations::run_with_bug;
use crate::script::{FIRST_HOST, Script, create_config, run_script};

const MAX_AGE_SECONDS: u64 = CheckpointPolicy::DEFAULT.max_unsaved_age.as_secs();
const MAX_AGE: Duration = CheckpointPolicy::DEFAULT.max_unsaved_age;
const OVERDUE_MESSAGE: &str = "no snapshot was saved";

fn create_default_config() -> ClusterConfig {
    let mut config = create_config();
    config.checkpoints = CheckpointPolicy::DEFAULT;
    config.timeouts.idle_timeout = Duration::from_secs(300);
    config
}

fn create_long_lease_config() -> ClusterConfig {
    let mut config = create_default_config();
    config.timeouts.lease_duration = Duration::from_secs(120);
    config.timeouts.host_lost_timeout = Duration::from_secs(150);
    config
}

/// Each page has its own pack, and a read-back reads one at a time.
fn create_small_pack_config() -> ClusterConfig {
    let mut config = create_default_config();
    (config.engine.pack_bytes, config.engine.frame_bytes) = (4096, 4096);
    config.engine.operation_concurrency = 1;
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

    fn set_store_profile(&self, profile: StoreProfile) {
        self.cluster.store().model().set_profile(profile).unwrap();
    }

    /// Runs `step` repeatedly for `duration`, and checks that no `MAX_AGE` passes without a new snapshot.
    async fn check_periodic_saves(&self, duration: Duration, step: impl AsyncFn()) {
        let world = self.cluster.world();
        let get_saved_id =
            || self.cluster.read_committed_state(|it| it.get_session(&self.id).unwrap().saved_id());
        let (end_time, mut last_save) = (world.now() + duration, (get_saved_id(), world.now()));
        while world.now() < end_time {
            step().await;
            let age = world.now() - last_save.1;
            assert!(age < MAX_AGE, "{OVERDUE_MESSAGE} in {age:?}");
            if get_saved_id() != last_save.0 {
                last_save = (get_saved_id(), world.now());
            }
        }
    }

    /// Like [`Self::check_periodic_saves`], with one write a second to the present binding, while `action` runs.
    async fn check_saves_during(&self, duration: Duration, action: impl Future<Output = ()>) {
        let route = self.session.open_bound_route(&self.get_session().await).unwrap();
        let write = async || {
            let range = ByteRange { device: Device::Memory, offset: 0, length: 4096 };
            let fill =
                Fill { key: self.cluster.world().now().as_nanos() as u64, entropy: Entropy::MAX };
            self.session
                .send_guest_request(&route, GuestRequest::Write(Extent { range, fill }))
                .await
                .unwrap();
            self.sleep(Duration::from_secs(1)).await;
        };
        join(self.check_periodic_saves(duration, write), action).await;
    }

    /// Writes once a second for `seconds`, while the VM's host reaches only the store and the clients.
    async fn write_during_partition(&self, seconds: u64) {
        let (cluster, route) =
            (&self.cluster, self.session.open_bound_route(&self.get_session().await).unwrap());
        for replica in cluster.list_replicas() {
            cluster
                .world()
                .network()
                .partition(cluster.get_machine(FIRST_HOST), cluster.get_machine(replica));
        }
        for index in 0..seconds {
            let range =
                ByteRange { device: Device::Memory, offset: index % 8 * 4096, length: 4096 };
            let write = GuestRequest::Write(Extent {
                range,
                fill: Fill { key: 1000 + index, entropy: Entropy::MAX },
            });
            self.session.send_guest_request(&route, write).await.unwrap();
            self.sleep(Duration::from_secs(1)).await;
        }
    }

    /// Saves pages whose read-back then takes over a minute.
    async fn prepare_slow_read_back(&self) {
        for page_index in 1..8 {
            self.write_page(page_index).await;
        }
        self.save_checkpoint().await;
        self.set_store_profile(StoreProfile {
            download_bandwidth: Some(ByteSize(400)),
            ..StoreProfile::default()
        });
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
        script.client.set_max_unsaved_age(&script.id, Some(130)).await.unwrap();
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
    run_with_bug(&config, ("r23_save_waits_for_disk", "waiting for state idle"), async |script| {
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

#[test]
fn restarts_of_the_agent_do_not_restart_the_age() {
    let bug = ("r23_restart_resets_age", OVERDUE_MESSAGE);
    run_with_bug(&create_default_config(), bug, async |script| {
        script.save_checkpoint().await;
        let restart_agent = async || {
            script.rewrite_page(8).await;
            script.cluster.kill_node(FIRST_HOST);
            script.cluster.start_node(FIRST_HOST);
            script.sleep(Duration::from_secs(2)).await;
        };
        script.check_periodic_saves(3 * MAX_AGE, restart_agent).await;
    });
}

#[test]
fn an_upload_of_almost_half_the_age_ends_in_time_after_a_small_one() {
    run_script(&create_default_config(), &[], async |script| {
        script.save_checkpoint().await;
        let upload_bandwidth = Some(ByteSize(8 * 4096 / 12));
        script.set_store_profile(StoreProfile { upload_bandwidth, ..StoreProfile::default() });
        for page_index in 0..8 {
            script.write_page(page_index).await;
        }
        script.check_saves_during(MAX_AGE + Duration::from_secs(2), async {}).await;
    });
}

#[test]
fn a_store_outage_delays_no_checkpoint_after_its_end() {
    run_script(&create_default_config(), &[], async |script| {
        script.set_store_blocked(FIRST_HOST, true);
        script.rewrite_page(3 * MAX_AGE_SECONDS).await;
        script.set_store_blocked(FIRST_HOST, false);
        script.rewrite_page(MAX_AGE_SECONDS / 2).await;
        assert!(script.count_writes_lost_in_crash().await < MAX_AGE_SECONDS);
    });
}

#[test]
fn a_draining_vm_is_saved_while_it_serves_during_its_read_back() {
    let bug = ("r23_drain_suspends_age", OVERDUE_MESSAGE);
    run_with_bug(&create_default_config(), bug, async |script| {
        script.prepare_slow_read_back().await;
        script.check_saves_during(2 * MAX_AGE, script.start_drain()).await;
        script.set_store_profile(StoreProfile::default());
        assert!(!script.wait_for_state(SessionState::Idle).await.rollback_required);
    });
}

#[test]
fn a_migration_outlasts_a_long_read_back_and_its_source_is_saved_meanwhile() {
    let bug = ("r23_migration_read_back_suspends_age", OVERDUE_MESSAGE);
    run_with_bug(&create_small_pack_config(), bug, async |script| {
        script.prepare_slow_read_back().await;
        let check_saves = async {
            script.check_saves_during(2 * MAX_AGE, async {}).await;
            script.set_store_profile(StoreProfile::default());
        };
        let (migrated, ()) = join(script.migrate(), check_saves).await;
        assert_eq!(migrated.unwrap().host, Some(script.cluster.get_host_id(2)));
    });
}

#[test]
fn a_checkpoint_that_precedes_a_long_read_back_blocks_no_later_one() {
    run_script(&create_small_pack_config(), &[], async |script| {
        script.prepare_slow_read_back().await;
        script.write_page(0).await;
        let profile = script.cluster.store().model().get_profile();
        script
            .set_store_profile(StoreProfile { upload_bandwidth: Some(ByteSize(4096)), ..profile });
        let migrate = async {
            script.sleep(Duration::from_millis(500)).await;
            script.migrate().await.unwrap();
        };
        let check_saves = async {
            script.check_saves_during(2 * MAX_AGE, async {}).await;
            script.set_store_profile(StoreProfile::default());
        };
        join3(script.save_checkpoint(), migrate, check_saves).await;
    });
}

#[test]
fn a_source_that_writes_faster_than_it_reads_back_is_saved_until_its_migration_is_aborted() {
    run_script(&create_small_pack_config(), &[], async |script| {
        script.prepare_slow_read_back().await;
        let is_migrating = Cell::new(true);
        let write_pages = async {
            while is_migrating.get() {
                let write_all = async || {
                    for page_index in 1..4 {
                        script.write_page(page_index).await;
                    }
                    script.sleep(Duration::from_secs(1)).await;
                };
                script.check_periodic_saves(2 * MAX_AGE, write_all).await;
            }
        };
        let migrate = async {
            let error = script.migrate().await.unwrap_err();
            is_migrating.set(false);
            assert!(error.to_string().contains("max_unsaved_age"), "{error}");
        };
        join(write_pages, migrate).await;
        script.set_store_profile(StoreProfile::default());
    });
}

#[test]
fn a_transfer_that_never_ends_between_two_checkpoints_delays_none() {
    let bug = ("r23_migrations_cancel_checkpoints", OVERDUE_MESSAGE);
    run_with_bug(&create_default_config(), bug, async |script| {
        script.save_checkpoint().await;
        let migrate = async {
            let error = script.migrate().await.unwrap_err();
            assert!(error.to_string().contains("max_unsaved_age"), "{error}");
        };
        script.delay_migration_requests(Duration::from_secs(12));
        script.check_saves_during(6 * MAX_AGE, migrate).await;
    });
}

#[test]
fn an_interrupted_transfer_continues_if_the_store_is_too_slow_for_the_checkpoint() {
    // The checkpoint is due before the first capture, before its read, and before the last capture.
    for start_seconds in [14, 12, 10] {
        run_script(&create_default_config(), &[], async |script| {
            let saved = script.save_checkpoint().await.saved_snapshot;
            let upload_bandwidth = Some(ByteSize(100));
            script.set_store_profile(StoreProfile { upload_bandwidth, ..StoreProfile::default() });
            script.write_page(1).await;
            script.sleep(Duration::from_secs(start_seconds)).await;
            script.delay_migration_requests(Duration::from_secs(2));
            let write_page = async {
                script.sleep(Duration::from_secs(10)).await;
                script.write_page(2).await;
            };
            let migrated = join(script.migrate(), write_page).await.0.unwrap();
            assert_eq!(migrated.saved_snapshot, saved);
            script.set_store_profile(StoreProfile::default());
            script.check_contents(3).await;
        });
    }
}

#[test]
fn a_rewrite_loads_missing_pages_from_the_store_while_the_cache_disk_is_stalled() {
    let mut config = create_small_pack_config();
    (config.host_count, config.engine.pins_packs) = (1, true);
    config.engine.operation_concurrency = create_config().engine.operation_concurrency;
    run_with_bug(&config, ("r23_load_waits_for_disk", "waiting for the rewrite"), async |script| {
        let (id, vm) = create_lazy_session(script, 16 * 4096).await;
        for page_index in 1..8 {
            script.write_page(page_index).await;
        }
        script.save_checkpoint().await;
        script.sleep(MAX_AGE).await;
        let stall_end = script.cluster.world().now() + Duration::from_secs(200);
        script.cluster.get_machine(FIRST_HOST).disk().stall_syncs(Duration::from_secs(200));
        // The eviction's pins occupy every disk slot.
        script.start_eviction().await;
        script.sleep(Duration::from_secs(5)).await;
        let get_saved_id =
            || script.cluster.read_committed_state(|it| it.get_session(&id).unwrap().saved_id());
        let (saved_id, start_time) = (get_saved_id(), script.cluster.world().now());
        // No coordinator clears the report.
        script.set_replica_snapshot_access_blocked(true);
        script.client.report_template_damage(&"base".parse().unwrap()).await.unwrap();
        let guest = script.client.open_guest(&id);
        guest.write(Device::Memory, 0, vec![1; 4096].into()).await.unwrap();
        let is_loaded = || vm.get_missing_pages().iter().all(|pages| pages.is_empty());
        script.wait_until("the rewrite", || is_loaded() && get_saved_id() != saved_id).await;
        assert!(script.cluster.world().now() - start_time < MAX_AGE);
        script.set_replica_snapshot_access_blocked(false);
        script.sleep(stall_end - script.cluster.world().now()).await;
    });
}

#[test]
fn consecutive_migrations_delay_a_checkpoint_only_once() {
    let bug = ("r23_migrations_cancel_checkpoints", OVERDUE_MESSAGE);
    run_with_bug(&create_default_config(), bug, async |script| {
        script.save_checkpoint().await;
        let upload_bandwidth = Some(ByteSize(8192));
        script.set_store_profile(StoreProfile { upload_bandwidth, ..StoreProfile::default() });
        script.delay_migration_requests(Duration::from_millis(500));
        let migrate = async || {
            script.write_page(0).await;
            script.migrate().await.unwrap();
        };
        script.check_periodic_saves(3 * MAX_AGE, migrate).await;
    });
}

#[test]
fn a_small_checkpoint_does_not_wait_for_a_wave_of_evict_calls() {
    const WAVE_BYTES: u64 = 1 << 20;
    let mut config = create_default_config();
    (config.host_count, config.engine.pack_bytes, config.engine.frame_bytes) = (1, 128 << 10, 4096);
    config.store.stall_timeout = MAX_AGE;
    run_with_bug(&config, ("r23_upload_ignores_deadline", OVERDUE_MESSAGE), async |script| {
        let mut sessions = Vec::new();
        for index in 0..8 {
            let id = format!("wave-{index}").parse().unwrap();
            let request =
                CreateSession { id, disk_bytes: Some(WAVE_BYTES), ..script.build_create_request() };
            sessions.push(script.client.create_session(&request).await.unwrap());
            let range = ByteRange { device: Device::Disk, offset: 0, length: WAVE_BYTES };
            let data = Extent { range, fill: Fill { key: index, entropy: Entropy::MAX } }
                .generate_bytes()
                .into();
            script.client.open_guest(&request.id).write(Device::Disk, 0, data).await.unwrap();
        }
        script.save_checkpoint().await;
        let upload_bandwidth = Some(ByteSize(80_000));
        script.set_store_profile(StoreProfile { upload_bandwidth, ..StoreProfile::default() });
        let evict_sessions = async {
            for session in &sessions {
                script.client.evict_session(&session.id, session.epoch).await.unwrap();
            }
        };
        script.check_saves_during(3 * MAX_AGE, evict_sessions).await;
        script.set_store_profile(StoreProfile::default());
    });
}

#[test]
fn frequent_resumes_of_an_active_session_delay_no_checkpoint() {
    let mut config = create_default_config();
    config.vm_latencies.control = Duration::from_millis(200)..=Duration::from_millis(200);
    run_with_bug(&config, ("r23_signal_restarts_measurement", OVERDUE_MESSAGE), async |script| {
        script.save_checkpoint().await;
        let duration = MAX_AGE + Duration::from_secs(2);
        let resume_repeatedly = async {
            let end_time = script.cluster.world().now() + duration;
            while script.cluster.world().now() < end_time {
                script.resume_session(None).await;
                script.sleep(Duration::from_millis(100)).await;
            }
        };
        script.check_saves_during(duration, resume_repeatedly).await;
    });
}

#[test]
fn a_host_that_dies_in_a_partition_from_the_coordinators_loses_at_most_the_age() {
    // Without a checkpoint before the partition, the session is `dead` until its resume.
    for (seconds, is_saved) in [(40, true), (75, true), (110, true), (75, false)] {
        let bug =
            ("r23_saves_wait_for_coordinators", if is_saved { "writes are lost" } else { "dead" });
        run_with_bug(&create_long_lease_config(), bug, async |script| {
            if is_saved {
                script.save_checkpoint().await;
            }
            script.cluster.allow_lease_expiry();
            script.write_during_partition(seconds).await;
            script.cluster.cut_power(FIRST_HOST);
            script.sleep(Duration::from_secs(160)).await;
            let epoch = Some(script.get_session().await.epoch);
            let request = ResumeSession { allow_rollback: true, epoch, ..ResumeSession::default() };
            script
                .client
                .resume_session(&script.id, &request)
                .await
                .expect("the session is not dead");
            let lost_count = 1 + seconds - script.read_write_sequence().await;
            assert!(lost_count < MAX_AGE_SECONDS, "{lost_count} writes are lost");
            script.cluster.world().network().heal();
            script.cluster.start_node(FIRST_HOST);
        });
    }
}

#[test]
fn checkpoints_stay_incremental_after_unreported_snapshots() {
    let expected_order =
        ["unreported snapshot stored", "SnapshotStored", "is_incremental: true", "SnapshotStored"];
    run_script(&create_long_lease_config(), &expected_order, async |script| {
        script.save_checkpoint().await;
        script.write_during_partition(75).await;
        script.cluster.world().network().heal();
        script.sleep(MAX_AGE).await;
        assert_eq!(script.count_writes_lost_in_crash().await, 0);
    });
}
