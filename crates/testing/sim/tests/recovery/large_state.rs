//! Recoveries of a state that takes many commits and many objects. A retry must keep its progress.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use futures::future::select;
use sandplane_lifecycle::{ClusterState, RecoveryPhase};
use sandplane_protocol::api::ForkSession;
use sandplane_sim::Node;

use crate::support::{Script, assert_result};

const SECOND: Duration = Duration::from_secs(1);
/// About 1 MiB. Replicas that start at once can replace each other's first, short chunks.
const MIN_CHUNK_COUNT: u64 = 4;
const FORK_REQUEST_COUNT: usize = 4;
const FORKS_PER_REQUEST: usize = 1000;

/// Recovers a state of 16 MB during `run_faults`. Returns the number of uploads that reached [`MIN_CHUNK_COUNT`].
async fn count_uploads(script: &Script, run_faults: impl Future<Output = ()>) -> usize {
    let cluster = &script.cluster;
    let backup = script.client.export_backup().await.unwrap();
    script.create_idle_session(1).await;
    for request_index in 0..FORK_REQUEST_COUNT {
        let ids = (0..FORKS_PER_REQUEST)
            .map(|index| format!("f{request_index}-{index}").parse().unwrap());
        let metadata = Some([("label".to_owned(), "x".repeat(4000))].into());
        let request =
            ForkSession { ids: ids.collect(), metadata, idle: true, ..Default::default() };
        script.client.fork_session(&script.id, &request).await.unwrap();
    }
    cluster.restore_backup(backup);
    let upload_ids = RefCell::new(BTreeSet::new());
    let record_uploads = async {
        loop {
            let coordinators =
                cluster.list_replicas().filter_map(|node| cluster.get_coordinator(node));
            let uploads =
                coordinators.filter_map(|it| it.read_state(ClusterState::get_image_upload));
            upload_ids
                .borrow_mut()
                .extend(uploads.filter(|(_, count)| *count >= MIN_CHUNK_COUNT).map(|(id, _)| id));
            cluster.world().sleep(SECOND / 1000).await;
        }
    };
    let survey = script.wait_for_state(|state| {
        state.get_counter_floor() > 0 || state.recovery_phase() == Some(RecoveryPhase::Surveying)
    });
    select(pin!(record_uploads), pin!(async { futures::join!(run_faults, survey) })).await;
    script.finish_recovery().await;
    let session_count =
        cluster.read_committed_state(|it| it.list_sessions(None, None, None).count());
    assert_eq!(session_count, 1 + FORK_REQUEST_COUNT * FORKS_PER_REQUEST);
    upload_ids.into_inner().len()
}

fn set_replica_latency(script: &Script, latency: Duration) {
    let cluster = &script.cluster;
    for node in cluster.list_replicas() {
        cluster.world().network().set_extra_latency(cluster.get_machine(node), latency);
    }
}

/// Waits until an upload exceeds [`MIN_CHUNK_COUNT`], and returns the leader.
async fn wait_for_upload(script: &Script) -> Node {
    let cluster = &script.cluster;
    script.set_get_latency(SECOND / 100);
    set_replica_latency(script, SECOND / 50);
    let has_upload = |node| {
        let upload = cluster.get_coordinator(node)?.read_state(ClusterState::get_image_upload);
        upload.filter(|(_, count)| *count > MIN_CHUNK_COUNT)
    };
    while has_upload(Node::Replica(1)).is_none() {
        cluster.world().sleep(SECOND / 100).await;
    }
    cluster.resolve_node(Node::Leader)
}

#[test]
fn one_of_the_distant_replicas_uploads_the_state_after_a_store_outage() {
    let run = async |script: &Script| {
        let interrupt_store = async {
            set_replica_latency(script, SECOND / 10);
            script.cluster.store().set_available(false);
            script.cluster.world().sleep(40 * SECOND).await;
            script.cluster.store().set_available(true);
        };
        count_uploads(script, interrupt_store).await
    };
    assert_result(None, run, 1);
}

#[test]
fn upload_continues_after_its_replica_was_isolated_and_deposed() {
    let run = async |script: &Script| {
        let (cluster, network) = (&script.cluster, script.cluster.world().network());
        let isolate_leader = async {
            let machine = cluster.get_machine(wait_for_upload(script).await);
            network.set_isolated(machine, true);
            cluster.world().sleep(6 * SECOND).await;
            network.set_isolated(machine, false);
        };
        count_uploads(script, isolate_leader).await
    };
    assert_result(None, run, 1);
}

#[test]
fn another_replica_replaces_the_upload_of_a_dead_one() {
    let run = async |script: &Script| {
        let restart_leader = async {
            let leader = wait_for_upload(script).await;
            script.cluster.kill_node(leader);
            script.cluster.start_node(leader);
        };
        count_uploads(script, restart_leader).await
    };
    assert_result(None, run, 2);
}
