//! The replicas as writers of the archived log.

use std::sync::Arc;
use std::time::Duration;

use sandplane_archive::Archive;
use sandplane_lifecycle::{ArchivePosition, TimelineId};
use sandplane_runtime_sim::MessageAction;
use sandplane_sim::{Cluster, ClusterConfig, Node};
use sandplane_throttle::Latency;

use crate::support::{Script, Value, assert_result, run_script_with_config};

const SECOND: Duration = Duration::from_secs(1);

fn list_positions(cluster: &Cluster) -> Vec<Option<ArchivePosition>> {
    cluster
        .list_replicas()
        .map(|node| cluster.get_coordinator(node)?.get_archive_position())
        .collect()
}

/// Commits a command that does not wait for the archive.
async fn commit_command(script: &Script) {
    script.cluster.kill_node(Node::Host(2));
    script.cluster.start_node(Node::Host(2));
    script.cluster.world().sleep(SECOND / 2).await;
}

fn count_keys(cluster: &Cluster, directory: &str) -> usize {
    let keys = cluster.store().list_keys();
    keys.iter().filter(|key| key.starts_with("archive/") && key.contains(directory)).count()
}

#[test]
fn idle_cluster_trims_its_history_and_then_writes_nothing() {
    let count_objects = async |script: &Script| {
        let cluster = &script.cluster;
        cluster.world().sleep(2 * SECOND).await;
        script.create_idle_session(1).await;
        cluster.world().sleep(32 * 60 * SECOND).await;
        let positions = list_positions(cluster);
        cluster.world().sleep(16 * 60 * SECOND).await;
        assert_eq!(list_positions(cluster), positions);
        ["/log/", "/base/"].map(|directory| count_keys(cluster, directory))
    };
    assert_result(None, count_objects, [2, 2]);
}

#[test]
fn follower_archives_while_the_leader_cannot_reach_the_store() {
    for is_condition_ignored in [false, true] {
        let has_archived = async |script: &Script| {
            let cluster = &script.cluster;
            cluster.store().set_condition_ignored(is_condition_ignored);
            script.create_idle_session(1).await;
            cluster.world().sleep(SECOND).await;
            cluster
                .store()
                .set_blocked(cluster.get_machine(cluster.resolve_node(Node::Leader)), true);
            let first_position = list_positions(cluster)[0];
            commit_command(script).await;
            cluster.world().sleep(2 * SECOND).await;
            assert_eq!(cluster.check_archive().await, Ok(()));
            list_positions(cluster).iter().all(|&position| position > first_position)
        };
        assert_result(None, has_archived, true);
    }
}

#[test]
fn writer_with_an_outdated_end_skips_the_segments_of_its_predecessor() {
    let has_caught_up = async |script: &Script| {
        let cluster = &script.cluster;
        script.create_idle_session(1).await;
        cluster.world().sleep(SECOND).await;
        let leader = cluster.resolve_node(Node::Leader);
        let follower = cluster.list_replicas().find(|&node| node != leader).unwrap();
        let allow_writer = |writer| {
            for node in cluster.list_replicas() {
                cluster.store().set_blocked(cluster.get_machine(node), node != writer);
            }
        };
        allow_writer(leader);
        cluster.world().network().set_filter(|message| {
            message.path.ends_with("/archive-end").then_some(MessageAction::Drop)
        });
        for _ in 0..100 {
            commit_command(script).await;
        }
        let get_position = |node| cluster.get_coordinator(node).unwrap().get_archive_position();
        assert!(
            get_position(follower).unwrap().sequence + 100
                <= get_position(leader).unwrap().sequence
        );
        script.set_get_latency(SECOND / 2);
        allow_writer(follower);
        commit_command(script).await;
        cluster.world().sleep(45 * SECOND).await;
        get_position(follower) > get_position(leader)
    };
    assert_result(None, has_caught_up, true);
    assert_result(Some("r29_writer_reads_each_segment"), has_caught_up, false);
}

#[test]
fn base_replaces_the_entries_that_were_compacted_during_an_outage() {
    let count_bases = async |script: &Script| {
        let cluster = &script.cluster;
        script.create_idle_session(1).await;
        cluster.world().sleep(SECOND).await;
        cluster.store().set_available(false);
        let first_position = list_positions(cluster)[0].unwrap();
        for _ in 0..60 {
            commit_command(script).await;
        }
        cluster.world().sleep(10 * SECOND).await;
        let problems = script.client.get_overview().await.unwrap().problems;
        assert!(problems.iter().any(|problem| problem.code == "archive_lagging"), "{problems:?}");
        cluster.store().set_available(true);
        cluster.world().sleep(15 * SECOND).await;
        assert_eq!(cluster.check_archive().await, Ok(()));
        assert!(
            list_positions(cluster)
                .iter()
                .all(|position| position.unwrap().index.0 > first_position.index.0 + 60)
        );
        count_keys(cluster, "/base/")
    };
    let mut config = ClusterConfig { host_count: 2, ..ClusterConfig::default() };
    (config.tuning.snapshot_threshold, config.tuning.retained_entry_count) = (50, 4);
    let counts = run_script_with_config(None, config, count_bases);
    assert!(counts.iter().all(|&count| count > 1), "{counts:?}");
}

