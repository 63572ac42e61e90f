//! Nodes whose endpoint is that of another store.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::future::join;
use sandplane_lifecycle::{HostHealth, SessionState};
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::CreateSession;
use sandplane_runtime_sim::StoreEvent;
use sandplane_sim::{ClusterSimulation, Fault, FaultKind, Node, RunOptions, inject_faults};

use crate::script::{FIRST_HOST, LONG_DELAY, create_config, run_script, run_script_with_bug};

const REPLICAS: [Node; 3] = [Node::Replica(1), Node::Replica(2), Node::Replica(3)];

#[test]
fn eviction_waits_while_its_host_and_a_replica_have_had_the_wrong_store_since_before_any_save() {
    run_script(&create_config(), &[], async |script| {
        let nodes = [REPLICAS[2], FIRST_HOST];
        nodes.iter().for_each(|&node| script.cluster.set_wrong_store(node, true));
        script.sleep(Duration::from_secs(8)).await;
        script.start_eviction().await;
        script.sleep(LONG_DELAY).await;
        assert_eq!(script.get_session().await.state, SessionState::Evicting);
        nodes.iter().for_each(|&node| script.cluster.set_wrong_store(node, false));
        script.check_saved_contents().await;
    });
}

#[test]
fn deleted_id_is_not_reused_while_a_store_that_held_only_tombstones_is_empty() {
    let mut config = create_config();
    config.deleted_retention = Duration::from_secs(1);
    run_script(&config, &[], async |script| {
        let (cluster, client) = (&script.cluster, &script.client);
        let request = CreateSession::new("deleted".parse().unwrap());
        client.create_session(&request).await.unwrap();
        client.delete_session(&request.id, None).await.unwrap();
        let is_removed = || cluster.read_committed_state(|it| it.get_record(&request.id).is_none());
        script.wait_until("the removal of the record", is_removed).await;
        REPLICAS.iter().for_each(|&node| cluster.set_wrong_store(node, true));
        let error = client.create_session(&request).await.unwrap_err();
        assert!(error.to_string().contains("marker"), "{error}");
        REPLICAS.iter().for_each(|&node| cluster.set_wrong_store(node, false));
        let error = client.create_session(&request).await.unwrap_err();
        assert_eq!(error.code(), Some(ErrorCode::SessionDead), "{error}");
    });
}

#[test]
fn new_cluster_is_bound_to_the_store_of_most_replicas() {
    for (seed, node) in (0..12).zip(REPLICAS.into_iter().cycle()) {
        let simulation = ClusterSimulation::new(seed, create_config(), &RunOptions::default());
        let report = simulation.unwrap().run(async |cluster| {
            cluster.set_wrong_store(node, true);
            cluster.world().sleep(LONG_DELAY).await;
            assert_eq!(cluster.create_client_engine().await.has_cluster_marker().await, Ok(true));
            let keys = cluster.get_wrong_store().list_keys();
            assert!(!keys.iter().any(|key| key.ends_with("marker")), "{keys:?}");
        });
        assert!(report.violations.is_empty(), "seed {seed}: {:?}", report.violations);
    }
}

