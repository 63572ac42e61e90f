//! The disks of all replicas are rolled back, or two are lost. The replicas then recover by themselves.

use std::time::Duration;

use sandplane_client::Client;
use sandplane_lifecycle::{ClusterState, DeadReason, LeaseState, SessionState};
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::{CreateSession, ResumeSession};
use sandplane_protocol::guest::Device;
use sandplane_runtime_sim::{DiskImage, MessageAction, ObjectDamage};
use sandplane_sim::host_messages::decode_reports;
use sandplane_sim::{ClusterConfig, Node};
use sandplane_throttle::Latency;

use crate::backups::copy_store;
use crate::support::Value::{AfterConsent, Current};
use crate::support::{Script, Value, assert_result, run_script_with_config};

pub(crate) const HOST: Node = Node::Host(1);
const UNCHECKED_RESUME: Option<&str> = Some("r14_resume_precedes_log_check");

pub(crate) fn copy_replica_disks(Script { cluster, .. }: &Script) -> Vec<DiskImage> {
    cluster.list_replicas().map(|node| cluster.get_machine(node).disk().take_image()).collect()
}

pub(crate) async fn restart_replicas(script: &Script, images: Vec<DiskImage>) {
    let cluster = &script.cluster;
    cluster.list_replicas().for_each(|node| cluster.cut_power(node));
    for (node, image) in cluster.list_replicas().zip(images) {
        cluster.get_machine(node).disk().restore_image(image);
    }
    cluster.list_replicas().for_each(|node| cluster.start_node(node));
    wait_for_quorum(script).await;
}

async fn wait_for_quorum(script: &Script) {
    while !script.client.get_overview().await.is_ok_and(|overview| overview.has_quorum()) {
        script.cluster.world().sleep(Duration::from_millis(50)).await;
    }
}

pub(crate) async fn read_recovered_value(script: &Script) -> Value {
    script.finish_recovery().await;
    script.read_with_consent().await
}

/// Like [`write_after_copy`], but the archive lacks the VM too.
async fn write_in_tail_after_copy(script: &Script) -> Vec<DiskImage> {
    script.create_idle_session(1).await;
    script.set_archive_stalled(true).await;
    let images = copy_replica_disks(script);
    script.resume_on_host(1).await.unwrap();
    script.write_value(2).await;
    script.cluster.list_replicas().for_each(|node| script.cluster.cut_power(node));
    script.cluster.world().sleep(Duration::from_secs(1)).await;
    script.set_archive_stalled(false).await;
    images
}

/// Saves the value 1, copies the disks, and writes the value 2 in a VM on `HOST`.
async fn write_after_copy(script: &Script) -> Vec<DiskImage> {
    script.create_idle_session(1).await;
    let images = copy_replica_disks(script);
    script.resume_on_host(1).await.unwrap();
    script.write_value(2).await;
    images
}

#[test]
fn archive_shows_the_loss_before_a_resume_while_the_host_is_away() {
    let is_resumed = async |script: &Script| {
        let images = write_after_copy(script).await;
        script.save_checkpoint().await;
        script.cluster.cut_power(HOST);
        restart_replicas(script, images).await;
        let is_resumed = script.resume_on_host(2).await.is_ok();
        if !is_resumed {
            assert_eq!(read_recovered_value(script).await, AfterConsent(2));
        }
        is_resumed
    };
    assert_result(None, is_resumed, false);
}

/// Cuts a replica off from all other nodes, and returns it.
fn isolate_replica(Script { cluster, .. }: &Script, is_leader: bool) -> Node {
    let has_role = |node: &Node| cluster.get_coordinator(*node).unwrap().is_leader() == is_leader;
    let replica = cluster.list_replicas().find(has_role).unwrap();
    cluster.world().network().set_isolated(cluster.get_machine(replica), true);
    replica
}

/// Starts `replicas` with empty disks, ends all partitions, and waits for a quorum.
async fn replace_replicas(script: &Script, replicas: impl Iterator<Item = Node>) {
    let cluster = &script.cluster;
    let replicas: Vec<_> = replicas.collect();
    replicas.iter().for_each(|it| cluster.cut_power(*it));
    // A simulated machine that is powered again at once retransmits the packets of its former process.
    cluster.world().sleep(Duration::from_secs(5)).await;
    for replica in replicas {
        cluster.get_machine(replica).disk().erase();
        cluster.start_node(replica);
    }
    cluster.world().network().heal();
    wait_for_quorum(script).await;
}

