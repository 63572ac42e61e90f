//! A VM that does not answer while its host is healthy.

use std::time::Duration;

use sandplane_client::Device;
use sandplane_lifecycle::SessionState;
use sandplane_protocol::api::CreateSession;
use sandplane_sim::{ClusterConfig, ClusterSimulation, Node, RunOptions};

const HOST: Node = Node::Host(1);

#[test]
fn an_agent_restart_does_not_lose_a_stopped_vm() {
    let config = ClusterConfig { host_count: 1, ..ClusterConfig::default() };
    let stop_duration = config.timeouts.host_lost_timeout * 2;
    let simulation = ClusterSimulation::new(1, config, &RunOptions::default()).unwrap();
    let report = simulation.run(async |cluster| {
        cluster.wait_until_ready(Duration::from_secs(10)).await;
        let client = cluster.create_client(cluster.client_runtime());
        let (memory_bytes, disk_bytes) = (Some(8192), Some(8192));
        let request =
            CreateSession { memory_bytes, disk_bytes, ..CreateSession::new("s".parse().unwrap()) };
        let id = client.create_session(&request).await.unwrap().id;
        let guest = client.open_guest(&id);
        guest.write(Device::Disk, 0, "unsaved".into()).await.unwrap();

        cluster.set_paused(HOST, false, true);
        cluster.kill_node(HOST);
        cluster.start_node(HOST);
        cluster.world().sleep(stop_duration).await;
        assert_eq!(client.get_session(&id).await.unwrap().state, SessionState::Active);

        cluster.set_paused(HOST, false, false);
        assert_eq!(guest.read(Device::Disk, 0, 7).await.unwrap().data, "unsaved");
    });
    assert!(report.violations.is_empty(), "{:?}", report.violations);
}
