//! A zone that stalls, dies and returns with its old disks.

use sandplane_client::{Client, Device};
use sandplane_lifecycle::{HostState, RollbackPolicy};
use sandplane_protocol::api::CreateSession;
use sandplane_protocol::guest::ROLLBACK_COUNT_HEADER;
use sandplane_runtime_tokio::create_runtime;

use crate::support::{Sandbox, TestCluster, wait_until};

#[tokio::test]
async fn sessions_of_a_lost_zone_continue_after_one_confirmation() {
    // The last writes must be unsaved when the zone dies.
    let cluster = TestCluster::start_without_checkpoints(|options| {
        (options.host_count, options.zone_count) = (4, 2);
    })
    .await;
    // A slow checkpoint is hedged to the other replicas, and each hedge can save a later write.
    let mut config = cluster.create_client_config();
    config.coordinator_urls.truncate(1);
    let client = &Client::new(create_runtime(), config).unwrap();
    let mut sandboxes = Vec::new();
    for index in 0..8 {
        let request = CreateSession {
            rollback_policy: Some(RollbackPolicy::Automatic),
            ..Sandbox::create_request(&format!("s{index}"))
        };
        let mut sandbox = Sandbox::create_empty(client, &request).await;
        if index % 2 == 0 {
            sandbox.write(Device::Disk, 0, 5000).await;
            sandbox.checkpoint().await;
        }
        let saved = sandbox.clone();
        sandbox.write(Device::Disk, 0, 100).await;
        sandboxes.push((sandbox, saved));
    }
    let zone = client.get_host(&sandboxes[0].0.get_host()).await.unwrap().zone.unwrap();
    let mut hosts = client.list_hosts().await.unwrap();
    hosts.retain(|host| host.zone.as_ref() == Some(&zone));
    let confirm = format!("fleet confirm-lost --zone {zone}");
    client.confirm_zone_lost(&zone).await.unwrap_err();

    hosts.iter().for_each(|host| cluster.pause_node(host.id.as_str()).unwrap());
    for host in &hosts {
        let is_suspect =
            async || client.get_host(&host.id).await.unwrap().state == HostState::Suspect;
        wait_until("the host is suspect", is_suspect).await;
        cluster.kill_node(host.id.as_str()).await.unwrap();
        cluster.kill_vms(host.id.as_str()).await.unwrap();
    }
    assert!(sandboxes[0].0.fetch_session().await.is_host_silent);
    cluster.run_cli(&confirm).expect_text();

    let is_lost = |sandbox: &Sandbox| hosts.iter().any(|host| host.id == sandbox.get_host());
    let mut expected = Vec::from_iter(
        sandboxes.into_iter().map(
            |(latest, saved)| {
                if is_lost(&latest) { (saved, "1") } else { (latest, "0") }
            },
        ),
    );
    for has_returned in [false, true] {
        for host in hosts.iter().filter(|_| has_returned) {
            cluster.restart_and_wait(host.id.as_str()).await;
            let is_empty = async || client.get_host(&host.id).await.unwrap().vm_count == 0;
            wait_until("the replaced VMs are gone", is_empty).await;
        }
        for (sandbox, rollback_count) in &mut expected {
            sandbox.resume(None).await;
            sandbox.verify().await;
            let request = http::Request::get("/status").body(Default::default()).unwrap();
            let response = sandbox.open_bound_guest().send_request(request).await.unwrap();
            assert_eq!(response.headers()[ROLLBACK_COUNT_HEADER], *rollback_count);
        }
    }
}