#[test]
fn lagging_survivor_of_two_lost_disks_looks_for_lost_commands() {
    for variant in [(false, false), (false, true), (true, false), (true, true)] {
        let (is_leader, has_session) = variant;
        let is_refused = async |script: &Script| {
            let cluster = &script.cluster;
            if has_session {
                script.create_idle_session(1).await;
            }
            cluster.world().sleep(Duration::from_secs(2)).await;
            let survivor = isolate_replica(script, is_leader);
            script.create_session().await;
            script.write_value(2).await;
            script.save_checkpoint().await;
            [1, 2].into_iter().for_each(|it| cluster.cut_power(Node::Host(it)));
            replace_replicas(script, cluster.list_replicas().filter(|it| *it != survivor)).await;
            let request = CreateSession::new(script.id.clone());
            let is_refused = script.client.create_session(&request).await.is_err();
            (variant, is_refused, script.has_begun_recovery())
        };
        assert_result(None, is_refused, (variant, true, true));
    }
}

#[test]
fn resume_that_the_survivor_has_proposed_does_not_hide_the_lost_vm() {
    let is_log_lost = async |script: &Script| {
        let cluster = &script.cluster;
        script.create_idle_session(1).await;
        cluster.world().sleep(Duration::from_secs(2)).await;
        let survivor = isolate_replica(script, true);
        let (network, machine) = (cluster.world().network(), cluster.get_machine(survivor));
        network.heal();
        for node in cluster.list_servers().filter(|it| *it != survivor) {
            network.partition(machine, cluster.get_machine(node));
        }
        let mut config = cluster.create_client_config();
        let index = cluster.list_replicas().position(|it| it == survivor).unwrap();
        config.coordinator_urls = vec![config.coordinator_urls[index].clone()];
        let client = Client::new(cluster.client_runtime(), config).unwrap();
        let request = ResumeSession { host: Some(cluster.get_host_id(2)), ..Default::default() };
        let resume = client.resume_session(&script.id, &request);
        cluster.client_runtime().timeout(Duration::from_millis(100), resume).await.unwrap_err();
        network.set_isolated(machine, true);
        script.resume_on_host(1).await.unwrap();
        script.write_value(2).await;
        script.save_checkpoint().await;
        cluster.cut_power(HOST);
        for replica in cluster.list_replicas() {
            cluster.store().set_blocked(cluster.get_machine(replica), true);
        }
        replace_replicas(script, cluster.list_replicas().filter(|it| *it != survivor)).await;
        cluster.world().sleep(Duration::from_secs(3)).await;
        for replica in cluster.list_replicas() {
            cluster.store().set_blocked(cluster.get_machine(replica), false);
        }
        cluster.world().sleep(Duration::from_secs(30)).await;
        script.has_begun_recovery()
    };
    assert_result(None, is_log_lost, true);
}

#[test]
fn replacement_of_one_replica_at_a_time_needs_no_store() {
    let read_value = async |script: &Script| {
        let cluster = &script.cluster;
        script.create_idle_session(1).await;
        for replica in cluster.list_replicas() {
            cluster.store().set_blocked(cluster.get_machine(replica), true);
        }
        for replica in cluster.list_replicas() {
            replace_replicas(script, [replica].into_iter()).await;
            script.wait_for_state(|_| true).await;
        }
        script.resume_on_host(2).await.unwrap();
        script.read_value().await
    };
    assert_result(None, read_value, 1);
}

#[test]
fn loss_of_two_disks_raises_no_alarm_if_the_survivor_has_every_command() {
    let read_value = async |script: &Script| {
        script.create_idle_session(1).await;
        script.cluster.world().sleep(Duration::from_secs(2)).await;
        replace_replicas(script, script.cluster.list_replicas().skip(1)).await;
        script.read_value().await
    };
    assert_result(None, read_value, 1);
}