#[test]
fn later_timeline_stops_the_former_cluster() {
    for is_idle in [false, true] {
        let has_replica_exited = async |script: &Script| {
            let cluster = &script.cluster;
            script.create_idle_session(1).await;
            cluster.world().sleep(60 * SECOND).await;
            let id = cluster.read_committed_state(|state| state.id().cloned()).unwrap();
            let archive =
                Archive::new(cluster.client_runtime(), Arc::new(cluster.store().clone()), &id);
            let (end, timeline) =
                (archive.find_end().await.unwrap(), TimelineId::replace(cluster.get_timeline(), 1));
            let opening = archive.open_timeline(end.as_ref(), timeline).await.unwrap();
            if !is_idle {
                commit_command(script).await;
            }
            let check = || {
                cluster
                    .list_replicas()
                    .any(|node| cluster.get_coordinator(node).is_none())
                    .then_some(())
                    .ok_or(())
            };
            let has_exited =
                cluster.wait_until(cluster.world().now() + 11 * SECOND, check).await.is_ok();
            cluster.world().sleep(60 * SECOND).await;
            assert_eq!(archive.find_end().await.unwrap(), Some(opening));
            has_exited
        };
        assert_result(None, has_replica_exited, true);
    }
}

/// The latencies are those of `workloads/resume/wave.toml`.
#[test]
fn command_is_archived_within_two_writes_under_a_steady_load() {
    const COMMAND_COUNT: u32 = 3000;
    let is_lag_bounded = async |script: &Script| {
        let (cluster, world) = (&script.cluster, script.cluster.world());
        script.create_idle_session(1).await;
        let create_latency = |p50, p99| Latency::LogNormal {
            p50: Duration::from_millis(p50),
            p99: Duration::from_millis(p99),
        };
        let mut profile = cluster.store().model().get_profile();
        (profile.get_latency, profile.put_latency) =
            (create_latency(26, 90), create_latency(70, 140));
        cluster.store().model().set_profile(profile).unwrap();
        let measure_lag = async |number: u32| {
            world.sleep(number * SECOND / 50).await;
            let index = cluster.get_commit_index();
            let measure = async {
                while cluster.get_commit_index() == index {
                    world.sleep(SECOND / 1000).await;
                }
                let start_time = world.now();
                while list_positions(cluster)
                    .iter()
                    .any(|position| position.is_none_or(|position| position.index <= index))
                {
                    world.sleep(SECOND / 1000).await;
                }
                world.now() - start_time
            };
            futures::join!(measure, cluster.set_draining(2, number.is_multiple_of(2))).0
        };
        let mut lags = futures::future::join_all((0..COMMAND_COUNT).map(measure_lag)).await;
        lags.sort();
        let [p50, p99] = [50, 99].map(|percent| lags[lags.len() * percent / 100]);
        println!("p50 {p50:?}, p99 {p99:?}, {:?}", list_positions(cluster)[0]);
        p50 < Duration::from_millis(2 * (70 + 26)) && p99 < Duration::from_millis(2 * (140 + 90))
    };
    assert_result(None, is_lag_bounded, true);
}

#[test]
fn recovery_continues_in_a_current_copy_and_then_refuses_the_original() {
    let read_values = async |script: &Script| {
        let cluster = &script.cluster;
        let set_copy_used = |is_used| {
            for node in cluster.list_replicas().chain([1, 2].map(Node::Host)) {
                cluster.set_wrong_store(node, is_used);
            }
        };
        script.create_idle_session(1).await;
        let backup = script.client.export_backup().await.unwrap();
        cluster.world().sleep(2 * SECOND).await;
        cluster.copy_store();
        cluster.restore_backup(backup);
        set_copy_used(true);
        script.finish_recovery().await;
        let first_value = script.read_with_consent().await;
        script.write_value(2).await;
        set_copy_used(false);
        let original_keys = script.list_segment_keys();
        cluster.world().sleep(10 * SECOND).await;
        cluster.client_runtime().timeout(10 * SECOND, script.save_checkpoint()).await.unwrap_err();
        assert_eq!(script.list_segment_keys(), original_keys);
        set_copy_used(true);
        script.evict_session().await;
        (first_value, script.read_value().await)
    };
    assert_result(None, read_values, (Value::AfterConsent(1), 2));
}
