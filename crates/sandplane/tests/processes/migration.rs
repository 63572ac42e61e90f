//! Running sandboxes that move between hosts.

use std::cell::Cell;

use sandplane_client::Device;
use sandplane_lifecycle::HostState;

use crate::support::{MIB, Sandbox, TestCluster, wait_until};

/// On a starved machine a migration can pass its deadline, and is then aborted.
const MAX_ATTEMPT_COUNT: usize = 10;

#[tokio::test]
async fn sandbox_keeps_every_write_through_a_migration_and_a_drain() {
    let cluster = TestCluster::start().await;
    let mut sandbox = Sandbox::create(&cluster.client, "s").await;
    sandbox.checkpoint().await;
    sandbox.write(Device::Disk, 4 * MIB + 5, 3 * MIB).await;
    let (first_host, former_guest) = (sandbox.get_host(), sandbox.open_bound_guest());
    let second_host = cluster.get_other_host(&first_host);

    let command = format!("session migrate s --host {second_host}");
    assert!((0..MAX_ATTEMPT_COUNT).any(|_| cluster.run_cli(&command).code == Some(0)));
    assert_eq!(sandbox.fetch_session().await.host.as_ref(), Some(&second_host));
    former_guest.get_status().await.unwrap_err();
    sandbox.verify().await;

    let is_drained = Cell::new(false);
    let drain = async {
        let get_host = async || {
            cluster
                .client
                .list_hosts()
                .await
                .unwrap()
                .into_iter()
                .find(|it| it.id == second_host)
                .unwrap()
        };
        cluster.client.drain_host(&second_host, get_host().await.generation).await.unwrap();
        wait_until("the host is drained", async || get_host().await.state == HostState::Drained)
            .await;
        is_drained.set(true);
    };
    let write = async {
        for index in (0..1000).cycle().take_while(|_| !is_drained.get()) {
            sandbox.write(Device::Memory, index * 8000, 6000).await;
        }
    };
    tokio::join!(drain, write);
    sandbox.verify().await;
    sandbox.evict().await;
    sandbox.resume(Some(&first_host)).await;
    sandbox.verify().await;
}
