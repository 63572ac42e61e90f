//! Measures three replicas in one process, on loopback sockets and the temporary directory's disk.
//!
//! `cargo run --release -p sandplane-consensus --example measure`

#![allow(clippy::unwrap_used, reason = "any error invalidates the measurement")]

#[path = "../tests/common/mod.rs"]
mod common;

use std::time::Duration;

use bytes::Bytes;
use common::{Table, bind_members, start_member, wait_until_ready};
use futures::future::join_all;
use sandplane_consensus::{Replica, Tuning};
use sandplane_runtime::Runtime;

const DURATION: Duration = Duration::from_secs(4);
const VALUE: Bytes = Bytes::from_static(&[7; 256]);

/// Runs closed-loop clients, spread over `replicas`, and prints their rate and latency.
async fn measure(runtime: &Runtime, name: &str, replicas: &[&Replica<Table>], client_count: usize) {
    let start = runtime.now();
    let clients = (0..client_count).map(|client| {
        let (replica, clock) = (replicas[client % replicas.len()].clone(), runtime.clone());
        runtime.spawn(async move {
            let mut latencies = Vec::new();
            while clock.now() - start < DURATION {
                let sent = clock.now();
                replica.propose((client as u64, VALUE)).await.unwrap();
                latencies.push(clock.now() - sent);
            }
            latencies
        })
    });
    let mut latencies = join_all(clients).await.concat();
    latencies.sort();
    let rate = latencies.len() as f64 / (runtime.now() - start).as_secs_f64();
    let [p50, p99, max] = [50, 99, 100].map(|rank| latencies[(latencies.len() - 1) * rank / 100]);
    println!(
        "{name}, {client_count} clients: {rate:.0}/s, p50 {p50:.2?}, p99 {p99:.2?}, max {max:.2?}"
    );
}

#[tokio::main(worker_threads = 8)]
async fn main() {
    let runtime = &sandplane_runtime_tokio::create_runtime();
    let root = tempfile::tempdir().unwrap();
    let mut members = Vec::new();
    let bound_members = bind_members(&Tuning::default());
    let configs: Vec<_> = bound_members.iter().map(|(config, _)| config.clone()).collect();
    for member in bound_members {
        let directory = root.path().join(member.0.id.to_string());
        members.push(start_member(runtime, &directory, member).await);
    }
    join_all(members.iter().map(|(replica, _)| wait_until_ready(runtime, replica))).await;
    let leader_id = members[0].0.leader().unwrap() as usize;
    let [leader, follower, other] = [0, 1, 2].map(|it| members[(leader_id + it) % 3].0.clone());
    let term = leader.get_status().term;

    measure(runtime, "leader", &[&leader], 1).await;
    measure(runtime, "follower", &[&follower], 1).await;
    for client_count in [256, 4096] {
        measure(runtime, "all replicas", &[&leader, &follower, &other], client_count).await;
    }

    for batch in 0..250 {
        let keys = batch * 4000..(batch + 1) * 4000;
        let results = join_all(keys.map(|key| leader.propose((key, VALUE)))).await;
        assert!(results.iter().all(Result::is_ok));
    }
    measure(runtime, "1,000,000 rows", &[&leader, &follower, &other], 256).await;

    let follower_id = (leader_id + 1) % 3;
    follower.shut_down().await;
    drop(members.remove(follower_id));
    runtime.sleep(Duration::from_millis(100)).await;
    let config = configs[follower_id].clone();
    let address = config.peers[&config.id].trim_start_matches("http://").parse().unwrap();
    let listener = sandplane_runtime_tokio::bind_listener(address).unwrap();
    let start = runtime.now();
    let (empty, _server) =
        start_member(runtime, &root.path().join("new"), (config, listener)).await;
    wait_until_ready(runtime, &empty).await;
    assert_eq!(empty.read(|table| table.0.len()), 1_000_000);
    println!("an empty replica caught up in {:.2?}", runtime.now() - start);
    println!("elections during the run: {}", leader.get_status().term.0 - term.0);
}
