//! The removal of a VM or of a snapshot is slow or fails.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::join_all;
use sandplane_lifecycle::{
    Epoch, Intent, LogIndex, SessionId, SessionState, VmContents, VmEvent, VmReport,
};
use sandplane_protocol::Token;
use sandplane_protocol::api::{CreateSession, ForkSession, ResumeSession};
use sandplane_protocol::guest::Device;
use sandplane_protocol::host_stream::{
    HostMessage, HostReply, HostRequest, HostStream, ReplicaMessage, RequestId,
};
use sandplane_protocol::node::HostIdentity;
use sandplane_protocol::rpc::RpcClient;
use sandplane_runtime_sim::{MessageAction, TransferCost};
use sandplane_sim::host_messages::{REPORT_PATH, classify_message, decode_reports};
use sandplane_sim::{Cluster, ClusterConfig};
use sandplane_snapshot::ObjectCache;

use crate::script::{FIRST_HOST, LONG_DELAY, create_config, run_script};

/// While the host still destroys the session's old VM, a resume is cancelled and another starts a
/// new VM on the same host. Neither the cleanup nor the cancelled call may affect the new VM.
#[test]
fn a_slow_cleanup_and_a_cancelled_call_do_not_affect_the_next_vm() {
    const DESTROY_LATENCY: Duration = Duration::from_secs(8);
    let mut config = create_config();
    config.vm_latencies.destroy = DESTROY_LATENCY..=DESTROY_LATENCY;
    // Without a cache, the blocked store holds the resume.
    config.cache_bytes = 0;
    let order = [
        "idle at epoch 1",
        "VM 2: Created",
        "the resume is cancelled",
        "Answered at write_sequence 2",
        "VM 1: Destroyed",
        "Restored from 2-1-1",
    ];
    run_script(&config, &order, async |script| {
        script.start_eviction().await;
        script.wait_for_state(SessionState::Idle).await;
        script.set_store_blocked(FIRST_HOST, true);
        let request =
            ResumeSession { host: Some(script.cluster.get_host_id(1)), ..ResumeSession::default() };
        let runtime = script.cluster.client_runtime();
        runtime
            .timeout(Duration::from_millis(500), script.session.resume(&request))
            .await
            .unwrap_err();
        script.record_step("the resume is cancelled");
        script.set_store_blocked(FIRST_HOST, false);
        script.resume_session(Some(1)).await;
        script.write_page(1).await;
        assert_eq!(script.count_vms(), 2);

        script.wait_until("the old VM's destruction", || script.count_vms() == 1).await;
        script.check_contents(2).await;
        script.start_eviction().await;
        script.check_saved_contents().await;
    });
}

/// No coordinator can delete the previous snapshot when the next one is stored. That must delay
/// neither the eviction nor a resume, and the deletion must follow later.
#[test]
fn a_failed_deletion_of_the_old_snapshot_does_not_block_the_new_one() {
    let order = [
        "saved 1-1-1",
        "idle at epoch 1, saved 1-1-2",
        "Restored from 1-1-2",
        "the store returns",
        "Deleted",
    ];
    run_script(&create_config(), &order, async |script| {
        let cluster = &script.cluster;
        let has_old_objects =
            || cluster.store().list_keys().iter().any(|key| key.contains("/1-1-1"));
        script.save_checkpoint().await;
        script.set_replica_snapshot_access_blocked(true);
        script.write_page(0).await;
        script.start_eviction().await;
        script.check_saved_contents().await;
        script.sleep(LONG_DELAY).await;
        assert!(has_old_objects());

        script.record_step("the store returns");
        script.set_replica_snapshot_access_blocked(false);
        script.wait_until("the old snapshot's deletion", || !has_old_objects()).await;
    });
}