#[test]
fn resume_waits_for_the_answer_of_a_host_with_unsaved_writes() {
    let read_value = async |script: &Script| {
        let images = write_in_tail_after_copy(script).await;
        script.cluster.set_paused(HOST, true, false);
        restart_replicas(script, images).await;
        let continue_host = async {
            script.cluster.world().sleep(Duration::from_secs(3)).await;
            script.cluster.set_paused(HOST, false, false);
        };
        futures::join!(
            async {
                script.resume_on_host(2).await.unwrap();
                script.read_value().await
            },
            continue_host
        )
        .0
    };
    assert_result(None, read_value, 2);
    assert_result(UNCHECKED_RESUME, read_value, 1);
}

#[test]
fn read_waits_for_the_answer_of_a_host_that_knows_a_lost_session() {
    let read_session = async |script: &Script| {
        let images = copy_replica_disks(script);
        script.create_session().await;
        let set_paused = |is_paused| {
            for number in [1, 2] {
                script.cluster.set_paused(Node::Host(number), is_paused, false);
            }
        };
        set_paused(true);
        script.set_get_latency(Duration::from_secs(1));
        restart_replicas(script, images).await;
        let continue_hosts = async {
            script.cluster.world().sleep(Duration::from_secs(3)).await;
            script.set_get_latency(Duration::ZERO);
            set_paused(false);
        };
        let (result, ()) = futures::join!(script.client.get_session(&script.id), continue_hosts);
        result.map(drop).map_err(|error| error.code())
    };
    assert_result(None, read_session, Ok(()));
    assert_result(UNCHECKED_RESUME, read_session, Err(Some(ErrorCode::NotFound)));
}

#[test]
fn lists_wait_for_the_state_that_a_recovery_loads() {
    let count_items = async |script: &Script| {
        let backup = script.client.export_backup().await.unwrap();
        script.register_template().await;
        script.set_get_latency(Duration::from_millis(500));
        script.cluster.restore_backup(backup);
        let (templates, hosts) =
            futures::join!(script.client.list_templates(), script.client.list_hosts());
        (templates.unwrap().len(), hosts.unwrap().len())
    };
    assert_result(None, count_items, (1, 2));
}

#[test]
fn restarted_agent_shows_a_loss_that_the_archive_lacks() {
    let read_value = async |script: &Script| {
        let images = write_in_tail_after_copy(script).await;
        script.cluster.kill_node(HOST);
        restart_replicas(script, images).await;
        script.cluster.start_node(HOST);
        read_recovered_value(script).await
    };
    assert_result(None, read_value, AfterConsent(2));
}

/// A limit: nothing distinguishes this from a power loss with a dead host, unless activations wait.
#[test]
fn unarchived_vm_is_forgotten_only_if_every_host_that_saw_a_later_index_is_silent() {
    for is_other_host_informed in [true, false] {
        let read_value = async |script: &Script| {
            let cluster = &script.cluster;
            script.create_idle_session(1).await;
            script.set_archive_stalled(true).await;
            let images = copy_replica_disks(script);
            if !is_other_host_informed {
                cluster.kill_node(Node::Host(2));
            }
            script.resume_on_host(1).await.unwrap();
            script.write_value(2).await;
            cluster.world().sleep(2 * cluster.config().timeouts.heartbeat_interval()).await;
            cluster.list_replicas().chain([HOST]).for_each(|node| cluster.cut_power(node));
            cluster.world().sleep(Duration::from_secs(1)).await;
            script.set_archive_stalled(false).await;
            cluster.start_node(Node::Host(2));
            restart_replicas(script, images).await;
            cluster.world().sleep(Duration::from_secs(30)).await;
            if script.has_begun_recovery() {
                script.finish_recovery().await;
            }
            script.read_with_consent().await
        };
        assert_result(
            None,
            read_value,
            if is_other_host_informed { AfterConsent(1) } else { Current(1) },
        );
    }
}

#[test]
fn lost_eviction_is_replayed() {
    let read_recovered_value = async |script: &Script| {
        write_after_copy(script).await;
        script.save_checkpoint().await;
        let images = copy_replica_disks(script);
        script.write_value(3).await;
        script.evict_session().await;
        script.cluster.world().sleep(Duration::from_secs(1)).await;
        script.cluster.cut_power(HOST);
        restart_replicas(script, images).await;
        script.cluster.start_node(HOST);
        script.finish_recovery().await;
        script.accept_rollback().await.unwrap();
        script.read_value().await
    };
    assert_result(None, read_recovered_value, 3);
}

