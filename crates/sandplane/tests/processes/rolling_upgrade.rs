//! A rolling upgrade to a simulated next release, under load (R28).

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use sandplane_client::Device;
use sandplane_lifecycle::HostState;

use crate::support::{REPLICA_IDS, Sandbox, TestCluster, wait_until};

const SESSION_COUNT: usize = 4;

/// Sessions that write without a pause, and panic at any failed request.
#[derive(Default)]
struct Load {
    write_counts: [Cell<usize>; SESSION_COUNT],
    is_stopped: Cell<bool>,
}

impl Load {
    async fn run_session(&self, cluster: &TestCluster, index: usize) {
        let request = Sandbox::create_request(&format!("s{index}"));
        let mut sandbox = Sandbox::create_empty(&cluster.client, &request).await;
        while !self.is_stopped.get() {
            let count = self.write_counts[index].get();
            sandbox.write(Device::Disk, count % 1000 * 100, 100).await;
            // One session keeps the coordinators busy.
            if index == 0 {
                sandbox.resume(None).await;
            }
            self.write_counts[index].set(count + 1);
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        sandbox.verify().await;
        assert_eq!(sandbox.fetch_session().await.rollback_count, 0);
    }

    /// Waits until each session has completed a write that began after the call.
    async fn wait_for_writes(&self) {
        for count in &self.write_counts {
            let expected = count.get() + 2;
            wait_until("each session writes", async || count.get() >= expected).await;
        }
    }

    /// Restarts a node with the next or the present release. A host is drained for that.
    async fn install_release(&self, cluster: &TestCluster, id: &str, is_next: bool) {
        let client = &cluster.client;
        let mut drained_host = None;
        if id.starts_with("host") {
            let host = client.get_host(&id.parse().unwrap()).await.unwrap();
            client.drain_host(&host.id, host.generation).await.unwrap();
            drained_host =
                Some(client.wait_for_host_state(&host.id, HostState::Drained).await.unwrap());
        }
        self.wait_for_writes().await;
        assert!(!has_switched(cluster), "the rules switched before the restart of node {id}");
        cluster.set_node_setting(id, "simulate_next_release", is_next);
        assert!(cluster.terminate_node(id).await.unwrap().success());
        cluster.restart_and_wait(id).await;
        if let Some(host) = drained_host {
            client.undrain_host(&host.id, host.generation).await.unwrap();
        }
    }
}

fn has_switched(cluster: &TestCluster) -> bool {
    let is_switch =
        |line: &str| line.contains("rules are upgraded") && line.contains("version=1000");
    REPLICA_IDS.iter().any(|id| cluster.read_log(id).lines().any(is_switch))
}

#[tokio::test]
async fn canary_is_undone_and_the_fleet_is_upgraded_without_a_failed_request() {
    let cluster = TestCluster::start_with(|options| {
        // A starved machine must not make a drain abort an open write.
        options.host_settings.insert("eviction_grace_period".into(), "60s".into());
    })
    .await;
    let load = Load::default();
    let upgrade = async {
        let leader = cluster.find_leader().await;
        for is_next in [true, false] {
            for id in [leader.as_str(), "host-1"] {
                load.install_release(&cluster, id, is_next).await;
            }
        }
        for id in REPLICA_IDS.into_iter().chain(["host-2", "host-1"]) {
            load.install_release(&cluster, id, true).await;
        }
        wait_until("the rules switch", async || has_switched(&cluster)).await;
        load.wait_for_writes().await;
        load.is_stopped.set(true);
    };
    let sessions = (0..SESSION_COUNT).map(|index| load.run_session(&cluster, index));
    futures::join!(upgrade, join_all(sessions));
}