/// A delete cannot reach the host, until after the host is given up. The record of the VM must
/// remain until the host has destroyed it.
#[test]
fn a_delete_that_does_not_reach_the_host_keeps_the_record_of_the_vm() {
    let order = [
        "Delete(",
        "state: Lost",
        "the partition heals",
        "VM 1: Destroyed",
        "Destroyed { was_found: true }",
    ];
    run_script(&create_config(), &order, async |script| {
        let cluster = &script.cluster;
        let list_intents = || {
            cluster.read_committed_state(|state| {
                let record = state.get_record(&script.id).unwrap();
                record.assignments().map(|(_, assignment)| assignment.intent).collect::<Vec<_>>()
            })
        };
        let network = cluster.world().network();
        cluster.allow_lease_expiry();
        for replica in cluster.list_replicas() {
            network.partition(cluster.get_machine(FIRST_HOST), cluster.get_machine(replica));
        }
        script.session.delete(None).await.unwrap();
        assert!(!cluster.get_vms(1).get_vms()[0].can_run());
        script.sleep(LONG_DELAY).await;
        assert_eq!((list_intents(), script.count_vms()), (vec![Intent::Retire], 1));

        script.record_step("the partition heals");
        network.heal();
        script.wait_until("the end of the VM's record", || list_intents().is_empty()).await;
        assert_eq!(script.count_vms(), 0);
    });
}

/// The host cannot learn of the delete, so its upload looks for a parent that is already collected.
#[test]
fn an_upload_that_outlasts_a_delete_in_a_partition_leaves_no_object() {
    let order = [
        "Delete(",
        "Deleted",
        "the store returns",
        "the parent snapshot is unusable",
        "the partition heals",
        "Destroyed",
    ];
    let mut config = create_config();
    config.cache_bytes = 0;
    run_script(&config, &order, async |script| {
        let cluster = &script.cluster;
        let has_manifest =
            || cluster.store().list_keys().iter().any(|it| it.ends_with(".manifest"));
        script.save_checkpoint().await;
        script.write_page(1).await;
        script.set_store_blocked(FIRST_HOST, true);
        script.start_eviction().await;
        script.sleep(Duration::from_secs(1)).await;
        let network = cluster.world().network();
        cluster.allow_lease_expiry();
        for replica in cluster.list_replicas() {
            network.partition(cluster.get_machine(FIRST_HOST), cluster.get_machine(replica));
        }
        script.session.delete(None).await.unwrap();
        script.wait_until("the collection of the parent", || !has_manifest()).await;
        script.record_step("the store returns");
        script.set_store_blocked(FIRST_HOST, false);
        script.sleep(LONG_DELAY).await;
        assert_eq!((has_manifest(), script.count_vms()), (false, 1));

        script.record_step("the partition heals");
        network.heal();
        script.wait_until("the end of the VM", || script.count_vms() == 0).await;
    });
}

/// A host that chose a replica at random for each query could ask the dead one any number of times.
#[test]
fn a_dead_replica_delays_at_most_one_cache_purge() {
    const SESSION_COUNT: u32 = 12;
    const CALL_TIMEOUT: Duration = Duration::from_secs(5);
    let config = ClusterConfig { host_count: 1, ..create_config() };
    run_script(&config, &[], async |script| {
        let (cluster, client) = (&script.cluster, &script.client);
        let disk = cluster.get_machine(FIRST_HOST).disk();
        let dead_replica = cluster.list_replicas().next().unwrap();
        cluster.cut_power(dead_replica);
        let mut delays = Vec::new();
        for index in 0..SESSION_COUNT {
            let id: SessionId = format!("purged-{index}").parse().unwrap();
            let is_cached = || {
                let names = disk.list_file_names();
                names.iter().any(|name| ObjectCache::parse_file_session(name).as_ref() == Some(&id))
            };
            let size = Some(4096);
            let request = CreateSession {
                memory_bytes: size,
                disk_bytes: size,
                ..CreateSession::new(id.clone())
            };
            let session = client.create_session(&request).await.unwrap();
            let guest = client.open_bound_guest(&session.binding.unwrap());
            guest.write(Device::Disk, 0, vec![7; 10].into()).await.unwrap();
            client.checkpoint_session(&id, session.epoch).await.unwrap();
            script.wait_until("a cache file", is_cached).await;
            client.delete_session(&id, None).await.unwrap();
            let start = cluster.world().now();
            script.wait_until("the purge", || !is_cached()).await;
            delays.push((cluster.world().now() - start).saturating_sub(config.sweep_interval));
        }
        let total_delay: Duration = delays.iter().sum();
        assert!(total_delay <= CALL_TIMEOUT + Duration::from_secs(1), "{delays:?}");
        cluster.start_node(dead_replica);
    });
}