#[test]
fn restart_of_all_nodes_without_a_rollback_raises_no_alarm_although_a_host_stays_away() {
    let read_value = async |script: &Script| {
        write_after_copy(script).await;
        script.evict_session().await;
        script.cluster.cut_power(HOST);
        script.cluster.cut_power(Node::Host(2));
        restart_replicas(script, Vec::new()).await;
        script.cluster.start_node(HOST);
        script.resume_on_host(1).await.unwrap();
        script.read_value().await
    };
    assert_result(None, read_value, 2);
}

#[test]
fn create_does_not_reuse_the_id_of_a_lost_session() {
    let is_created = async |script: &Script| {
        let images = copy_replica_disks(script);
        script.create_idle_session(1).await;
        script.cluster.cut_power(HOST);
        script.cluster.cut_power(Node::Host(2));
        script.cluster.get_machine(HOST).disk().erase();
        restart_replicas(script, images).await;
        script.cluster.start_node(HOST);
        script.client.create_session(&CreateSession::new(script.id.clone())).await.is_ok()
    };
    assert_result(None, is_created, false);
}

#[test]
fn rollback_uses_the_checkpoint_whose_command_was_lost() {
    let read_recovered_value = async |script: &Script| {
        write_after_copy(script).await;
        let images = copy_replica_disks(script);
        script.save_checkpoint().await;
        script.cluster.cut_power(HOST);
        restart_replicas(script, images).await;
        script.finish_recovery().await;
        script.accept_rollback().await.unwrap();
        script.read_value().await
    };
    assert_result(None, read_recovered_value, 2);
}

#[test]
fn replica_with_a_copy_rolls_back_past_no_unrecorded_checkpoint() {
    for (number, has_copy_at_start) in (1..=3).flat_map(|it| [(it, false), (it, true)]) {
        let read_recovered_value = async |script: &Script| {
            write_after_copy(script).await;
            let images = copy_replica_disks(script);
            copy_store(&script.cluster);
            script.save_checkpoint().await;
            script.cluster.cut_power(HOST);
            script.cluster.set_wrong_store(Node::Replica(number), has_copy_at_start);
            restart_replicas(script, images).await;
            script.finish_recovery().await;
            script.cluster.set_wrong_store(Node::Replica(number), true);
            script.wait_for_state(|_| true).await;
            script.accept_rollback().await.unwrap();
            script.read_value().await
        };
        assert_result(None, read_recovered_value, 2);
    }
}

#[test]
fn replica_with_a_copy_hides_no_archived_command() {
    for number in 1..=3 {
        let is_log_lost = async |script: &Script| {
            script.create_idle_session(1).await;
            let images = copy_replica_disks(script);
            copy_store(&script.cluster);
            script.resume_on_host(1).await.unwrap();
            script.write_value(2).await;
            script.cluster.world().sleep(Duration::from_secs(5)).await;
            script.cluster.cut_power(HOST);
            script.cluster.set_wrong_store(Node::Replica(number), true);
            // The copy answers first.
            let mut profile = script.cluster.store().model().get_profile();
            profile.get_latency = Latency::Constant(Duration::from_secs(8));
            script.cluster.store().model().set_profile(profile).unwrap();
            restart_replicas(script, images).await;
            script.cluster.world().sleep(Duration::from_secs(60)).await;
            script.has_begun_recovery()
        };
        assert_result(None, is_log_lost, true);
    }
}

