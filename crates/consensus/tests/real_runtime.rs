//! A cluster on a multi-threaded tokio runtime, which moves tasks between threads.

#![allow(clippy::unwrap_used, reason = "test helpers fail by panicking")]

mod common;

use std::time::Duration;

use common::{bind_members, start_member, wait_until_ready};
use futures::future::join_all;
use sandplane_consensus::{ReplicaError, Tuning};

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn commands_survive_a_restart_of_all_replicas_with_one_empty_disk() {
    let runtime = sandplane_runtime_tokio::create_runtime();
    let root = tempfile::tempdir().unwrap();
    let tuning = Tuning {
        request_timeout: Duration::from_secs(120),
        snapshot_threshold: 100,
        retained_entry_count: 10,
        segment_bytes: 4096,
        snapshot_chunk_bytes: 1024,
        ..Tuning::default()
    };
    for (round, names) in (0u64..).zip([["a", "b", "c"], ["a", "empty", "c"]]) {
        let directories = names.map(|name| root.path().join(name));
        let members = directories.iter().zip(bind_members(&tuning));
        let members =
            join_all(members.map(|(path, member)| start_member(&runtime, path, member))).await;
        for (replica, _) in &members {
            wait_until_ready(&runtime, replica).await;
            assert_eq!(replica.read(|table| table.0.len()) as u64, round * 300);
        }
        let proposals = (round * 300..).take(300).map(|key| {
            let replica = members[key as usize % 3].0.clone();
            runtime.spawn(async move {
                // A follower that lags can receive a snapshot in place of its own entry.
                while let Err(error) = replica.propose((key, key.to_string().into())).await {
                    assert_eq!(error, ReplicaError::OutcomeLost);
                }
            })
        });
        join_all(proposals).await;
        for (replica, _) in &members {
            replica.read_barrier().await.unwrap();
            let table = replica.read(Clone::clone).0;
            assert!(table.keys().copied().eq(0..(round + 1) * 300));
            assert!(table.iter().all(|(key, value)| *value == key.to_string()));
        }
        for (replica, _) in &members {
            replica.shut_down().await;
        }
    }
}