/// An upload that restarts can abandon a pack, whose key names the same capture as the saved ones.
#[test]
fn an_abandoned_pack_of_the_saved_capture_is_collected() {
    run_script(&create_config(), &["the abandoned pack arrives", "Deleted"], async |script| {
        script.start_eviction().await;
        script.wait_for_state(SessionState::Idle).await;
        let store = script.cluster.store();
        let saved_key = store.list_keys().into_iter().find(|key| key.ends_with(".pack")).unwrap();
        let abandoned_key = format!("{}/{:032x}.pack", saved_key.rsplit_once('/').unwrap().0, 0);
        script.record_step("the abandoned pack arrives");
        store.insert_object(&abandoned_key, "abandoned".into());
        script
            .wait_until("the pack's deletion", || store.get_object(&abandoned_key).is_none())
            .await;
        script.check_saved_contents().await;
    });
}

/// Commits `report` as one that was late on an earlier stream of the first host.
async fn commit_report(cluster: &Cluster, report: VmReport) {
    let sender = cluster.read_committed_state(|state| {
        let host = state.hosts().next().unwrap();
        let (cluster, incarnation) = (state.id().unwrap().clone(), host.incarnation());
        HostIdentity { cluster, host: host.id().clone(), incarnation }
    });
    let node_token: Token = "simulated-node-token".parse().unwrap();
    let client =
        RpcClient::new(cluster.client_runtime(), node_token.derive_host_token(&sender.host));
    let url = &cluster.create_client_config().coordinator_urls[0];
    let (stream, mut replies) = client.open_stream::<HostStream>(url).await.unwrap();
    let (applied_index, request) = (LogIndex::default(), HostRequest::Report(vec![report], None));
    stream.try_send(&HostMessage::Open { sender, stream_number: 0, applied_index }).unwrap();
    stream.try_send(&HostMessage::Request { id: RequestId(0), applied_index, request }).unwrap();
    let committed = ReplicaMessage::Reply(RequestId(0), Ok(HostReply::Committed));
    while replies.receive().await.unwrap() != committed {}
}

/// A late report retires a destroyed VM again, and the host applies that assignment before it gets
/// the reply to its report of the destruction. It must report the destruction again.
#[test]
fn a_vm_that_is_retired_again_during_its_last_report_is_reported_again() {
    const REPLY_DELAY: Duration = Duration::from_secs(2);
    let order = ["Destroyed { was_found", "Unassigned", "intent=Retire", "Destroyed { was_found"];
    run_script(&create_config(), &order, async |script| {
        let cluster = &script.cluster;
        let has_no_assignment =
            || cluster.read_committed_state(|state| state.hosts().all(|host| host.vm_count() == 0));
        let last_report = Arc::new(OnceLock::new());
        let selected_report = last_report.clone();
        cluster.world().network().set_filter(move |message| {
            if classify_message(message) == (REPORT_PATH, true) {
                return selected_report.get().map(|_| MessageAction::Delay(REPLY_DELAY));
            }
            let report = decode_reports(message)?.remove(0);
            let is_destruction = matches!(report.event, VmEvent::Destroyed { .. });
            (is_destruction && selected_report.set(report).is_err()).then_some(MessageAction::Drop)
        });
        script.start_eviction().await;
        script.wait_until("the end of the VM's record", has_no_assignment).await;

        let event = VmEvent::Unassigned(VmContents::Unknown);
        let late_report = VmReport { epoch: Epoch(1), event, ..last_report.get().unwrap().clone() };
        commit_report(cluster, late_report).await;
        assert!(!has_no_assignment());

        script.clear_filter();
        script.wait_until("the end of the VM's second record", has_no_assignment).await;
    });
}