/// Saves the disk page, and damages its pack after a later capture has inherited it. That capture's
/// report is lost. Returns whether a rollback is accepted while the VM is out of reach.
async fn roll_back_to_capture_of_corrupt_parent(script: &Script, is_repaired: bool) -> bool {
    let cluster = &script.cluster;
    write_after_copy(script).await;
    script.save_checkpoint().await;
    let parent_id = script.get_session().await.saved_snapshot.unwrap().id.to_string();
    let key = script.find_key(|key| key.contains(&parent_id) && key.ends_with(".pack"));
    let guest = script.client.open_guest(&script.id);
    guest.write(Device::Memory, 0, vec![3].into()).await.unwrap();
    cluster
        .world()
        .network()
        .set_filter(|message| decode_reports(message).map(|_| MessageAction::Drop));
    let count_manifests =
        || cluster.store().list_keys().iter().filter(|key| key.ends_with(".manifest")).count();
    cluster.world().sleep(Duration::from_secs(1)).await;
    let manifest_count = count_manifests();
    let epoch = script.get_session().await.epoch;
    script.client.evict_session(&script.id, epoch).await.unwrap();
    script.wait_for_state(|_| count_manifests() > manifest_count).await;
    cluster.world().sleep(Duration::from_secs(1)).await;
    cluster.kill_node(HOST);
    cluster.world().network().set_filter(|_| None);
    cluster.damage_object(&key, ObjectDamage::InvertedByte(0));
    script.client.verify_session(&script.id).await.unwrap();
    restart_replicas(script, Vec::new()).await;
    script.wait_for_session_state(SessionState::Unreachable).await;
    if is_repaired {
        cluster.repair_objects();
        script.client.verify_session(&script.id).await.unwrap();
    }
    let is_accepted = script.accept_rollback().await.is_ok();
    if !is_accepted {
        cluster.start_node(HOST);
        script.wait_for_session_state(SessionState::Idle).await;
        script.resume_on_host(2).await.unwrap();
    }
    assert_eq!(script.read_value().await, 2);
    is_accepted
}

#[test]
fn rollback_beside_an_unrecorded_capture_of_a_corrupt_parent_keeps_the_vm_until_it_reads_intact() {
    // Without a working set, a restore succeeds before it reads the damaged pack.
    let mut config = ClusterConfig { host_count: 2, ..ClusterConfig::default() };
    config.engine.working_set_bytes = 0;
    for is_repaired in [false, true] {
        let roll_back = async |script: &Script| {
            roll_back_to_capture_of_corrupt_parent(script, is_repaired).await
        };
        let results = run_script_with_config(None, config.clone(), roll_back);
        assert!(results.iter().all(|&is_accepted| is_accepted == is_repaired), "{results:?}");
    }
}

#[test]
fn lost_delete_is_replayed() {
    let get_dead_reason = async |script: &Script| {
        script.create_idle_session(1).await;
        let images = copy_replica_disks(script);
        script.client.delete_session(&script.id, None).await.unwrap();
        restart_replicas(script, images).await;
        script.wait_for_state(|state| state.get_counter_floor() > 0).await;
        script.get_session().await.dead_reason
    };
    assert_result(None, get_dead_reason, Some(DeadReason::Deleted));
}

#[test]
fn archive_shows_the_loss_of_a_vm_that_has_stored_nothing_on_a_silent_host() {
    let is_resumed = async |script: &Script| {
        let images = write_after_copy(script).await;
        script.cluster.world().sleep(Duration::from_millis(500)).await;
        script.cluster.cut_power(HOST);
        restart_replicas(script, images).await;
        script.resume_on_host(2).await.is_ok()
    };
    assert_result(None, is_resumed, false);
}

/// Copies the disks while the VM of a create or resume is starting, and writes the value 2 in that VM.
/// Returns the copies and the number of the VM's host.
async fn write_after_copy_of_start(script: &Script) -> (Vec<DiskImage>, usize) {
    let cluster = &script.cluster;
    [1, 2].into_iter().for_each(|it| cluster.set_paused(Node::Host(it), true, false));
    let start = async {
        script.create_session().await;
        script.write_value(2).await;
    };
    let copy = async {
        script.wait_for_session_state(SessionState::Resuming).await;
        let (images, host) = (copy_replica_disks(script), script.get_session().await.host);
        let number = if host == Some(cluster.get_host_id(1)) { 1 } else { 2 };
        cluster.set_paused(Node::Host(number), false, false);
        (images, number)
    };
    let (images, number) = futures::join!(start, copy).1;
    cluster.set_paused(Node::Host(3 - number), false, false);
    cluster.world().sleep(Duration::from_millis(500)).await;
    (images, number)
}

