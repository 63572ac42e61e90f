//! The rewrite of a running VM whose pages take several times `max_unsaved_age` to load and to store.

use std::collections::VecDeque;
use std::time::Duration;

use sandplane_lifecycle::{CheckpointPolicy, Integrity, SessionId, SessionState, SnapshotId};
use sandplane_protocol::api::ResumeSession;
use sandplane_protocol::guest::Device;
use sandplane_runtime_sim::ObjectDamage;
use sandplane_sim::ClusterConfig;
use sandplane_throttle::{ByteSize, StoreProfile};

use crate::damage::create_lazy_session;
use crate::host_disks::list_packs;
use crate::migrations::run_with_bug;
use crate::script::{FIRST_HOST, Script, create_config, run_script};

const MAX_AGE: Duration = CheckpointPolicy::DEFAULT.max_unsaved_age;
const MEMORY_BYTES: u64 = 128 * 4096;
/// The memory takes 128 s in each direction.
const BANDWIDTH: ByteSize = ByteSize(4096);
const REWRITE_TIMEOUT: Duration = Duration::from_secs(600);
const OVERDUE_MESSAGE: &str = "a write is unsaved";

fn create_rewrite_config() -> ClusterConfig {
    let mut config = create_config();
    config.checkpoints = CheckpointPolicy::DEFAULT;
    config.timeouts.idle_timeout = 2 * REWRITE_TIMEOUT;
    (config.engine.pack_bytes, config.engine.frame_bytes) = (4 * 4096, 4096);
    (config.engine.rewrite_part_bytes, config.engine.prefetch_concurrency) = (4 * 4096, 2);
    config.store.stall_timeout = MAX_AGE;
    config
}

/// A session of a template, whose first page is written once a second.
struct BusySession<'a> {
    script: &'a Script,
    id: SessionId,
    /// The first page's bytes.
    value: u8,
}

impl<'a> BusySession<'a> {
    /// Creates the session on the first host, and saves it.
    async fn create(script: &'a Script) -> Self {
        let host = script.client.get_host(&script.cluster.get_host_id(2)).await.unwrap();
        let host = script.client.drain_host(&host.id, host.generation).await.unwrap();
        let (id, _) = create_lazy_session(script, MEMORY_BYTES).await;
        script.client.undrain_host(&host.id, host.generation).await.unwrap();
        let epoch = script.client.get_session(&id).await.unwrap().epoch;
        script.client.checkpoint_session(&id, epoch).await.unwrap();
        Self { script, id, value: 0 }
    }

    fn get_saved_snapshot(&self) -> (SnapshotId, Integrity) {
        self.script.cluster.read_committed_state(|state| {
            let session = state.get_session(&self.id).unwrap();
            session.saved().map(|saved| (saved.id, saved.integrity)).unwrap()
        })
    }

    async fn read_memory(&self) -> Vec<u8> {
        let guest = self.script.client.open_guest(&self.id);
        guest.read(Device::Memory, 0, MEMORY_BYTES).await.unwrap().data.into()
    }

    /// Slows the store, and requires a rewrite that no verification cancels. Writes until its first part is saved.
    async fn report_damage(&mut self) {
        let (upload_bandwidth, download_bandwidth) = (Some(BANDWIDTH), Some(BANDWIDTH));
        let profile = StoreProfile { upload_bandwidth, download_bandwidth, ..Default::default() };
        self.script.cluster.store().model().set_profile(profile).unwrap();
        self.script.set_replica_snapshot_access_blocked(true);
        self.script.client.report_template_damage(&"base".parse().unwrap()).await.unwrap();
        self.write_until(|it| it.get_saved_snapshot().1 == Integrity::Incomplete).await;
    }

    /// Writes until `is_finished`. A write is in the second snapshot that is saved after it, at the latest.
    async fn write_until(&mut self, is_finished: impl Fn(&Self) -> bool) {
        let world = self.script.cluster.world();
        let (start_time, mut saved_id) = (world.now(), self.get_saved_snapshot().0);
        let mut save_times = VecDeque::from([start_time]);
        while !is_finished(self) {
            self.value = self.value.wrapping_add(1);
            let guest = self.script.client.open_guest(&self.id);
            guest.write(Device::Memory, 0, vec![self.value; 4096].into()).await.unwrap();
            self.script.sleep(Duration::from_secs(1)).await;
            let age = world.now() - save_times[0];
            assert!(age < MAX_AGE, "{OVERDUE_MESSAGE} for {age:?}");
            assert!(world.now() - start_time < REWRITE_TIMEOUT, "the rewrite does not end");
            if self.get_saved_snapshot().0 != saved_id {
                saved_id = self.get_saved_snapshot().0;
                save_times.push_back(world.now());
                save_times.drain(..save_times.len() - 2);
            }
        }
    }

    async fn write_until_intact(&mut self) {
        self.write_until(|it| it.get_saved_snapshot().1 == Integrity::Intact).await;
    }