/// One of the three replicas has the session in its share, and one leads.
#[test]
fn a_replaced_snapshot_is_collected_while_any_one_replica_is_down() {
    let config = ClusterConfig { sweep_interval: Duration::from_secs(36_000), ..create_config() };
    for replica in (1..=3).map(sandplane_sim::Node::Replica) {
        run_script(&config, &[], async |script| {
            let count_manifests = || {
                let keys = script.cluster.store().list_keys();
                keys.iter()
                    .filter(|key| key.contains("/sessions/") && key.ends_with(".manifest"))
                    .count()
            };
            script.save_checkpoint().await;
            // The leader collects the shares of replicas that have just started.
            script.sleep(LONG_DELAY).await;
            script.cluster.kill_node(replica);
            script.resume_session(None).await;
            script.write_page(1).await;
            script.save_checkpoint().await;
            script.start_eviction().await;
            script.wait_for_state(SessionState::Idle).await;
            script.wait_until("the collection", || count_manifests() == 1).await;
            script.cluster.start_node(replica);
        });
    }
}

#[test]
fn a_store_that_refuses_deletes_is_a_problem_until_it_deletes() {
    run_script(&create_config(), &[], async |script| {
        let cluster = &script.cluster;
        script.save_checkpoint().await;
        for is_denied in [true, false] {
            for replica in cluster.list_replicas() {
                cluster.store().set_deletes_denied(cluster.get_machine(replica), is_denied);
            }
            script.resume_session(None).await;
            script.write_page(0).await;
            script.save_checkpoint().await;
            script.sleep(2 * LONG_DELAY).await;
            let problems = script.client.get_overview().await.unwrap().problems;
            let codes = Vec::from_iter(problems.iter().map(|problem| problem.code.as_str()));
            assert_eq!(codes, Vec::from_iter(is_denied.then_some("collection_failing")));
        }
    });
}

/// A lender's collection reads the manifest of each fork, and the store is slow for them.
#[test]
fn slow_collection_is_a_problem_and_delays_no_other_delete() {
    const FORK_COUNT: usize = 12;
    const READ_DELAY: Duration = Duration::from_secs(4);
    let config = ClusterConfig { sweep_interval: 100 * LONG_DELAY, ..create_config() };
    run_script(&config, &[], async |script| {
        let (client, store) = (&script.client, script.cluster.store());
        let parse_id = |name: &str| name.parse::<SessionId>().unwrap();
        let (lender, mut fork_ids) = (parse_id("lender"), Vec::new());
        script.create_other_session("lender").await;
        for index in 0..FORK_COUNT {
            client.open_guest(&lender).write(Device::Disk, 0, vec![1; 8].into()).await.unwrap();
            let ids = vec![parse_id(&format!("fork-{index}"))];
            fork_ids.extend(ids.clone());
            let request = ForkSession { ids, idle: true, ..Default::default() };
            client.fork_session(&lender, &request).await.unwrap();
        }
        // Each replica has a share of them.
        let names = Vec::from_iter((0..9).map(|index| format!("other-{index}")));
        for name in &names {
            script.create_other_session(name).await;
            let epoch = client.get_session(&parse_id(name)).await.unwrap().epoch;
            client.checkpoint_session(&parse_id(name), epoch).await.unwrap();
        }
        script.sleep(READ_DELAY).await;
        store.set_cost_model(|transfer| TransferCost {
            delay: READ_DELAY * transfer.key.contains("/sessions/lender/").into(),
            ..TransferCost::from_bytes(0)
        });
        client.delete_session(&lender, None).await.unwrap();
        script.sleep(READ_DELAY / 2).await;
        for name in &names {
            client.delete_session(&parse_id(name), None).await.unwrap();
        }
        script.sleep(READ_DELAY).await;
        let keys = store.list_keys();
        assert!(!keys.iter().any(|key| key.contains("/sessions/other-")), "{keys:?}");
        let list_problem_codes = async || {
            let problems = client.get_overview().await.unwrap().problems;
            Vec::from_iter(problems.into_iter().map(|problem| problem.code))
        };
        assert_eq!(list_problem_codes().await, [""; 0]);
        script.sleep(8 * READ_DELAY).await;
        assert_eq!(list_problem_codes().await, ["collection_lagging"]);
        store.set_cost_model(|_| TransferCost::from_bytes(0));
        script.sleep(3 * READ_DELAY).await;
        assert_eq!(list_problem_codes().await, [""; 0]);
        for id in &fork_ids {
            client.delete_session(id, None).await.unwrap();
        }
    });
}