/// What else happens to a VM whose activation the log has lost.
#[derive(Clone, Copy, Debug, PartialEq)]
enum LostActivation {
    Create,
    Resume,
    Checkpoint,
    StoreOutage,
    DrainInStoreOutage,
    ErasedHostInStoreOutage,
    StalePositionInStoreOutage,
    ErasedHostWithoutInventoryInStoreOutage,
}

#[test]
fn starting_vm_that_has_run_is_not_replaced() {
    use LostActivation::*;
    let variants = [
        Create,
        Resume,
        Checkpoint,
        StoreOutage,
        DrainInStoreOutage,
        ErasedHostInStoreOutage,
        StalePositionInStoreOutage,
        ErasedHostWithoutInventoryInStoreOutage,
    ];
    for variant in variants {
        let is_log_lost = async |script: &Script| {
            let cluster = &script.cluster;
            if variant != Create {
                script.create_idle_session(1).await;
            }
            if variant == ErasedHostWithoutInventoryInStoreOutage {
                script.restart_agents_without_inventories().await;
            }
            let host_images =
                [1, 2].map(|it| cluster.get_machine(Node::Host(it)).disk().take_image());
            let (images, number) = write_after_copy_of_start(script).await;
            if variant == Checkpoint {
                script.save_checkpoint().await;
            }
            let (host, host_id) = (Node::Host(number), cluster.get_host_id(number));
            cluster.cut_power(host);
            cluster.store().set_available(matches!(variant, Create | Resume | Checkpoint));
            restart_replicas(script, images).await;
            if variant == DrainInStoreOutage {
                script.client.drain_host(&host_id, Default::default()).await.ok();
            } else if matches!(
                variant,
                ErasedHostInStoreOutage | ErasedHostWithoutInventoryInStoreOutage
            ) {
                cluster.get_machine(host).disk().erase();
                cluster.start_node(host);
            } else if variant == StalePositionInStoreOutage {
                let image = host_images.into_iter().nth(number - 1).unwrap();
                cluster.get_machine(host).disk().restore_image(image);
                cluster.start_node(host);
            }
            cluster.world().sleep(Duration::from_secs(30)).await;
            cluster.store().set_available(true);
            cluster.world().sleep(Duration::from_secs(30)).await;
            (variant, script.has_begun_recovery())
        };
        assert_result(None, is_log_lost, (variant, true));
    }
}

#[test]
fn starting_vm_that_has_not_run_is_replaced_after_a_restart_of_all_replicas() {
    let read_value = async |script: &Script| {
        let cluster = &script.cluster;
        script.create_idle_session(1).await;
        [1, 2].into_iter().for_each(|it| cluster.set_paused(Node::Host(it), true, false));
        let read = script.read_value();
        cluster.client_runtime().timeout(Duration::from_secs(1), read).await.unwrap_err();
        let is_on_first_host = script.get_session().await.host == Some(cluster.get_host_id(1));
        cluster.cut_power(Node::Host(if is_on_first_host { 1 } else { 2 }));
        cluster.set_paused(Node::Host(if is_on_first_host { 2 } else { 1 }), false, false);
        restart_replicas(script, Vec::new()).await;
        script.wait_for_session_state(SessionState::Active).await;
        script.read_value().await
    };
    assert_result(None, read_value, 1);
}

#[test]
fn host_whose_registration_waits_for_the_store_is_not_declared_lost() {
    let is_lost = async |script: &Script| {
        let cluster = &script.cluster;
        script.create_idle_session(1).await;
        [1, 2].into_iter().for_each(|it| cluster.set_paused(Node::Host(it), true, false));
        let read = script.read_value();
        cluster.client_runtime().timeout(Duration::from_secs(1), read).await.unwrap_err();
        let id = script.get_session().await.host.unwrap();
        let host = Node::Host(if id == cluster.get_host_id(1) { 1 } else { 2 });
        cluster.kill_node(host);
        cluster.store().set_available(false);
        restart_replicas(script, Vec::new()).await;
        cluster.start_node(host);
        cluster.world().sleep(2 * cluster.config().timeouts.host_lost_timeout).await;
        let get_lease_state = |state: &ClusterState| state.get_host(&id).unwrap().lease().state;
        // The agent's next attempt can come after the check has ended.
        cluster.set_paused(host, true, false);
        cluster.store().set_available(true);
        script.wait_for_state(|state| get_lease_state(state) >= LeaseState::Expired).await;
        cluster.world().sleep(Duration::from_secs(2)).await;
        cluster.read_committed_state(get_lease_state) == LeaseState::Lost
    };
    assert_result(None, is_lost, false);
}

