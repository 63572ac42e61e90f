//! Hosts keep a pin, or a pack that a root needs, until they have evidence that permits its release (R30).

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use sandplane_lifecycle::{SessionId, SessionState};
use sandplane_protocol::api::{CreateSession, ForkSession, ResumeSession};
use sandplane_protocol::guest::Device;
use sandplane_protocol::host_stream::{HostMessage, HostRequest};
use sandplane_runtime_sim::{MessageAction, ObjectDamage};
use sandplane_sim::host_messages::decode_host_message;
use sandplane_sim::{ClusterConfig, Node};
use sandplane_snapshot::format_cache_file_name;

use crate::damage::register_template;
use crate::host_disks::list_packs;
use crate::pins::{DAMAGE, create_pinning_config};
use crate::script::{FIRST_HOST, LONG_DELAY, Script, run_script, run_script_with_bug};

/// Longer than two purges of a cache.
const PURGE_DELAY: Duration = Duration::from_secs(12);

/// Checks that `steps` pass, and fail with `expected_message` if `bug` is planted.
fn run_with_bug(
    config: &ClusterConfig,
    (bug, expected_message): (&'static str, &str),
    steps: impl AsyncFn(&Script),
) {
    run_script(config, &[], &steps);
    let run = AssertUnwindSafe(|| run_script_with_bug(config, Some(bug), &[], &steps));
    let message = catch_unwind(run).expect_err(bug).downcast::<String>().unwrap();
    assert!(message.contains(expected_message), "{bug}: {message}");
}

impl Script {
    /// Returns the key of a damaged pack whose only intact copy is pinned on [`FIRST_HOST`].
    async fn pin_only_copy(&self) -> String {
        let key = self.evict_with_damaged_pack().await;
        self.wait_until("the VM's destruction", || self.count_vms() == 0).await;
        key
    }

    fn restart_first_agent(&self) {
        self.cluster.kill_node(FIRST_HOST);
        self.cluster.start_node(FIRST_HOST);
    }

    fn check_pinned(&self, key: &str) {
        assert!(self.is_pinned(key), "the pin of {key} has ended");
    }

    /// Drains [`FIRST_HOST`], which must keep its pin of `key` until `remove_fault`, and then erases it.
    async fn drain_after_fault(&self, key: &str, remove_fault: impl AsyncFnOnce()) {
        self.sleep(LONG_DELAY).await;
        self.check_pinned(key);
        assert!(!self.is_drained());
        remove_fault().await;
        self.wait_until("the end of the drain", || self.is_drained()).await;
        self.cluster.get_machine(FIRST_HOST).disk().erase();
        self.check_saved_contents().await;
    }
}

#[test]
fn scrub_of_a_copy_of_the_bucket_releases_no_pin() {
    let bug = ("r30_marker_proves_store", "drained_with_only_copy");
    run_with_bug(&create_pinning_config(), bug, async |script| {
        let key = script.pin_only_copy().await;
        script.cluster.copy_store();
        script.cluster.set_wrong_store(FIRST_HOST, true);
        script.start_drain().await;
        let use_cluster_store = async || script.cluster.set_wrong_store(FIRST_HOST, false);
        script.drain_after_fault(&key, use_cluster_store).await;
    });
}

#[test]
fn file_that_a_new_agent_cannot_read_counts_as_pinned() {
    let bug = ("r30_unreadable_file_has_no_pin", "drained_with_only_copy");
    run_with_bug(&create_pinning_config(), bug, async |script| {
        let key = script.pin_only_copy().await;
        let disk = script.cluster.get_machine(FIRST_HOST).disk();
        disk.set_unreadable_offset(Some(1000));
        script.restart_first_agent();
        script.start_drain().await;
        script.drain_after_fault(&key, async || disk.set_unreadable_offset(None)).await;
    });
}

#[test]
fn repair_in_a_sealed_bucket_releases_no_pin() {
    let mut config = create_pinning_config();
    config.engine.max_pin_age = Duration::from_secs(10);
    run_with_bug(&config, ("r30_repair_in_sealed_bucket", "has ended"), async |script| {
        let key = script.pin_only_copy().await;
        script.sleep(Duration::from_secs(5)).await;
        script.cluster.seal_timeline().await;
        script.sleep(LONG_DELAY).await;
        script.check_pinned(&key);
        script.cluster.open_timeline().await;
        script.wait_until("the repair", || !script.is_damaged(&key)).await;
    });
}

#[test]
fn restarts_do_not_postpone_the_scrub() {
    let mut config = create_pinning_config();
    config.engine.max_pin_age = Duration::from_secs(10);
    run_with_bug(&config, ("r30_restart_resets_pin_age", "is still damaged"), async |script| {
        let key = script.pin_only_copy().await;
        for index in 0..4 {
            assert!(index > 1 || script.is_pinned(&key));
            script.restart_first_agent();
            script.sleep(Duration::from_secs(4)).await;
        }
        assert!(!script.is_damaged(&key), "{key} is still damaged");
    });
}

#[test]
fn replica_that_has_not_applied_a_create_erases_no_pin() {
    let bug = ("r30_purge_trusts_local_state", "needed_file_erased");
    run_with_bug(&create_pinning_config(), bug, async |script| {
        let (cluster, client) = (&script.cluster, &script.client);
        cluster.set_draining(2, true).await;
        let follower = cluster.resolve_node(Node::Follower(1));
        let follower_name = follower.to_string();
        cluster.world().network().set_filter(move |message| {
            let is_delayed =
                message.destination.name() == follower_name && message.path.starts_with("/raft/");
            is_delayed.then_some(MessageAction::Delay(Duration::from_secs(2)))
        });
        script.sleep(Duration::from_secs(15)).await;
        let request = CreateSession { id: "new".parse().unwrap(), ..script.build_create_request() };
        let epoch = client.create_session(&request).await.unwrap().epoch;
        client.open_guest(&request.id).write(Device::Memory, 0, "saved".into()).await.unwrap();
        client.checkpoint_session(&request.id, epoch).await.unwrap();
        let key = list_packs(script, "/sessions/new/").pop().unwrap();
        client.open_guest(&request.id).write(Device::Disk, 0, "later".into()).await.unwrap();
        client.evict_session(&request.id, epoch).await.unwrap();
        client.wait_for_eviction(&request.id, epoch).await.unwrap();
        let coordinator = cluster.get_coordinator(follower).unwrap();
        assert!(coordinator.read_state(|state| state.get_record(&request.id).is_none()));
        // Each agent asks a random replica.
        for _ in 0..12 {
            script.restart_first_agent();
            script.sleep(Duration::from_millis(100)).await;
        }
        script.sleep(PURGE_DELAY).await;
        script.check_pinned(&key);
        script.clear_filter();
        cluster.set_draining(2, false).await;
    });
}

#[test]
fn delete_erases_a_pin_only_once_it_is_archived() {
    run_with_bug(
        &create_pinning_config(),
        ("r30_purge_precedes_archive", "has ended"),
        async |script| {
            let (cluster, key) = (&script.cluster, script.pin_only_copy().await);
            let set_archive_blocked = |is_blocked| {
                cluster.list_replicas().for_each(|node| script.set_store_blocked(node, is_blocked));
            };
            set_archive_blocked(true);
            let unblock = async {
                script.sleep(PURGE_DELAY).await;
                script.check_pinned(&key);
                set_archive_blocked(false);
            };
            futures::join!(script.session.delete(None), unblock).0.unwrap();
            script.wait_until("the pin's erasure", || !script.is_pinned(&key)).await;
        },
    );
}

/// Evicts the session, forks it, and makes the store lose their unpinned pack. Returns the fork and that key.
async fn lose_shared_pack(script: &Script) -> (SessionId, String) {
    script.start_eviction().await;
    script.wait_for_state(SessionState::Idle).await;
    let child: SessionId = "child".parse().unwrap();
    let request = ForkSession { ids: vec![child.clone()], idle: true, ..ForkSession::default() };
    script.client.fork_session(&script.id, &request).await.unwrap();
    let key = list_packs(script, "/sessions/").pop().unwrap();
    assert!(!script.is_pinned(&key));
    script.cluster.damage_object(&key, ObjectDamage::Missing);
    (child, key)
}

#[test]
fn purge_of_a_deleted_parent_repairs_the_pack_that_its_fork_needs() {
    let bug = ("r35_purge_trusts_listing", "needed_file_erased");
    run_with_bug(&create_pinning_config(), bug, async |script| {
        let (_, key) = lose_shared_pack(script).await;
        script.session.delete(None).await.unwrap();
        script.sleep(PURGE_DELAY).await;
        assert!(!script.is_damaged(&key), "{key} is still damaged");
    });
}

#[test]
fn corrupt_fork_keeps_nothing_that_its_deleted_parent_wrote_later() {
    let bug = ("r35_loan_claims_later_captures", "waiting for the erasure");
    run_with_bug(&create_pinning_config(), bug, async |script| {
        let (cluster, client, child) =
            (&script.cluster, &script.client, "child".parse::<SessionId>().unwrap());
        let request = ForkSession { ids: vec![child.clone()], ..ForkSession::default() };
        let epoch = client.fork_session(&script.id, &request).await.unwrap().sessions[0].epoch;
        let shared_keys = list_packs(script, "/sessions/s/");
        // The eviction pins the first of the later packs, and not the second.
        script.write_page(1).await;
        script.save_checkpoint().await;
        script.write_page(2).await;
        script.start_eviction().await;
        script.wait_for_state(SessionState::Idle).await;
        let mut later_keys = list_packs(script, "/sessions/s/");
        later_keys.retain(|key| !shared_keys.contains(key));
        assert!(later_keys.iter().any(|key| script.is_pinned(key)));
        assert!(later_keys.iter().any(|key| !script.is_pinned(key)));

        client.open_guest(&child).write(Device::Disk, 0, "own".into()).await.unwrap();
        client.evict_session(&child, epoch).await.unwrap();
        client.wait_for_eviction(&child, epoch).await.unwrap();
        for key in list_packs(script, "/sessions/child/") {
            cluster.damage_object(&key, ObjectDamage::Missing);
        }
        // The fork's host cannot repair it.
        cluster.store().set_writes_denied(cluster.get_machine(Node::Host(2)), true);
        assert_eq!(client.verify_session(&child).await.unwrap().state, SessionState::Dead);
        script.session.delete(None).await.unwrap();
        let is_erased = |key: &String| {
            let names = cluster.get_machine(FIRST_HOST).disk().list_file_names();
            !names.contains(&format_cache_file_name(key))
                && !cluster.store().list_keys().contains(key)
        };
        script.wait_until("the erasure", || later_keys.iter().all(is_erased)).await;
        assert_eq!(client.get_session(&child).await.unwrap().state, SessionState::Dead);
        cluster.store().set_writes_denied(cluster.get_machine(Node::Host(2)), false);
        cluster.repair_objects();
        client.delete_session(&child, None).await.unwrap();
    });
}

#[test]
fn parent_that_replaces_a_pack_keeps_it_cached_for_its_fork() {
    run_script(&create_pinning_config(), &[], async |script| {
        let key = script.save_inherited_pack().await;
        let child: SessionId = "child".parse().unwrap();
        let request =
            ForkSession { ids: vec![child.clone()], idle: true, ..ForkSession::default() };
        script.client.fork_session(&script.id, &request).await.unwrap();
        script.write_page(0).await;
        script.save_checkpoint().await;
        script.sleep(Duration::from_secs(1)).await;
        let names = script.cluster.get_machine(FIRST_HOST).disk().list_file_names();
        assert!(names.contains(&format_cache_file_name(&key)));
        script.cluster.damage_object(&key, ObjectDamage::Missing);
        script.client.verify_session(&child).await.unwrap();
        assert!(!script.is_damaged(&key));
    });
}

#[test]
fn rollback_pins_the_template_pack_that_it_does_not_read() {
    let mut config = create_pinning_config();
    config.timeouts.idle_timeout = Duration::from_secs(300);
    run_with_bug(
        &config,
        ("r30_rollback_pins_no_template", "rollback_to_damaged"),
        async |script| {
            let (cluster, client) = (&script.cluster, &script.client);
            let template = Some(register_template(script, 8 * 4096).await.name);
            let request = CreateSession { template, ..CreateSession::new("lazy".parse().unwrap()) };
            let session = client.create_session(&request).await.unwrap();
            assert_eq!(session.host, Some(cluster.get_host_id(2)));
            client.open_guest(&request.id).write(Device::Disk, 0, "saved".into()).await.unwrap();
            client.checkpoint_session(&request.id, session.epoch).await.unwrap();
            cluster.allow_lease_expiry();
            cluster.kill_node(Node::Host(2));
            let session =
                client.wait_for_session(&request.id, |it| it.rollback_required).await.unwrap();
            // The other host copies the template for this session.
            let other = CreateSession { id: "other".parse().unwrap(), ..request.clone() };
            client.create_session(&other).await.unwrap();
            script.sleep(Duration::from_secs(2)).await;
            let key = list_packs(script, "/templates/").pop().unwrap();
            cluster.damage_object(&key, DAMAGE);
            script.sleep(Duration::from_secs(1)).await;
            let epoch = Some(session.epoch);
            let rollback =
                ResumeSession { allow_rollback: true, epoch, ..ResumeSession::default() };
            client.resume_session(&request.id, &rollback).await.unwrap();
            script.check_pinned(&key);
            cluster.repair_objects();
            cluster.start_node(Node::Host(2));
        },
    );
}

#[test]
fn verification_that_a_delete_overtakes_repairs_nothing() {
    let bug = ("r16_repair_restores_collected_object", "was stored again");
    run_with_bug(&create_pinning_config(), bug, async |script| {
        let cluster = &script.cluster;
        script.start_eviction().await;
        script.wait_for_state(SessionState::Idle).await;
        let key = list_packs(script, "/sessions/").pop().unwrap();
        // The leader's read waits while the followers collect the session, and no purge removes the cached copy.
        cluster.world().network().set_filter(|message| match decode_host_message(message)? {
            HostMessage::Request { request: HostRequest::FindDeletedSessions(_), .. } => {
                Some(MessageAction::Drop)
            }
            _ => None,
        });
        let leader = cluster.resolve_node(Node::Leader);
        cluster.store().set_unblocked_prefix("archive/");
        script.set_store_blocked(leader, true);
        let delete = async {
            script.sleep(Duration::from_millis(500)).await;
            script.session.delete(None).await.unwrap();
            script
                .wait_until("the collection", || !cluster.store().list_keys().contains(&key))
                .await;
            script.set_store_blocked(leader, false);
            for _ in 0..500 {
                script.sleep(Duration::from_millis(10)).await;
                assert!(list_packs(script, "/sessions/").is_empty(), "{key} was stored again");
            }
        };
        _ = futures::join!(script.client.verify_session(&script.id), delete);
        script.clear_filter();
    });
}

#[test]
fn active_session_is_repaired_when_the_host_with_its_pin_returns() {
    let mut config = create_pinning_config();
    config.timeouts.idle_timeout = Duration::from_secs(900);
    config.sweep_interval = Duration::from_secs(30);
    run_with_bug(&config, ("r20_only_dead_sessions_are_rechecked", "the repair"), async |script| {
        let key = script.pin_only_copy().await;
        script.cluster.kill_node(FIRST_HOST);
        script.resume_session(Some(2)).await;
        script.sleep(LONG_DELAY).await;
        assert!(script.is_damaged(&key));
        script.cluster.start_node(FIRST_HOST);
        script.wait_until("the repair", || !script.is_damaged(&key)).await;
        script.check_contents(2).await;
    });
}

#[test]
fn template_is_copied_into_a_cache_that_pins_have_filled() {
    let config = ClusterConfig { cache_bytes: 50_000, ..create_pinning_config() };
    run_with_bug(&config, ("r30_pins_displace_template_copy", "is not cached"), async |script| {
        script.cluster.set_draining(2, true).await;
        for page_index in 1..8 {
            script.write_page(page_index).await;
        }
        let pinned_key = script.save_inherited_pack().await;
        script.start_eviction().await;
        script.wait_for_state(SessionState::Idle).await;
        script.check_pinned(&pinned_key);
        let template = Some(register_template(script, 5 * 4096).await.name);
        let request = CreateSession { template, ..CreateSession::new("lazy".parse().unwrap()) };
        script.client.create_session(&request).await.unwrap();
        script.sleep(Duration::from_secs(10)).await;
        let names = script.cluster.get_machine(FIRST_HOST).disk().list_file_names();
        for key in list_packs(script, "/templates/") {
            assert!(names.contains(&format_cache_file_name(&key)), "{key} is not cached");
        }
        script.cluster.set_draining(2, false).await;
    });
}
