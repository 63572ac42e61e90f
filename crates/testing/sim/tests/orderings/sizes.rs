//! One caller's largest valid requests make no message too large.

use std::time::Duration;

use sandplane_lifecycle::{Destination, DestinationList, NetworkPolicy, SessionId};
use sandplane_protocol::api::{CreateSession, ForkSession, ListSessions, Session};
use sandplane_sim::{ClusterConfig, ClusterSimulation, Node, RunOptions};

/// Their policies have more than 32 MiB.
const FORK_COUNT: usize = 280;

#[test]
fn largest_policies_fit_into_a_registration_and_into_the_pages_of_a_list() {
    let mut config = ClusterConfig { host_count: 1, ..ClusterConfig::default() };
    config.capacity.max_vms = 300;
    let report =
        ClusterSimulation::new(0, config, &RunOptions::default()).unwrap().run(async |cluster| {
            cluster.wait_until_ready(Duration::from_secs(60)).await;
            let (client, label) = (cluster.create_client(cluster.client_runtime()), "x".repeat(61));
            let names = (0..DestinationList::MAX_LENGTH)
                .map(|index| format!("{index}.{label}.{label}.{label}.{label}"));
            let destinations =
                Vec::from_iter(names.map(|name| name.parse::<Destination>().unwrap()));
            let list = DestinationList::try_from(destinations).unwrap();
            let network =
                NetworkPolicy { allow_out: list.clone(), deny_out: list, ..NetworkPolicy::CLOSED };
            let (id, size) = ("parent".parse::<SessionId>().unwrap(), Some(4096));
            let request = CreateSession {
                memory_bytes: size,
                disk_bytes: size,
                network: Some(network.clone()),
                ..CreateSession::new(id.clone())
            };
            client.create_session(&request).await.unwrap();
            let ids = (0..FORK_COUNT).map(|index| format!("f{index}").parse().unwrap()).collect();
            // A label that looks like a policy.
            let metadata =
                [("network".to_owned(), serde_json::json!(NetworkPolicy::default()).to_string())]
                    .into();
            let request = ForkSession { ids, metadata: Some(metadata), ..ForkSession::default() };
            let forks = client.fork_session(&id, &request).await.unwrap().sessions;
            let is_intact = |fork: &&Session| {
                fork.network == network && request.metadata.as_ref() == Some(&fork.metadata)
            };
            assert_eq!(forks.iter().filter(is_intact).count(), FORK_COUNT);

            cluster.kill_node(Node::Host(1));
            cluster.start_node(Node::Host(1));
            cluster.world().sleep(Duration::from_secs(10)).await;
            client.open_guest(&id).get_status().await.unwrap();

            let query = ListSessions { limit: Some(1000), ..ListSessions::default() };
            assert!(client.list_sessions(&query).await.unwrap().sessions.len() < 100);
            assert_eq!(client.list_all_sessions(&query).await.unwrap().len(), FORK_COUNT + 1);
        });
    assert_eq!(report.violations, []);
}