#[test]
fn time_in_which_registrations_are_refused_does_not_count_as_silence() {
    for is_agent_running in [true, false] {
        let is_rollback_required = async |script: &Script| {
            let cluster = &script.cluster;
            let other = Script {
                cluster: cluster.clone(),
                client: cluster.create_client(cluster.client_runtime()),
                id: "other".parse().unwrap(),
            };
            other.create_idle_session(1).await;
            write_after_copy(script).await;
            cluster.kill_node(HOST);
            let resume = other.resume_on_host(1);
            cluster.client_runtime().timeout(Duration::from_secs(1), resume).await.unwrap_err();
            assert_eq!(other.get_session().await.state, SessionState::Resuming);
            cluster.store().set_available(false);
            restart_replicas(script, Vec::new()).await;
            cluster.start_node(HOST);
            let timeouts = cluster.config().timeouts;
            cluster.world().sleep(2 * timeouts.host_lost_timeout).await;
            // The agent's next attempt comes after the check has ended.
            cluster.set_paused(HOST, true, false);
            cluster.store().set_available(true);
            cluster.world().sleep(timeouts.lease_duration / 2).await;
            assert!(!script.get_session().await.rollback_required);
            cluster.set_paused(HOST, !is_agent_running, false);
            cluster.world().sleep(2 * timeouts.host_lost_timeout).await;
            if is_agent_running {
                assert_eq!(script.read_value().await, 2);
            }
            script.get_session().await.rollback_required
        };
        assert_result(None, is_rollback_required, !is_agent_running);
    }
}

/// Requests a rollback, and disconnects before its VM starts. Returns after the rollback has ended.
async fn abandon_rollback(script: &Script) {
    let (cluster, epoch) = (&script.cluster, Some(script.get_session().await.epoch));
    let request = ResumeSession { allow_rollback: true, epoch, ..Default::default() };
    cluster.world().network().configure(|config| config.cancel_probability = 1.0);
    cluster.set_paused(Node::Host(2), true, false);
    let resume = script.client.resume_session(&script.id, &request);
    cluster.client_runtime().timeout(Duration::from_secs(1), resume).await.unwrap_err();
    cluster.world().sleep(Duration::from_secs(1)).await;
    cluster.set_paused(Node::Host(2), false, false);
    script.wait_for_session_state(SessionState::Active).await;
    cluster.world().sleep(Duration::from_secs(1)).await;
}

/// How the coordinators' state is replaced between two rollbacks.
#[derive(Clone, Copy)]
enum Replacement {
    Restart,
    LaterBackup,
    LaterBackupWithoutArchive,
    EarlierBackup,
    /// The caller of the first rollback has disconnected before its end.
    EarlierBackupAfterDisconnect,
}

