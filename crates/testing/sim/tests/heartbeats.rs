//! The replicas to which a host sends heartbeats that get no reply.

#![allow(clippy::unwrap_used)]

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sandplane_runtime_sim::MessageAction;
use sandplane_sim::host_messages::{HEARTBEAT_PATH, REPORT_PATH, classify_message};
use sandplane_sim::{ClusterConfig, ClusterSimulation, RunOptions};

#[test]
fn reports_do_not_lead_heartbeats_back_to_a_silent_replica() {
    let config = ClusterConfig { host_count: 1, ..ClusterConfig::default() };
    let destinations = Arc::new(Mutex::new(Vec::<usize>::new()));
    let simulation = ClusterSimulation::new(0, config, &RunOptions::default()).unwrap();
    let report = simulation.run(async |cluster| {
        cluster.wait_until_ready(Duration::from_secs(10)).await;
        let client = cluster.create_client(cluster.client_runtime());
        let session = client.create_default_session().await.unwrap();
        let recorded = destinations.clone();
        // Heartbeats are lost, and reports reach only the replica before that of the last heartbeat.
        cluster.world().network().set_filter(move |message| {
            let number: usize =
                message.destination.name().strip_prefix("replica-")?.parse().ok()?;
            match classify_message(message).0 {
                HEARTBEAT_PATH => recorded.lock().push(number),
                REPORT_PATH if number % 3 + 1 != *recorded.lock().last()? => {}
                _ => return None,
            }
            Some(MessageAction::Drop)
        });
        while destinations.lock().len() < 20 {
            client.checkpoint_session(&session.id, session.epoch).await.unwrap();
            cluster.world().sleep(Duration::from_millis(200)).await;
        }
    });
    assert_eq!(report.violations, []);
    let destinations = destinations.lock();
    assert!(destinations.windows(2).all(|pair| pair[1] == pair[0] % 3 + 1), "{destinations:?}");
}
