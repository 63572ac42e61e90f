//! A host loses cached data that a running VM needs, or the store loses data that a VM holds.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use sandplane_lifecycle::{SessionId, SessionState, SnapshotOrigin, VmEvent, VmSize};
use sandplane_protocol::api::{CreateSession, ResumeSession, Template};
use sandplane_protocol::guest::{ByteRange, Device};
use sandplane_runtime_sim::MessageAction;
use sandplane_runtime_sim::ObjectDamage;
use sandplane_sim::host_messages::decode_host_message;
use sandplane_sim::{ClusterConfig, Node};
use sandplane_snapshot::UploadRequest;
use sandplane_vm::Geometry;
use sandplane_vm_sim::SimVm;
use sandplane_workload::{Entropy, Extent, Fill, GeneratedCapture};

use crate::script::{FIRST_HOST, Script, create_config, run_script_with_bug};

const TEMPLATE_BYTES: u64 = 16 * 4096;

/// Runs `steps` with evictions that read back, and with evictions that pin.
fn run_script(config: &ClusterConfig, expected_order: &[&str], steps: impl AsyncFn(&Script)) {
    for pins_packs in [false, true] {
        let mut config = config.clone();
        config.engine.pins_packs = pins_packs;
        run_script_with_bug(&config, None, expected_order, &steps);
    }
}

pub(crate) async fn register_template(script: &Script, memory_bytes: u64) -> Template {
    let (cluster, runtime) = (&script.cluster, script.cluster.client_runtime());
    let size = VmSize { memory_bytes, disk_bytes: 4096 };
    let range = ByteRange { device: Device::Memory, offset: 0, length: memory_bytes };
    let entropy = Entropy::MAX;
    let extents = [Extent { range, fill: Fill { key: 1, entropy } }];
    let geometry = Geometry { size, page_bytes: 4096 };
    let name = "base".parse().unwrap();
    let request = UploadRequest {
        origin: SnapshotOrigin::Template { name, upload_id: 1, platform: None },
        capture: Arc::new(GeneratedCapture::new(runtime.clone(), geometry, &extents)),
        parent: None,
        template: None,
        reuse_stored_packs: false,
    };
    let engine = cluster.create_client_engine().await;
    let template = Template::from_snapshot(&engine.upload(request).await.unwrap(), size);
    script.client.register_template(&template.unwrap()).await.unwrap()
}

/// Creates a session on the first host whose memory is that of a template, and is not loaded.
pub(crate) async fn create_lazy_session(
    script: &Script,
    memory_bytes: u64,
) -> (SessionId, Arc<SimVm>) {
    let template = Some(register_template(script, memory_bytes).await.name);
    let request = CreateSession { template, ..CreateSession::new("lazy".parse().unwrap()) };
    let id = script.client.create_session(&request).await.unwrap().id;
    let mut vms = script.cluster.get_vms(1).get_vms().into_iter();
    let vm = vms.find(|vm| vm.key().session == id).unwrap();
    (id, vm)
}

#[test]
fn a_vm_reads_its_template_from_the_store_once_the_cache_evicts_it() {
    let mut config = create_config();
    (config.host_count, config.timeouts.idle_timeout) = (1, Duration::from_secs(300));
    run_script(&config, &[], async |script| {
        let (id, vm) = create_lazy_session(script, TEMPLATE_BYTES).await;
        let is_loaded = || vm.get_missing_pages().iter().all(|pages| pages.is_empty());
        script.sleep(Duration::from_secs(10)).await;
        assert!(!is_loaded());

        let disk = script.cluster.get_machine(FIRST_HOST).disk();
        let is_evicted =
            || !disk.list_file_names().iter().any(|name| name.starts_with("template@"));
        assert!(!is_evicted());
        disk.set_full(true);
        script.wait_until("the template's eviction", is_evicted).await;
        script.sleep(Duration::from_secs(10)).await;
        assert!(!is_loaded());
        // The monitor compares each installed page with the template.
        script.client.open_guest(&id).read(Device::Memory, 0, TEMPLATE_BYTES).await.unwrap();
        assert!(is_loaded());
    });
}

