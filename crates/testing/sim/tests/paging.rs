//! A partly loaded VM during a store outage and an agent restart.

#![allow(clippy::unwrap_used)]

use std::time::Duration;

use sandplane_client::Device;
use sandplane_lifecycle::SessionState;
use sandplane_protocol::api::{CreateSession, ResumeSession};
use sandplane_sim::{ClusterConfig, ClusterSimulation, Node, RunOptions};
use sandplane_throttle::Latency;

const HOST: Node = Node::Host(1);
const PAGE_BYTES: u32 = 4096;
const MEMORY_BYTES: u64 = 64 * PAGE_BYTES as u64;

/// Returns whether a read that starts during the outage gets the saved contents after it.
fn read_across_outage_and_restart(planted_bug: Option<&str>) -> bool {
    let mut config = ClusterConfig { host_count: 1, cache_bytes: 0, ..ClusterConfig::default() };
    // The background load takes one slow request for each page.
    config.engine.pack_bytes = PAGE_BYTES;
    config.engine.working_set_bytes = PAGE_BYTES;
    config.engine.prefetch_concurrency = 1;
    let p50 = Duration::from_millis(50);
    config.store.profile.get_latency = Latency::LogNormal { p50, p99: p50 * 2 };
    let outage_duration = config.engine.stall_timeout * 2;
    let options = RunOptions { planted_bug: planted_bug.map(Into::into), ..RunOptions::default() };
    let mut is_correct = false;
    let report = ClusterSimulation::new(1, config, &options).unwrap().run(async |cluster| {
        cluster.wait_until_ready(Duration::from_secs(10)).await;
        let client = cluster.create_client(cluster.client_runtime());
        let (memory_bytes, disk_bytes) = (Some(MEMORY_BYTES), Some(PAGE_BYTES.into()));
        let request =
            CreateSession { memory_bytes, disk_bytes, ..CreateSession::new("s".parse().unwrap()) };
        let session = client.create_session(&request).await.unwrap();
        let (id, guest) = (&session.id, client.open_guest(&session.id));
        let data: Vec<u8> = (0..MEMORY_BYTES).map(|offset| (offset % 251) as u8).collect();
        guest.write(Device::Memory, 0, data.clone().into()).await.unwrap();
        client.evict_session(id, session.epoch).await.unwrap();
        client.wait_for_session_state(id, SessionState::Idle).await.unwrap();
        client.resume_session(id, &ResumeSession::default()).await.unwrap();

        cluster.store().set_blocked(cluster.get_machine(HOST), true);
        cluster.kill_node(HOST);
        cluster.start_node(HOST);
        cluster.world().sleep(outage_duration).await;
        let vm = cluster.get_vms(1).get_vms().pop().unwrap();
        assert!(vm.can_run() && !vm.get_missing_pages()[Device::Memory as usize].is_empty());
        let end_outage = async {
            cluster.world().sleep(Duration::from_secs(1)).await;
            cluster.store().set_blocked(cluster.get_machine(HOST), false);
        };
        let (read, ()) = futures::join!(guest.read(Device::Memory, 0, MEMORY_BYTES), end_outage);
        is_correct = read.is_ok_and(|read| read.data == data);
    });
    assert!(report.violations.is_empty(), "{:?}", report.violations);
    is_correct
}

#[test]
fn adopted_vm_loads_its_missing_pages_after_a_store_outage() {
    assert!(read_across_outage_and_restart(None));
    assert!(!read_across_outage_and_restart(Some("r15_adopted_vm_is_not_paged")));
}