#[test]
fn backlog_of_forks_without_objects_delays_no_other_delete() {
    const FORK_COUNT: usize = 30;
    const TOMBSTONE_DELAY: Duration = Duration::from_secs(6);
    let config = ClusterConfig { sweep_interval: 100 * LONG_DELAY, ..create_config() };
    run_script(&config, &[], async |script| {
        let (client, store) = (&script.client, script.cluster.store());
        let ids =
            Vec::from_iter((0..FORK_COUNT).map(|index| format!("fork-{index}").parse().unwrap()));
        let (parent, saved_id) = ("parent".parse().unwrap(), "saved".parse().unwrap());
        script.create_other_session("parent").await;
        let request = ForkSession { ids: ids.clone(), idle: true, ..Default::default() };
        client.fork_session(&parent, &request).await.unwrap();
        script.create_other_session("saved").await;
        let epoch = client.get_session(&saved_id).await.unwrap().epoch;
        client.checkpoint_session(&saved_id, epoch).await.unwrap();
        store.set_cost_model(|transfer| TransferCost {
            delay: TOMBSTONE_DELAY * transfer.key.contains("/tombstones/fork-").into(),
            ..TransferCost::from_bytes(0)
        });
        let delete_forks = join_all(ids.iter().map(|id| client.delete_session(id, None)));
        let delete_saved_session = async {
            script.sleep(TOMBSTONE_DELAY / 3).await;
            client.delete_session(&saved_id, None).await.unwrap();
            script.sleep(TOMBSTONE_DELAY / 3).await;
            assert!(!store.list_keys().iter().any(|key| key.contains("/sessions/saved/")));
        };
        let (results, ()) = futures::join!(delete_forks, delete_saved_session);
        assert!(results.iter().all(Result::is_ok));
        store.set_cost_model(|_| TransferCost::from_bytes(0));
    });
}

#[test]
fn each_sweep_reads_a_session_once_also_while_any_replica_is_down() {
    const SWEEP_COUNT: u32 = 12;
    let config = create_config();
    run_script(&config, &[], async |script| {
        let cluster = &script.cluster;
        script.start_eviction().await;
        script.wait_for_state(SessionState::Idle).await;
        script.sleep(LONG_DELAY).await;
        let read_count = Arc::new(AtomicU32::new(0));
        let counter = read_count.clone();
        cluster.store().set_cost_model(move |transfer| {
            counter.fetch_add(transfer.key.contains("/sessions/").into(), Relaxed);
            TransferCost::from_bytes(0)
        });
        for stopped_replica in [None].into_iter().chain(cluster.list_replicas().map(Some)) {
            stopped_replica.inspect(|&replica| cluster.kill_node(replica));
            read_count.store(0, Relaxed);
            script.sleep(config.sweep_interval * SWEEP_COUNT).await;
            let count = read_count.load(Relaxed);
            assert!(count.abs_diff(SWEEP_COUNT) <= SWEEP_COUNT / 2, "{count}: {stopped_replica:?}");
            stopped_replica.inspect(|&replica| cluster.start_node(replica));
            script.sleep(LONG_DELAY / 2).await;
        }
    });
}