#[test]
fn eviction_ends_within_the_settling_bound_after_store_throttling() {
    const MEMORY_BYTES: u64 = 1024 * 4096;
    let mut config = create_config();
    (config.host_count, config.timeouts.idle_timeout) = (1, Duration::from_secs(300));
    (config.engine.frame_bytes, config.engine.pack_bytes) = (4096, 4096);
    run_script(&config, &[], async |script| {
        let (client, store_model) = (&script.client, script.cluster.store().model());
        let (id, _) = create_lazy_session(script, MEMORY_BYTES).await;
        client.open_guest(&id).read(Device::Memory, 0, MEMORY_BYTES).await.unwrap();
        let mut throttled_profile = config.store.profile.clone();
        throttled_profile.prefix_get_rate = Some(1);
        store_model.set_profile(throttled_profile).unwrap();
        client.evict_session(&id, client.get_session(&id).await.unwrap().epoch).await.unwrap();
        script.sleep(Duration::from_secs(8)).await;
        store_model.set_profile(config.store.profile.clone()).unwrap();
        script.sleep(config.timeouts.compute_settling_bound(Duration::from_secs(1), false)).await;
        let state = client.get_session(&id).await.unwrap().state;
        assert_eq!(state, SessionState::Idle, "the eviction exceeds the settling bound");
    });
}

#[test]
fn rollback_keeps_the_vm_that_holds_a_page_with_unreported_damage() {
    roll_back_to_damaged_snapshot(None, VerifiedStore::Cluster);
}

#[test]
fn rollback_keeps_the_vm_if_its_host_verifies_an_intact_copy_of_the_bucket() {
    roll_back_to_damaged_snapshot(None, VerifiedStore::Copy);
}

#[test]
fn monitor_catches_a_rollback_without_verification() {
    for (planted_bug, store) in [
        ("r22_rollback_skips_verification", VerifiedStore::Cluster),
        ("r22_rollback_is_verified_in_copy", VerifiedStore::Copy),
    ] {
        let run = || roll_back_to_damaged_snapshot(Some(planted_bug), store);
        let message = std::panic::catch_unwind(run).unwrap_err().downcast::<String>().unwrap();
        assert!(message.contains("rollback_to_damaged_snapshot"), "{planted_bug}: {message}");
    }
}

/// The store of the rollback's host.
#[derive(Clone, Copy, PartialEq)]
enum VerifiedStore {
    Cluster,
    /// A copy from before the damage.
    Copy,
}

fn roll_back_to_damaged_snapshot(planted_bug: Option<&'static str>, store: VerifiedStore) {
    let expected_event = match store {
        VerifiedStore::Cluster => "DamagedRead",
        VerifiedStore::Copy => "the host uses a copy of the object store",
    };
    for key_part in ["/sessions/lazy/", "/templates/"] {
        let mut config = create_config();
        (config.cache_bytes, config.timeouts.idle_timeout) = (0, Duration::from_secs(300));
        (config.engine.frame_bytes, config.engine.pack_bytes) = (4096, 4096);
        // A restore would read a damaged pack of the working set without any verification.
        (config.engine.working_set_bytes, config.engine.working_set_slack_bytes) = (0, 0);
        run_script_with_bug(&config, planted_bug, &[expected_event], async |script| {
            let (cluster, client) = (&script.cluster, &script.client);
            let template = Some(register_template(script, TEMPLATE_BYTES).await.name);
            let request = CreateSession { template, ..CreateSession::new("lazy".parse().unwrap()) };
            let id = client.create_session(&request).await.unwrap().id;
            let guest = client.open_guest(&id);
            guest.write(Device::Disk, 0, "saved".into()).await.unwrap();
            let memory = guest.read(Device::Memory, 0, TEMPLATE_BYTES).await.unwrap().data;
            client
                .checkpoint_session(&id, client.get_session(&id).await.unwrap().epoch)
                .await
                .unwrap();
            cluster.allow_lease_expiry();
            cluster.kill_node(Node::Host(2));
            let session = client.wait_for_session(&id, |session| session.rollback_required).await;
            let key = crate::host_disks::list_packs(script, key_part).pop().unwrap();
            if store == VerifiedStore::Copy {
                cluster.copy_store();
                cluster.set_wrong_store(FIRST_HOST, true);
                // The host has registered, and has not been challenged yet.
                script.sleep(Duration::from_millis(100)).await;
            }
            cluster.damage_object(&key, ObjectDamage::InvertedByte(10));

            let request = ResumeSession {
                allow_rollback: true,
                epoch: Some(session.unwrap().epoch),
                ..Default::default()
            };
            let correct_endpoint = async {
                script.sleep(Duration::from_secs(10)).await;
                cluster.set_wrong_store(FIRST_HOST, false);
            };
            join(client.resume_session(&id, &request), correct_endpoint).await.0.unwrap_err();
            cluster.start_node(Node::Host(2));
            client.wait_for_session(&id, |session| session.binding.is_some()).await.unwrap();
            let guest = client.open_guest(&id);
            assert_eq!(guest.read(Device::Disk, 0, 5).await.unwrap().data, "saved");
            assert_eq!(guest.read(Device::Memory, 0, TEMPLATE_BYTES).await.unwrap().data, memory);
            cluster.repair_objects();
        });
    }
}

