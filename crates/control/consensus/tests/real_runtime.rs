//! A cluster on a multi-threaded tokio runtime, which moves tasks between threads.

#![allow(clippy::unwrap_used, reason = "test helpers fail by panicking")]

mod common;

use std::time::Duration;

use bytes::Bytes;
use common::{bind_members, start_member, wait_until_ready};
use futures::future::join_all;
use sandplane_consensus::{MAX_COMMAND_BYTES, ReplicaError, Tuning};
use sandplane_protocol::ApiError;
use sandplane_protocol::rpc::{Rpc, RpcClient, encode_message};
use serde::{Deserialize, Serialize};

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

/// The encoding of a forwarded batch.
#[derive(Default, Serialize, Deserialize)]
struct Forward {
    receiver_id: u64,
    group_id: Option<u64>,
    members: Vec<u64>,
    batch: Batch,
}

#[derive(Default, sandplane_encoding::Numbered)]
struct Batch {
    /// The variant, proposal id and command of each operation.
    #[tag(4)]
    operations: Vec<(u32, [u64; 2], Bytes)>,
}

impl Rpc for Forward {
    const PATH: &'static str = "/raft/v5/forward";
    type Reply = u32;
}

#[tokio::test]
async fn forwarded_command_above_the_limit_is_refused() {
    let runtime = sandplane_runtime_tokio::create_runtime();
    let directory = tempfile::tempdir().unwrap();
    let (mut config, listener) = bind_members(&Tuning::default()).swap_remove(0);
    config.peers.retain(|&id, _| id == 0);
    let url = config.peers[&0].clone();
    let client = RpcClient::new(runtime.clone(), config.node_tokens.clone());
    let (replica, _server) = start_member(&runtime, directory.path(), (config, listener)).await;

    let command = encode_message(&(0u64, Bytes::from(vec![0; MAX_COMMAND_BYTES])));
    let expected = ApiError::from(ReplicaError::TooLarge(command.len()));
    let operations = vec![(1, [0; 2], command.into())];
    let request = Forward { members: vec![0], batch: Batch { operations }, ..Forward::default() };
    assert_eq!(client.call(&url, &request, Duration::from_secs(120)).await, Err(expected.into()));
    replica.shut_down().await;
}