#[test]
fn wrong_store_fault_starts_before_the_binding_only_for_a_minority_of_replicas() {
    for replica_count in 1..=REPLICAS.len() {
        let simulation = ClusterSimulation::new(0, create_config(), &RunOptions::default());
        let report = simulation.unwrap().run(async |cluster| {
            let kind = FaultKind::WrongStore(REPLICAS[..replica_count].to_vec());
            let faults =
                [Fault { start: Duration::ZERO, trigger: None, duration: LONG_DELAY, kind }];
            let writers = Arc::new(Mutex::new(BTreeSet::new()));
            let (recorded_writers, observed_cluster) = (Arc::clone(&writers), cluster.clone());
            cluster.get_wrong_store().set_listener(move |machine, key, event| {
                if matches!(event, StoreEvent::PutStarted) {
                    assert!(key.contains("/replicas/"), "{key} is not a challenge");
                    if observed_cluster.read_committed_state(|state| state.store_id()).is_none() {
                        recorded_writers.lock().unwrap().insert(machine.name().to_owned());
                    }
                }
            });
            join(inject_faults(cluster, &faults, LONG_DELAY), async {
                cluster.world().sleep(LONG_DELAY / 2).await;
                let engine = cluster.create_client_engine().await;
                assert_eq!(engine.has_cluster_marker().await, Ok(true));
                assert!(REPLICAS[..replica_count].iter().all(|&it| cluster.has_wrong_store(it)));
                // Before the binding, a replica writes a challenge to the store that it has.
                let writer_count = writers.lock().unwrap().len();
                assert_eq!(writer_count, usize::from(replica_count == 1));
                // Only a replica that has reached the cluster's store has an address.
                let has_address =
                    cluster.read_committed_state(|it| it.get_store_address(1).is_some());
                assert!(replica_count > 1 || !has_address, "the fault of one replica was delayed");
            })
            .await;
        });
        assert_eq!(report.violations, [], "{replica_count} replicas");
    }
}

#[test]
fn cluster_that_first_started_with_another_store_does_not_adopt_a_later_one() {
    let simulation = ClusterSimulation::new(0, create_config(), &RunOptions::default());
    let report = simulation.unwrap().run(async |cluster| {
        REPLICAS.iter().for_each(|&node| cluster.set_wrong_store(node, true));
        let store_id = cluster.wait_for_store_id().await;
        REPLICAS.iter().for_each(|&node| cluster.set_wrong_store(node, false));
        cluster.world().sleep(LONG_DELAY).await;
        assert_eq!(cluster.wait_for_store_id().await, store_id);
        assert_eq!(cluster.create_client_engine().await.has_cluster_marker().await, Ok(false));
    });
    assert_eq!(report.violations, []);
}

#[test]
fn host_with_the_wrong_store_is_unhealthy_before_it_has_any_work() {
    run_script(&create_config(), &[], async |script| {
        let (cluster, id) = (&script.cluster, script.cluster.get_host_id(2));
        let get_health = || cluster.read_committed_state(|it| it.get_host(&id).unwrap().health());
        for (is_wrong, expected) in
            [(true, HostHealth::StoreUnreachable), (false, HostHealth::Healthy)]
        {
            cluster.set_wrong_store(Node::Host(2), is_wrong);
            script.wait_until("the host's health changes", || get_health() == expected).await;
        }
    });
}

#[test]
fn eviction_waits_while_the_store_at_the_recorded_address_is_empty() {
    evict_into_emptied_store(None);
}

#[test]
fn marker_in_an_emptied_store_ends_the_eviction() {
    let run = || evict_into_emptied_store(Some("r15_replica_marks_its_store"));
    let message = std::panic::catch_unwind(run).unwrap_err().downcast::<String>().unwrap();
    assert!(message.contains("the snapshot is only in the emptied store"), "{message}");
}

/// No address changes if the store's volume is unmounted, so no node is challenged, and only the marker
/// tells the two volumes apart.
fn evict_into_emptied_store(planted_bug: Option<&'static str>) {
    run_script_with_bug(&create_config(), planted_bug, &[], async |script| {
        let store = script.cluster.store();
        let take_objects = || {
            Vec::from_iter(store.list_keys().into_iter().map(|key| {
                let data = store.get_object(&key).unwrap();
                store.remove_object(&key);
                (key, data)
            }))
        };
        let volume = take_objects();
        script.start_eviction().await;
        script.sleep(LONG_DELAY).await;
        let state = script.get_session().await.state;
        take_objects();
        for (key, data) in volume {
            store.insert_object(&key, data);
        }
        assert_eq!(state, SessionState::Evicting, "the snapshot is only in the emptied store");
        script.check_saved_contents().await;
    });
}
