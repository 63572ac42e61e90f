//! Evictions on a host that has VMs with damaged snapshots.

use futures::future::{join_all, select};
use parking_lot::Mutex;
use rand::Rng;
use sandplane_protocol::api::{CreateSession, ResumeSession};
use sandplane_protocol::guest::Device;
use sandplane_runtime_sim::ObjectDamage;
use sandplane_throttle::{ByteSize, Latency};

use super::*;
use crate::swarm::{Plan, STARTUP_TIMEOUT};
use crate::{ClusterSimulation, RunOptions, RunReport};

const DEVICE_BYTES: usize = 1 << 16;
const INTACT_ID: &str = "intact";

fn create_plan() -> Plan {
    let mut cluster = ClusterConfig { host_count: 1, cache_bytes: 0, ..ClusterConfig::default() };
    (cluster.engine.working_set_bytes, cluster.engine.working_set_slack_bytes) = (4096, 0);
    Plan { cluster, dead_hosts: Vec::new(), faults: Vec::new(), ..Plan::generate(0) }
}

/// Runs `test` once the sessions `ids` are active with unsaved writes. All but [`INTACT_ID`] lack their
/// disks, whose packs have `damage`.
fn run_with_damage(
    plan: &Plan,
    ids: &[&str],
    damage: ObjectDamage,
    test: impl AsyncFnOnce(&Cluster),
) -> RunReport {
    let simulation = ClusterSimulation::new(0, plan.cluster.clone(), &RunOptions::default());
    simulation.unwrap().run(async |cluster| {
        cluster.wait_until_ready(STARTUP_TIMEOUT).await;
        let client = cluster.create_client(cluster.client_runtime());
        let prepare_session = async |name: &&str| {
            let (id, size) = (name.parse().unwrap(), Some(DEVICE_BYTES as u64));
            let request =
                CreateSession { memory_bytes: size, disk_bytes: size, ..CreateSession::new(id) };
            let session = client.create_session(&request).await.unwrap();
            let (id, guest) = (&session.id, client.open_guest(&session.id));
            let mut data = vec![0; DEVICE_BYTES];
            cluster.world().create_rng(name).fill_bytes(&mut data);
            guest.write(Device::Disk, 0, data.into()).await.unwrap();
            client.checkpoint_session(id, session.epoch).await.unwrap();
            let mut keys = cluster.store().list_keys();
            keys.retain(|key| key.ends_with(".pack") && key.contains(&format!("/{id}/")));
            // The working set, which the resume needs, is in a later pack.
            guest.write(Device::Memory, 0, vec![6; DEVICE_BYTES].into()).await.unwrap();
            client.evict_session(id, session.epoch).await.unwrap();
            cluster.world().sleep(Duration::from_secs(20)).await;
            for key in keys.iter().filter(|_| *name != INTACT_ID) {
                cluster.damage_object(key, damage);
            }
            client.resume_session(id, &ResumeSession::default()).await.unwrap();
            guest.write(Device::Memory, 0, vec![8; 4096].into()).await.unwrap();
        };
        join_all(ids.iter().map(prepare_session)).await;
        // The background loads find the damage.
        cluster.world().sleep(Duration::from_secs(5)).await;
        test(cluster).await;
    })
}

async fn start_eviction(cluster: &Cluster, id: &str) {
    let (client, id) = (cluster.create_client(cluster.client_runtime()), id.parse().unwrap());
    client.evict_session(&id, client.get_session(&id).await.unwrap().epoch).await.unwrap();
}

/// Evicts `stuck_id` while every PUT fails, and returns how long after the settling bound it is reported,
/// and the host's limit. With `repeats_reads`, the host reads a damaged pack in every second.
fn measure_report_delay(stuck_id: &str, repeats_reads: bool) -> (f64, f64) {
    let (plan, times) = (create_plan(), Mutex::new(None));
    let test = async |cluster: &Cluster| {
        cluster.store().set_puts_failing(Some(0));
        start_eviction(cluster, stuck_id).await;
        let (start_time, mut allowances) = (cluster.world().now(), DamageAllowances::default());
        allowances.observe_vms(cluster);
        let deadline = start_time + plan.compute_settling_bound();
        *times.lock() = Some((deadline, allowances.compute_limit(cluster, 1)));
        let repeat_reads = async {
            let store = cluster.store().connect(cluster.get_machine(Node::Host(1)));
            let mut keys = cluster.store().list_keys();
            keys.retain(|key| cluster.store().get_damage(key).is_some());
            loop {
                if repeats_reads {
                    assert!(store.start_get(&keys[0], None).await.is_err());
                }
                cluster.world().sleep(Duration::from_secs(1)).await;
            }
        };
        let check = |ignored_sessions: &_| cluster.check_settled_except(ignored_sessions);
        let wait = plan.require_within_bound(cluster, || start_time, check);
        select(Box::pin(wait), Box::pin(repeat_reads)).await;
    };
    let report = run_with_damage(&plan, &["damaged", INTACT_ID], ObjectDamage::Missing, test);
    let (violation, (deadline, limit)) = (&report.violations[0], times.lock().unwrap());
    assert_eq!(violation.rule, "not_settled", "{violation}");
    (violation.seconds - deadline.as_secs_f64(), limit.as_secs_f64())
}

#[test]
fn stuck_session_beside_a_damaged_one_gets_no_allowance() {
    let (delay, _) = measure_report_delay(INTACT_ID, true);
    assert!((0.0..1.0).contains(&delay), "{delay}");
}

#[test]
fn stuck_session_with_damage_gets_only_the_time_of_its_reads() {
    let (delay, _) = measure_report_delay("damaged", false);
    assert!((1.0..10.0).contains(&delay), "{delay}");
}

#[test]
fn stuck_session_on_a_host_with_a_damage_allowance_fails_when_the_allowance_ends() {
    let (delay, limit) = measure_report_delay("damaged", true);
    assert!((limit..limit + 1.0).contains(&delay), "{delay} for a limit of {limit}");
    assert_eq!(limit, 144.0);
}

/// The settings are the slowest that `swarm` draws: one range for each page, read one at a time.
#[test]
fn slowest_drain_of_damaged_vms_needs_its_allowance_and_delays_no_other_session() {
    let mut plan = create_plan();
    let config = &mut plan.cluster;
    (config.page_bytes, config.checkpoints.precopy_rounds) = (4096, 3);
    (config.checkpoints.precopy_min_bytes, config.store.list_page_size) = (0, 2);
    let engine = &mut config.engine;
    (engine.frame_bytes, engine.pack_bytes) = (4096, 4096);
    (engine.max_requests, engine.operation_concurrency, engine.prefetch_concurrency) = (2, 1, 1);
    let (p50, p99) = (Duration::from_millis(70), Duration::from_millis(210));
    config.store.profile.get_latency = Latency::LogNormal { p50, p99 };
    config.store.profile.download_bandwidth = Some(ByteSize(64_000));
    plan.drains_all_hosts = true;
    for damage in
        [ObjectDamage::Missing, ObjectDamage::Truncated(9), ObjectDamage::InvertedByte(3000)]
    {
        let ids = ["a", "b", "c", "d", "e", INTACT_ID];
        let report = run_with_damage(&plan, &ids, damage, async |cluster| {
            let start_time = cluster.world().now();
            plan.finish_drains(cluster, start_time).await;
            let drain_time = cluster.world().now() - start_time;
            assert!(drain_time > plan.compute_settling_bound(), "{damage:?}: {drain_time:?}");
        });
        assert!(report.violations.is_empty(), "{damage:?}: {}", report.violations[0]);
    }
}
