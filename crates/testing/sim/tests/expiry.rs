//! Sessions that expire, on a cluster with a wrong clock.

use std::time::Duration;

use jiff::SignedDuration;
use sandplane_lifecycle::{SessionState, VmSize};
use sandplane_protocol::api::{CreateSession, Expiry};
use sandplane_sim::{ClusterConfig, ClusterSimulation, Node, RunOptions};

const IDLE_TIMEOUT: Duration = Duration::from_secs(20);
const RETENTION: Duration = Duration::from_secs(60);
const SIZE: VmSize = VmSize { memory_bytes: 4096, disk_bytes: 4096 };

#[test]
fn sessions_expire_on_time_whichever_replica_has_a_wrong_clock() {
    for seed in 0..3 {
        let mut config = ClusterConfig {
            host_count: 2,
            sweep_interval: Duration::from_secs(5),
            ..ClusterConfig::default()
        };
        config.timeouts.idle_timeout = IDLE_TIMEOUT;
        let simulation = ClusterSimulation::new(seed, config, &RunOptions::default()).unwrap();
        let report = simulation.run(async |cluster| {
            cluster.wait_until_ready(RETENTION).await;
            let runtime = cluster.client_runtime();
            let client = cluster.create_client(runtime.clone());
            let retention_seconds = Some(RETENTION.as_secs());
            let mut ids = Vec::new();
            for expiry in [
                Expiry { delete_on_timeout: true, retention_seconds: None },
                Expiry { delete_on_timeout: false, retention_seconds },
                Expiry::default(),
            ] {
                let request = CreateSession {
                    memory_bytes: Some(SIZE.memory_bytes),
                    disk_bytes: Some(SIZE.disk_bytes),
                    ..CreateSession::new(client.generate_session_id())
                };
                client
                    .set_expiry(&client.create_session(&request).await.unwrap(), expiry)
                    .await
                    .unwrap();
                ids.push(request.id);
            }
            let check_states = async |expected: [SessionState; 3]| {
                for (id, expected) in ids.iter().zip(expected) {
                    assert_eq!(
                        client.get_session(id).await.unwrap().state,
                        expected,
                        "seed {seed}"
                    );
                }
            };
            check_states([SessionState::Active; 3]).await;
            runtime.sleep(IDLE_TIMEOUT + RETENTION / 4).await;
            for number in 1..=3 {
                let machine = cluster.get_machine(Node::Replica(number));
                machine.step_wall_clock(SignedDuration::from_hours(24));
                runtime.sleep(RETENTION / 6).await;
                machine.step_wall_clock(SignedDuration::from_hours(-24));
                check_states([SessionState::Dead, SessionState::Idle, SessionState::Idle]).await;
            }
            runtime.sleep(RETENTION / 2).await;
            check_states([SessionState::Dead, SessionState::Dead, SessionState::Idle]).await;
            cluster.wait_until_collected(cluster.world().now() + RETENTION).await;
        });
        assert!(report.violations.is_empty(), "seed {seed}: {:?}", report.violations);
    }
}
