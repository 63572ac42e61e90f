//! A script for each planted bug that breaks P1 and that few `swarm` seeds catch.

#![allow(clippy::unwrap_used, reason = "test helpers")]

use std::time::Duration;

use sandplane_client::Client;
use sandplane_host::RestoreMode;
use sandplane_lifecycle::{Epoch, SessionId, SessionState, VmSize};
use sandplane_protocol::api::{CreateSession, ResumeSession};
use sandplane_protocol::guest::{ByteRange, Device};
use sandplane_runtime_sim::{MessageAction, ObjectDamage};
use sandplane_sim::host_messages::decode_reports;
use sandplane_sim::{
    Cluster, ClusterConfig, ClusterSimulation, Detection, Node, PLANTED_BUGS, RunOptions,
};
use sandplane_throttle::Latency;
use sandplane_vm_sim::DiskLoss;
use sandplane_workload::{Entropy, Extent, Fill};

const SECOND: Duration = Duration::from_secs(1);
const HOST: Node = Node::Host(1);
const SEED_COUNT: u64 = 3;
const PAGE_BYTES: u64 = 4096;
const PAGE_COUNT: u64 = 64;
const SIZE: VmSize = VmSize { memory_bytes: PAGE_COUNT * PAGE_BYTES, disk_bytes: PAGE_BYTES };

/// A cluster of one host, with an active session whose template fills its memory.
struct Script {
    cluster: Cluster,
    client: Client,
    id: SessionId,
}

/// Returns incompressible contents of memory pages.
fn create_extent(first_page: u64, page_count: u64, key: u64) -> Extent {
    let (offset, length) = (first_page * PAGE_BYTES, page_count * PAGE_BYTES);
    let range = ByteRange { device: Device::Memory, offset, length };
    Extent { range, fill: Fill { key, entropy: Entropy::MAX } }
}

impl Script {
    async fn new(cluster: &Cluster) -> Self {
        cluster.wait_until_ready(10 * SECOND).await;
        let (template, id) = ("base".parse().unwrap(), "s".parse::<SessionId>().unwrap());
        cluster.add_template(&template, SIZE, &[create_extent(0, PAGE_COUNT, 1)]).await.unwrap();
        let client = cluster.create_client(cluster.client_runtime());
        let request = CreateSession { template: Some(template), ..CreateSession::new(id.clone()) };
        client.create_session(&request).await.unwrap();
        Self { cluster: cluster.clone(), client, id }
    }

    async fn get_epoch(&self) -> Epoch {
        self.client.get_session(&self.id).await.unwrap().epoch
    }

    async fn write_pages(&self, first_page: u64, page_count: u64) {
        let extent = create_extent(first_page, page_count, 2);
        let (guest, data) = (self.client.open_guest(&self.id), extent.generate_bytes());
        guest.write(Device::Memory, extent.range.offset, data.into()).await.unwrap();
    }

    async fn save_checkpoint(&self) {
        self.client.checkpoint_session(&self.id, self.get_epoch().await).await.unwrap();
    }

    async fn start_eviction(&self) {
        self.client.evict_session(&self.id, self.get_epoch().await).await.unwrap();
    }

    /// Replaces every page of the template but the first, and evicts the session.
    async fn save_own_pages(&self) {
        self.write_pages(1, PAGE_COUNT - 1).await;
        self.start_eviction().await;
        self.client.wait_for_session_state(&self.id, SessionState::Idle).await.unwrap();
    }

    async fn resume_session(&self) {
        self.client.resume_session(&self.id, &ResumeSession::default()).await.unwrap();
    }

    /// Resumes the session and reads `page`, while its own packs are damaged for one second.
    async fn read_during_damage(&self, page: u64, damage: ObjectDamage) {
        let keys = self.cluster.store().list_keys();
        for key in keys.iter().filter(|key| key.contains("/sessions/") && key.ends_with(".pack")) {
            self.cluster.damage_object(key, damage);
        }
        let guest = self.client.open_guest(&self.id);
        let read = guest.read(Device::Memory, page * PAGE_BYTES, PAGE_BYTES);
        // The monitor compares every page that the VM gets.
        self.cluster.client_runtime().timeout(SECOND, read).await.ok();
        self.cluster.repair_objects();
        self.resume_session().await;
    }
}

/// A resumed VM starts without any page, and loads each from the store.
fn create_config() -> ClusterConfig {
    let mut config = ClusterConfig { host_count: 1, cache_bytes: 0, ..ClusterConfig::default() };
    config.engine.working_set_bytes = 0;
    config.store.stall_timeout = 2 * SECOND;
    config
}

