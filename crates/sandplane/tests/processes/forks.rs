//! Forks and named snapshots.

use std::collections::BTreeSet;

use futures::future::join_all;
use sandplane_client::Device;
use sandplane_lifecycle::SessionState;
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::{ForkSession, Session};

use crate::support::{MIB, Sandbox, TestCluster, assert_refused, wait_until};

/// What [`Sandbox::create`] writes, rounded up. It is incompressible.
const PARENT_BYTES: u64 = 3 * MIB as u64 + (32 << 10);

fn create_request(prefix: &str, count: usize) -> ForkSession {
    let ids = (0..count).map(|index| format!("{prefix}-{index}").parse().unwrap());
    ForkSession { ids: ids.collect(), ..ForkSession::default() }
}

async fn fork_sandbox(
    cluster: &TestCluster,
    parent: &Sandbox,
    request: &ForkSession,
) -> Vec<Sandbox> {
    let forks = cluster.client.fork_session(&parent.id, request).await.unwrap();
    assert_eq!(forks.start_errors, [].into());
    forks.sessions.into_iter().map(|session| parent.derive_child(session)).collect()
}

async fn count_stored_bytes(cluster: &TestCluster, pattern: &str) -> u64 {
    cluster.list_objects(pattern).await.iter().map(|(_, length)| length).sum()
}

#[tokio::test]
async fn forks_diverge_share_their_packs_and_outlive_their_parent_and_its_host() {
    let cluster = TestCluster::start_without_checkpoints(|_| {}).await;
    let mut parent = Sandbox::create(&cluster.client, "parent").await;
    let request = create_request("fork", 10);
    let mut forks = fork_sandbox(&cluster, &parent, &request).await;
    for Session { state, saved_snapshot, parent: parent_id, .. } in
        forks.iter().map(|fork| &fork.session)
    {
        assert_eq!((*state, parent_id.as_ref()), (SessionState::Active, Some(&parent.id)));
        assert!(saved_snapshot.is_some());
    }
    assert!(forks.iter().map(Sandbox::get_host).collect::<BTreeSet<_>>().len() > 1);
    assert_eq!(parent.fetch_session().await.epoch, parent.session.epoch);

    parent.write(Device::Memory, 0, MIB).await;
    parent.checkpoint().await;
    parent.verify().await;
    join_all(forks.iter_mut().map(|fork| fork.write(Device::Disk, 3 * MIB, MIB / 8))).await;
    join_all(forks.iter().map(Sandbox::evict)).await;
    let repeated_forks = fork_sandbox(&cluster, &parent, &request).await;
    assert!(repeated_forks.iter().all(|fork| fork.session.state == SessionState::Idle));

    cluster.client.delete_session(&parent.id, None).await.unwrap();
    cluster.destroy_host(&parent.get_host()).await;
    wait_until("the parent's later write is collected", async || {
        count_stored_bytes(&cluster, "/sessions/parent/").await < PARENT_BYTES * 11 / 10
    })
    .await;
    let distinct_bytes = PARENT_BYTES + 10 * MIB as u64 / 8;
    assert!(count_stored_bytes(&cluster, "/sessions/").await < distinct_bytes * 12 / 10);
    for fork in &forks {
        fork.verify().await;
        cluster.client.delete_session(&fork.id, None).await.unwrap();
    }
    wait_until("the family is collected", async || {
        cluster.list_objects("/sessions/").await.is_empty()
    })
    .await;
}

#[tokio::test]
async fn chain_of_forks_retains_only_live_data() {
    let cluster = TestCluster::start_without_checkpoints(|_| {}).await;
    let mut winner = Sandbox::create(&cluster.client, "root").await;
    for depth in 0..12 {
        let request = ForkSession { idle: true, ..create_request(&format!("depth{depth}"), 2) };
        let mut forks = fork_sandbox(&cluster, &winner, &request).await;
        for id in [&winner.id, &forks[0].id] {
            cluster.client.delete_session(id, None).await.unwrap();
        }
        winner = forks.remove(1);
        winner.write(Device::Memory, 0, MIB).await;
    }
    winner.evict().await;
    wait_until("the ancestors are collected", async || {
        count_stored_bytes(&cluster, "/sessions/").await < 2 * PARENT_BYTES
    })
    .await;
    winner.verify().await;
}

#[tokio::test]
async fn commands_name_a_snapshot_and_start_sessions_from_it() {
    let cluster = TestCluster::start().await;
    let mut parent = Sandbox::create(&cluster.client, "parent").await;
    let run_json = |arguments: &str| cluster.run_cli(&format!("{arguments} --json")).expect_json();
    assert_eq!(run_json("snapshot create parent ready")["session"], "parent");
    let named = parent.clone();
    parent.write(Device::Memory, 0, MIB).await;
    cluster
        .run_cli("snapshot create parent ready")
        .expect_failure(1, &["snapshot ready already exists"]);
    let forks = run_json("session fork parent --count 2");
    parent
        .derive_child(serde_json::from_value(forks["sessions"][1].clone()).unwrap())
        .verify()
        .await;
    cluster.client.delete_session(&parent.id, None).await.unwrap();
    assert_refused(
        cluster.client.fork_session(&parent.id, &create_request("late", 1)).await,
        ErrorCode::SessionDead,
    );

    assert!(
        cluster.run_cli("snapshot list --session parent").expect_text().contains("ready  parent")
    );
    assert_eq!(run_json("snapshot list --session other")["snapshots"], serde_json::json!([]));
    let child = named.derive_child(
        serde_json::from_value(run_json("session create child --snapshot ready")).unwrap(),
    );
    assert_eq!(run_json("fleet verify")["findings"], serde_json::json!([]));
    run_json("snapshot delete ready");
    cluster.run_cli("snapshot delete ready").expect_failure(1, &["snapshot ready does not exist"]);
    cluster.run_cli("session create other --snapshot ready").expect_failure(1, &["does not exist"]);
    child.evict().await;
    child.verify().await;
    let request = create_request("many", 1001);
    assert_refused(
        cluster.client.fork_session(&child.id, &request).await,
        ErrorCode::InvalidRequest,
    );
    let request = ForkSession { idle: true, ..create_request("many", 1000) };
    let mut forks = cluster.client.fork_session(&child.id, &request).await.unwrap();
    assert_eq!((forks.sessions.len(), forks.start_errors), (1000, [].into()));
    child.derive_child(forks.sessions.remove(999)).verify().await;
}
