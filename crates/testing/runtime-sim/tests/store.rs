//! Bandwidth and faults of the object store.

use std::time::Duration;

use bytes::Bytes;
use futures::future;
use sandplane_runtime::StoreError;
use sandplane_runtime_sim::{
    MachineConfig, ObjectDamage, SimStore, Simulation, StoreConfig, TransferCost,
};
use sandplane_throttle::{ByteSize, Latency, StoreProfile};

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn uploads_share_the_tighter_of_store_and_machine_bandwidth() {
    for (network_bandwidth, expected_seconds) in [(1_000_000, 5), (500, 9)] {
        let simulation = Simulation::new(0);
        let profile = StoreProfile { upload_bandwidth: Some(ByteSize(1000)), ..Default::default() };
        let config = StoreConfig { profile, ..StoreConfig::default() };
        let store = SimStore::new(&simulation, config).unwrap();
        store.set_cost_model(|it| TransferCost {
            delay: SECOND,
            ..TransferCost::from_bytes(10 * it.range.len() as u64)
        });
        let machine = MachineConfig { network_bandwidth, ..MachineConfig::default() };
        let client = store.connect(&simulation.add_machine("host", machine));
        let puts = ["a", "b", "c", "d"].map(|key| client.put(key, vec![0; 100].into()));
        simulation.block_on(future::try_join_all(puts)).unwrap();
        assert_eq!(simulation.now().as_secs(), expected_seconds);
        assert_eq!(store.model().upload_link().get_total_bytes(), 4000);
    }
}

#[test]
fn failed_put_and_delete_can_be_applied_later() {
    let simulation = Simulation::new(0);
    let store = SimStore::new(&simulation, StoreConfig::default()).unwrap();
    let machine = simulation.add_machine("host", MachineConfig::default());
    let client = store.connect(&machine);
    store.insert_object("old", "data".into());
    store.configure_faults(|it| (it.late_probability, it.max_late_delay) = (1.0, 60 * SECOND));
    store.set_blocked(&machine, true);
    let keys = ["old".to_owned()];
    let results =
        simulation.block_on(future::join(client.put("new", "data".into()), client.delete(&keys)));
    assert!(matches!(results, (Err(StoreError::Failed(_)), Err(StoreError::Failed(_)))));
    assert_eq!(store.list_keys(), ["old"]);
    simulation.run_for(60 * SECOND);
    assert_eq!(store.list_keys(), ["new"]);
}

#[test]
fn reads_are_damaged_transiently_and_listings_are_paged() {
    let simulation = Simulation::new(0);
    let config = StoreConfig { list_page_size: 2, ..StoreConfig::default() };
    let store = SimStore::new(&simulation, config).unwrap();
    let client = store.connect(&simulation.add_machine("host", MachineConfig::default()));
    for key in ["a/1", "a/2", "a/3", "b/1"] {
        store.insert_object(key, Bytes::from("data"));
    }
    simulation.block_on(async {
        store.configure_faults(|faults| faults.corrupt_probability = 1.0);
        assert_ne!(client.get("a/1", None).await.unwrap(), "data");
        store.configure_faults(|faults| faults.corrupt_probability = 0.0);
        assert_eq!(client.get("a/1", Some(1..9)).await.unwrap(), "ata");
        assert_eq!(client.get("a/1", Some(4..9)).await, Err(StoreError::InvalidRange));

        let first = client.list("a/", None).await.unwrap();
        let second = client.list("a/", first.next_token).await.unwrap();
        assert_eq!((first.objects.len(), second.objects.len(), second.next_token), (2, 1, None));
    });
}

#[test]
fn damage_lasts_until_a_repair_or_a_put_and_is_hidden_from_inspection() {
    let simulation = Simulation::new(0);
    let store = SimStore::new(&simulation, StoreConfig::default()).unwrap();
    let client = store.connect(&simulation.add_machine("host", MachineConfig::default()));
    for (key, damage) in [
        ("a", ObjectDamage::Missing),
        ("b", ObjectDamage::Truncated(6)),
        ("c", ObjectDamage::InvertedByte(1)),
    ] {
        store.insert_object(key, "data".into());
        store.damage_object(key, damage);
        assert_eq!(store.get_object(key).unwrap(), "data");
    }
    simulation.block_on(async {
        assert_eq!(client.get("a", None).await, Err(StoreError::NotFound));
        assert_eq!(client.get("b", None).await.unwrap(), "da");
        assert_eq!(client.get("c", None).await.unwrap()[..], [b'd', !b'a', b't', b'a']);
        let objects = client.list("", None).await.unwrap().objects;
        assert!(objects.iter().map(|it| (it.key.as_str(), it.length)).eq([("b", 2), ("c", 4)]));

        store.repair_object("a");
        client.put("b", "data".into()).await.unwrap();
        for key in ["a", "b"] {
            assert_eq!(client.get(key, None).await.unwrap(), "data");
        }
    });
}

#[test]
fn persistent_corruption_affects_the_ranged_reads_of_one_machine() {
    let simulation = Simulation::new(0);
    let store = SimStore::new(&simulation, StoreConfig::default()).unwrap();
    let machines = ["faulty", "other"].map(|name| simulation.add_machine(name, Default::default()));
    store.insert_object("a", "data".into());
    store.set_reads_corrupt(&machines[0], true);
    let [faulty, other] = machines.map(|machine| store.connect(&machine));
    simulation.block_on(async {
        assert_eq!(faulty.get("a", Some(2..4)).await.unwrap()[..], [!b't', b'a']);
        assert_eq!(faulty.get("a", None).await.unwrap(), "data");
        assert_eq!(other.get("a", Some(2..4)).await.unwrap(), "ta");
    });
}

#[test]
fn request_waits_for_a_handshake_unless_a_connection_is_idle_or_spare() {
    // The requests: the first, the next, after a cancelled one, and after `idle_timeout`.
    for (spare_connections, expected_seconds) in [(0, [1, 0, 1, 1]), (1, [0, 0, 1, 0])] {
        let simulation = Simulation::new(0);
        let profile = StoreProfile {
            connect_latency: Latency::Constant(SECOND),
            idle_timeout: Some(5 * SECOND),
            ..StoreProfile::default()
        };
        let config = StoreConfig { profile, spare_connections, ..StoreConfig::default() };
        let store = SimStore::new(&simulation, config).unwrap();
        store.insert_object("key", "data".into());
        let client = store.connect(&simulation.add_machine("host", MachineConfig::default()));
        let measure_get = || {
            let started_at = simulation.now();
            simulation.block_on(client.get("key", None)).unwrap();
            (simulation.now() - started_at).as_secs()
        };
        let (first, next) = (measure_get(), measure_get());
        drop(simulation.block_on(client.start_get("key", None)).unwrap());
        let after_cancellation = measure_get();
        simulation.run_for(5 * SECOND);
        assert_eq!([first, next, after_cancellation, measure_get()], expected_seconds);
    }
}