/// The first agent finds the damage and cannot report it. The second must find it again.
#[test]
fn damage_that_a_restarted_agent_has_forgotten_is_rewritten() {
    run_script(&create_config(), &["the report is held back", "VM 1: Destroyed"], async |script| {
        let cluster = &script.cluster;
        damage_saved_pack(script).await;
        let damage_report = script.filter_reports(|event| {
            matches!(event, VmEvent::DamageFound | VmEvent::SnapshotStored(_))
                .then_some(MessageAction::Drop)
        });
        script.start_eviction().await;
        damage_report.await;
        cluster.kill_node(FIRST_HOST);
        script.clear_filter();
        cluster.start_node(FIRST_HOST);
        script.check_saved_contents().await;
    });
}

/// Saves page 0, damages its pack, and writes page 1.
async fn damage_saved_pack(script: &Script) {
    script.save_checkpoint().await;
    damage_first_pack(script);
    script.write_page(1).await;
}

fn damage_first_pack(script: &Script) {
    let keys = script.cluster.store().list_keys();
    let key = keys.iter().find(|key| key.ends_with(".pack")).unwrap();
    script.cluster.damage_object(key, ObjectDamage::InvertedByte(2000));
}

#[test]
fn eviction_rewrites_a_damaged_pack_of_the_unrecorded_upload_of_an_earlier_eviction() {
    run_script(&create_config(), &[], async |script| {
        let report = script.filter_reports(|event| {
            matches!(event, VmEvent::SnapshotStored(_)).then_some(MessageAction::Drop)
        });
        script.start_eviction().await;
        report.await;
        script.cluster.allow_lease_expiry();
        script.cluster.set_paused(FIRST_HOST, true, false);
        script.wait_for_state(SessionState::Unreachable).await;
        damage_first_pack(script);
        script.clear_filter();
        script.cluster.set_paused(FIRST_HOST, false, false);
        script.check_saved_contents().await;
    });
}

#[test]
fn eviction_rewrites_a_pack_that_was_damaged_after_its_checkpoint_and_that_nothing_has_read() {
    run_script(&create_config(), &[], async |script| {
        damage_saved_pack(script).await;
        script.start_eviction().await;
        script.check_saved_contents().await;
    });
}

fn drop_progress_reports(script: &Script) {
    drop(script.filter_reports(|event| {
        matches!(event, VmEvent::SnapshotStored(_) | VmEvent::DrainReady | VmEvent::Located)
            .then_some(MessageAction::Drop)
    }));
}

/// Drains the first host, defers the drain with a resume, pauses the VM, and lets the lease expire.
async fn expire_lease_during_deferred_drain(script: &Script) {
    let (cluster, client) = (&script.cluster, &script.client);
    drop_progress_reports(script);
    let host = client.get_host(&cluster.get_host_id(1)).await.unwrap();
    client.drain_host(&host.id, host.generation).await.unwrap();
    script.wait_for_state(SessionState::Evicting).await;
    script.sleep(Duration::from_secs(1)).await;
    script.resume_session(None).await;
    script.sleep(Duration::from_secs(1)).await;
    cluster.allow_lease_expiry();
    cluster.set_paused(FIRST_HOST, false, true);
    let network = cluster.world().network();
    network.set_filter(|message| decode_host_message(message).map(|_| MessageAction::Drop));
    script.wait_for_state(SessionState::Unreachable).await;
}

/// Renews the lease while the VM is paused, so that `Hold` and `Serve` arrive during one `freeze`.
async fn renew_lease_during_blocked_freeze(script: &Script) {
    drop_progress_reports(script);
    script.sleep(Duration::from_secs(3)).await;
    script.clear_filter();
    script.wait_for_state(SessionState::Active).await;
    script.sleep(Duration::from_millis(500)).await;
    script.cluster.set_paused(FIRST_HOST, false, false);
}

#[test]
fn deferred_drain_rewrites_a_pack_that_was_damaged_while_the_lease_was_expired() {
    run_script(&create_config(), &["ReadBackEnded", "intent=Hold"], async |script| {
        script.save_checkpoint().await;
        expire_lease_during_deferred_drain(script).await;
        damage_first_pack(script);
        renew_lease_during_blocked_freeze(script).await;
        script.check_saved_contents().await;
    });
}

#[test]
fn deferred_drain_ends_after_a_read_back_that_ended_while_the_lease_was_expired() {
    run_script(&create_config(), &["intent=Hold", "ReadBackEnded"], async |script| {
        script.save_checkpoint().await;
        script.set_store_blocked(FIRST_HOST, true);
        expire_lease_during_deferred_drain(script).await;
        script.set_store_blocked(FIRST_HOST, false);
        renew_lease_during_blocked_freeze(script).await;
        script.check_saved_contents().await;
    });
}