/// Checks that `steps` pass without the bug `name`, and with it fail the check in the catalog.
fn check_bug_is_caught(name: &str, config: &ClusterConfig, steps: impl AsyncFn(&Script)) {
    let bug = PLANTED_BUGS.iter().find(|bug| bug.name == name).unwrap();
    let Detection::Swarm { invariant, check, .. } = bug.detection else {
        panic!("the catalog names no check for {name}");
    };
    for seed in 0..SEED_COUNT {
        for planted_bug in [None, Some(name.to_owned())] {
            let expected = planted_bug.is_some().then_some((invariant, check));
            let options = RunOptions { planted_bug, ..RunOptions::default() };
            let simulation = ClusterSimulation::new(seed, config.clone(), &options).unwrap();
            let report = simulation.run(async |cluster| {
                steps(&Script::new(cluster).await).await;
                cluster.wait_until_settled(cluster.world().now(), 30 * SECOND).await;
            });
            let violation = report.violations.first();
            assert_eq!(
                violation.map(|it| (it.invariant, it.rule)),
                expected,
                "seed {seed}: {violation:?}"
            );
        }
    }
}

#[test]
fn report_of_a_checkpoint_arrives_again_after_the_next_checkpoint() {
    check_bug_is_caught("r2_records_older_snapshot", &create_config(), async |script| {
        script.cluster.world().network().set_filter(|message| {
            decode_reports(message).map(|_| MessageAction::Duplicate(SECOND))
        });
        for page in 0..2 {
            script.write_pages(page, 1).await;
            script.save_checkpoint().await;
        }
        script.cluster.world().sleep(2 * SECOND).await;
    });
}

#[test]
fn agent_restarts_between_a_capture_and_its_record() {
    check_bug_is_caught("r8_capture_cleans_pages", &create_config(), async |script| {
        script.write_pages(0, 1).await;
        script.cluster.store().set_available(false);
        script.start_eviction().await;
        script.cluster.world().sleep(SECOND).await;
        script.cluster.kill_node(HOST);
        script.cluster.store().set_available(true);
        script.cluster.start_node(HOST);
    });
}

#[test]
fn put_of_a_pack_fails_and_that_of_the_manifest_succeeds() {
    let mut config = create_config();
    config.store.profile.put_latency = Latency::Constant(2 * SECOND);
    check_bug_is_caught("r8_failed_put_counts_as_stored", &config, async |script| {
        script.write_pages(0, 1).await;
        script.start_eviction().await;
        script.cluster.world().sleep(SECOND).await;
        script.cluster.store().set_available(false);
        script.cluster.world().sleep(2 * SECOND).await;
        script.cluster.store().set_available(true);
    });
}

#[test]
fn vm_loses_its_dirty_tracking_after_a_write() {
    check_bug_is_caught("r12_trust_unverified_dirty_tracking", &create_config(), async |script| {
        script.write_pages(0, PAGE_COUNT).await;
        let vms = script.cluster.get_vms(1);
        vms.replace_disk(vms.copy_disk(), DiskLoss::DirtyTracking);
        script.start_eviction().await;
    });
}

#[test]
fn guest_faults_on_a_template_page_next_to_missing_pages_of_its_own() {
    check_bug_is_caught("r15_read_around_ignores_overrides", &create_config(), async |script| {
        script.save_own_pages().await;
        script.read_during_damage(0, ObjectDamage::Missing).await;
    });
}

#[test]
fn pack_is_corrupt_or_missing_during_a_lazy_or_eager_restore() {
    for restore_mode in [RestoreMode::Lazy, RestoreMode::Eager] {
        for (name, damage) in [
            ("r15_skip_frame_checksum", ObjectDamage::InvertedByte(PAGE_BYTES as usize)),
            ("r15_unreadable_frame_reads_as_zeros", ObjectDamage::Missing),
        ] {
            let config = ClusterConfig { restore_mode, ..create_config() };
            check_bug_is_caught(name, &config, async |script| {
                script.save_own_pages().await;
                script.read_during_damage(1, damage).await;
            });
        }
    }
}

#[test]
fn partly_loaded_vm_saves_a_checkpoint() {
    // The background load takes one slow request for each page.
    let mut config = create_config();
    (config.engine.pack_bytes, config.engine.prefetch_concurrency) = (PAGE_BYTES as u32, 1);
    config.store.profile.get_latency = Latency::LogNormal { p50: SECOND / 5, p99: SECOND / 4 };
    check_bug_is_caught("r16_collects_page_source", &config, async |script| {
        script.save_own_pages().await;
        script.resume_session().await;
        script.save_checkpoint().await;
        script.cluster.world().sleep(30 * SECOND).await;
    });
}