#[test]
fn capture_that_a_rollback_has_discarded_never_returns() {
    use Replacement::*;
    for replacement in [
        Restart,
        LaterBackup,
        LaterBackupWithoutArchive,
        EarlierBackup,
        EarlierBackupAfterDisconnect,
    ] {
        let read_value = async |script: &Script| {
            let cluster = &script.cluster;
            let wait_for_loss = || {
                script.wait_for_state(|state| {
                    state.get_session(&script.id).unwrap().is_rollback_required()
                })
            };
            write_after_copy(script).await;
            let backup = script.client.export_backup().await.unwrap();
            let count_manifests = || {
                cluster.store().list_keys().iter().filter(|key| key.ends_with(".manifest")).count()
            };
            cluster.store().set_blocked(cluster.get_machine(HOST), true);
            let checkpoint = script.save_checkpoint();
            cluster.client_runtime().timeout(Duration::from_secs(1), checkpoint).await.unwrap_err();
            for replica in cluster.list_replicas() {
                cluster
                    .world()
                    .network()
                    .partition(cluster.get_machine(HOST), cluster.get_machine(replica));
            }
            cluster.store().set_blocked(cluster.get_machine(HOST), false);
            wait_for_loss().await;
            assert_eq!(count_manifests(), 2, "the checkpoint is stored, but not recorded");
            cluster.cut_power(HOST);
            if let EarlierBackupAfterDisconnect = replacement {
                abandon_rollback(script).await;
            } else {
                script.accept_rollback().await.unwrap();
            }
            let vms = cluster.get_vms(2);
            vms.get_vms().iter().for_each(|vm| vms.crash_vm(vm.key()));
            wait_for_loss().await;
            match replacement {
                Restart => restart_replicas(script, Vec::new()).await,
                LaterBackup => {
                    script.restore_backup(script.client.export_backup().await.unwrap()).await
                }
                LaterBackupWithoutArchive => {
                    script.import_backup(script.client.export_backup().await.unwrap()).await
                }
                EarlierBackup | EarlierBackupAfterDisconnect => script.restore_backup(backup).await,
            }
            cluster.world().sleep(Duration::from_secs(20)).await;
            script.accept_rollback().await.unwrap();
            script.read_value().await
        };
        assert_result(None, read_value, 1);
        // Only the importer looks for captures.
        if let LaterBackupWithoutArchive = replacement {
            assert_result(Some("r14_discarded_capture_returns"), read_value, 2);
        }
    }
}

#[test]
fn rollback_is_not_served_until_its_activation_is_archived() {
    let read_value = async |script: &Script| {
        let (cluster, store) = (&script.cluster, script.cluster.store());
        script.create_idle_session(1).await;
        script.resume_on_host(1).await.unwrap();
        script.write_value(2).await;
        let vms = cluster.get_vms(1);
        vms.get_vms().iter().for_each(|vm| vms.crash_vm(vm.key()));
        script
            .wait_for_state(|it| it.get_session(&script.id).unwrap().is_rollback_required())
            .await;

        store.set_puts_failing(Some(0));
        let (runtime, timeout) = (cluster.client_runtime(), Duration::from_secs(10));
        runtime.timeout(timeout, script.accept_rollback()).await.unwrap_err();
        runtime.timeout(timeout, script.read_value()).await.unwrap_err();

        for replica in cluster.list_replicas() {
            store.set_writes_denied(cluster.get_machine(replica), true);
        }
        store.set_puts_failing(None);
        runtime.timeout(timeout, script.read_value()).await.unwrap_err();
        script.set_archive_stalled(false).await;
        assert_eq!(runtime.timeout(timeout, script.read_value()).await.unwrap(), 1);

        // An ordinary resume needs no PUT.
        script.evict_session().await;
        store.set_puts_failing(Some(0));
        runtime.timeout(timeout, script.read_value()).await.unwrap()
    };
    assert_result(None, read_value, 1);
}

#[test]
fn lost_idle_timeout_is_replayed() {
    let get_recovered_timeout = async |script: &Script| {
        script.create_idle_session(1).await;
        script.client.set_idle_timeout(&script.id, Some(600)).await.unwrap();
        let images = copy_replica_disks(script);
        script.client.set_idle_timeout(&script.id, Some(86_400)).await.unwrap();
        script.cluster.world().sleep(Duration::from_secs(1)).await;
        restart_replicas(script, images).await;
        script.finish_recovery().await;
        script.get_session().await.idle_timeout_seconds
    };
    assert_result(None, get_recovered_timeout, Some(86_400));
}

#[test]
fn overview_shows_a_lost_log_and_a_recovery_that_has_a_quorum() {
    let list_conditions = async |script: &Script| {
        let get_conditions = async || {
            let overview = script.client.get_overview().await.unwrap();
            (overview.has_quorum(), overview.is_log_lost, overview.is_recovering)
        };
        let images = write_after_copy(script).await;
        script.cluster.store().set_available(false);
        restart_replicas(script, images).await;
        let message = script.get_recovery_message().await;
        assert!(message.contains("replays the archived log"), "{message}");
        let during_recovery = get_conditions().await;
        script.cluster.store().set_available(true);
        assert_eq!(read_recovered_value(script).await, Current(2));
        [during_recovery, get_conditions().await]
    };
    let expected = [(true, true, true), (true, false, false)];
    assert_result(None, list_conditions, expected);
}