    /// Crashes the VM and removes the template's packs. Checks that the other host restores the memory, except
    /// for the first page.
    async fn check_restore_without_template(&self) {
        let Script { cluster, client, .. } = self.script;
        cluster.store().model().set_profile(StoreProfile::default()).unwrap();
        self.script.set_replica_snapshot_access_blocked(false);
        let expected = self.read_memory().await;
        let vms = cluster.get_vms(1);
        let vm = vms.get_vms().into_iter().find(|vm| vm.key().session == self.id).unwrap();
        vms.crash_vm(vm.key());
        for key in list_packs(self.script, "/templates/") {
            cluster.damage_object(&key, ObjectDamage::Missing);
        }
        let session = client.wait_for_session(&self.id, |it| it.state == SessionState::Idle).await;
        let (epoch, host) = (Some(session.unwrap().epoch), Some(cluster.get_host_id(2)));
        let request = ResumeSession { allow_rollback: true, epoch, host, ..Default::default() };
        client.resume_session(&self.id, &request).await.unwrap();
        assert!(self.read_memory().await[4096..] == expected[4096..]);
        cluster.repair_objects();
    }
}

#[test]
fn writes_are_saved_in_time_while_a_rewrite_stores_the_pages_of_its_vm() {
    let bug = ("r23_rewrite_suspends_age", OVERDUE_MESSAGE);
    run_with_bug(&create_rewrite_config(), bug, async |script| {
        let mut session = BusySession::create(script).await;
        session.read_memory().await;
        session.report_damage().await;
        session.write_until_intact().await;
        session.check_restore_without_template().await;
    });
}

#[test]
fn writes_are_saved_in_time_while_a_rewrite_reads_the_missing_pages_of_its_vm() {
    for is_disk_full in [false, true] {
        run_script(&create_rewrite_config(), &[], async |script| {
            let mut session = BusySession::create(script).await;
            let disk = script.cluster.get_machine(FIRST_HOST).disk();
            disk.set_full(true);
            let is_evicted =
                || !disk.list_file_names().iter().any(|it| it.starts_with("template@"));
            script.wait_until("the template's eviction", is_evicted).await;
            disk.set_full(is_disk_full);
            session.report_damage().await;
            session.write_until_intact().await;
            disk.set_full(false);
            session.check_restore_without_template().await;
        });
    }
}

#[test]
fn rewrite_stores_the_pages_of_a_lost_part_again() {
    run_script(&create_rewrite_config(), &[], async |script| {
        let mut session = BusySession::create(script).await;
        session.read_memory().await;
        session.report_damage().await;
        let list_session_packs = || list_packs(script, "/sessions/lazy/");
        session.write_until(|_| list_session_packs().len() > 16).await;
        for key in list_session_packs() {
            script.cluster.damage_object(&key, ObjectDamage::Missing);
        }
        session.write_until_intact().await;
        session.check_restore_without_template().await;
    });
}

#[test]
fn eviction_between_two_parts_stores_an_intact_snapshot() {
    run_script(&create_rewrite_config(), &[], async |script| {
        let mut session = BusySession::create(script).await;
        let mut expected = session.read_memory().await;
        session.report_damage().await;
        for key in list_packs(script, "/templates/") {
            script.cluster.damage_object(&key, ObjectDamage::Missing);
        }
        let (client, id) = (&script.client, &session.id);
        client.evict_session(id, client.get_session(id).await.unwrap().epoch).await.unwrap();
        script.cluster.store().model().set_profile(StoreProfile::default()).unwrap();
        client.wait_for_session(id, |it| it.state == SessionState::Idle).await.unwrap();
        assert_eq!(session.get_saved_snapshot().1, Integrity::Intact);
        script.set_replica_snapshot_access_blocked(false);
        let host = Some(script.cluster.get_host_id(2));
        client.resume_session(id, &ResumeSession { host, ..Default::default() }).await.unwrap();
        expected[..4096].fill(session.value);
        assert!(session.read_memory().await == expected);
        script.cluster.repair_objects();
    });
}

#[test]
fn a_host_that_is_cut_off_between_the_parts_of_a_rewrite_keeps_saving() {
    const WRITE_COUNT: u8 = 100;
    let mut config = create_rewrite_config();
    config.timeouts.lease_duration = Duration::from_secs(120);
    config.timeouts.host_lost_timeout = Duration::from_secs(130);
    run_script(&config, &[], async |script| {
        let Script { cluster, client, .. } = script;
        let mut session = BusySession::create(script).await;
        session.report_damage().await;
        let binding = client.get_session(&session.id).await.unwrap().binding.unwrap();
        script.cut_off_first_host();
        for value in 1..=WRITE_COUNT {
            let guest = client.open_bound_guest(&binding);
            guest.write(Device::Memory, 0, vec![value].into()).await.unwrap();
            script.sleep(Duration::from_secs(1)).await;
        }
        cluster.cut_power(FIRST_HOST);
        cluster.store().model().set_profile(StoreProfile::default()).unwrap();
        script.set_replica_snapshot_access_blocked(false);
        script.sleep(config.timeouts.host_lost_timeout).await;
        let epoch = Some(client.get_session(&session.id).await.unwrap().epoch);
        let request = ResumeSession { allow_rollback: true, epoch, ..Default::default() };
        client.resume_session(&session.id, &request).await.unwrap();
        let lost_count = WRITE_COUNT - session.read_memory().await[0];
        assert!(u64::from(lost_count) < MAX_AGE.as_secs(), "{lost_count} writes are lost");
        cluster.world().network().heal();
        cluster.start_node(FIRST_HOST);
    });
}
