//! The load against three coordinators on the simulated runtime.

#![allow(clippy::unwrap_used, reason = "a failure of the fixture fails the test")]

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use sandplane_client::{Client, ClientConfig};
use sandplane_consensus::ReplicaConfig;
use sandplane_coordinator::{ApiTokens, Coordinator, CoordinatorConfig};
use sandplane_lifecycle::{Capacity, PriorityClass, SessionState};
use sandplane_load::*;
use sandplane_protocol::Token;
use sandplane_protocol::node::Register;
use sandplane_protocol::rpc::RpcClient;
use sandplane_runtime::Runtime;
use sandplane_runtime_sim::{Process, SimStore, Simulation, StoreConfig};

const SECOND: Duration = Duration::from_secs(1);
const WAVE: Phase = create_wave(None);

const fn create_wave(idle_preparation_time: Option<Duration>) -> Phase {
    Phase::Wave {
        resume_rate: 50,
        eviction_count: 60,
        eviction_spread: SECOND,
        idle_preparation_time,
    }
}

struct Fixture {
    simulation: Simulation,
    replicas: Vec<(Process, Coordinator)>,
    runtime: Runtime,
    config: PhaseConfig,
}

fn create_token(role: &str) -> Token {
    format!("{role}-0123456789abcdef").parse().unwrap()
}

impl Fixture {
    /// Starts 3 coordinators and 20 hosts, and creates 100 active and 200 idle sessions.
    fn new(seed: u64) -> Self {
        let simulation = Simulation::new(seed);
        let store = SimStore::new(&simulation.world(), StoreConfig::default()).unwrap();
        let urls: Vec<_> = (1..=3).map(|id| format!("http://c{id}")).collect();
        let start_replica = async |id: u64| {
            let process = simulation.start_process(&format!("c{id}"));
            let peers = (1..).zip(urls.clone()).collect();
            let config = CoordinatorConfig {
                recovery: Default::default(),
                replica: ReplicaConfig::new(id, peers, create_token("node")),
                api_tokens: ApiTokens::new(create_token("api")),
                timeouts: Default::default(),
                segments_per_base: sandplane_coordinator::DEFAULT_SEGMENTS_PER_BASE,
                sweep_interval: sandplane_coordinator::DEFAULT_SWEEP_INTERVAL,
                deleted_retention: sandplane_coordinator::DEFAULT_DELETED_RETENTION,
                awaits_activations: false,
                abandoned_timeline: None,
                store_address: "store".to_owned(),
                max_requests: sandplane_coordinator::DEFAULT_MAX_REQUESTS,
                pressure_idle_time: sandplane_coordinator::DEFAULT_PRESSURE_IDLE_TIME,
                supported_rules: sandplane_lifecycle::RulesVersion::LATEST,
            };
            let (runtime, machine) = (process.runtime(), process.machine());
            let (disk, store) = (Arc::new(machine.disk()), store.connect(machine));
            let start = runtime.spawn(Coordinator::start(config, runtime.clone(), disk, store));
            let coordinator = start.await.unwrap();
            process.serve(&format!("http://c{id}"), coordinator.router());
            (process, coordinator)
        };
        let replicas = simulation.block_on(join_all((1..=3).map(start_replica)));
        let client = ClientConfig::new(urls, create_token("api"));
        let process = simulation.start_process("load");
        let runtime = process.runtime();
        let fleet_config = FleetConfig {
            client: client.clone(),
            node_token: create_token("node"),
            url: "http://load".into(),
            host_numbers: 0..20,
            max_vms: 32,
        };
        let connect = SyntheticFleet::connect(runtime.clone(), fleet_config);
        let fleet = simulation.block_on(connect).unwrap();
        process.serve("http://load", fleet.router());
        runtime.spawn_detached(async move { panic!("{}", fleet.run_hosts().await) });
        simulation.run_for(2 * SECOND);
        let config = PhaseConfig {
            client,
            cell_urls: Vec::new(),
            tenant_count: 3,
            shard: 0,
            active_count: 100,
            idle_count: 200,
            client_count: 8.try_into().unwrap(),
            duration: SECOND / 10,
        };
        let fixture = Self { simulation, replicas, runtime, config };
        let report = fixture.run_phase(&Phase::Populate { template: None }).unwrap();
        assert_eq!(report.operations["create"].success_count, 300);
        fixture
    }

    fn run_phase(&self, phase: &Phase) -> Result<PhaseReport, LoadError> {
        let report = self.simulation.block_on(run_phase(&self.runtime, self.config.clone(), phase));
        self.simulation.run_for(SECOND);
        report
    }

    fn assert_population(&self) {
        let client = Client::new(self.runtime.clone(), self.config.client.clone()).unwrap();
        let sessions = self.simulation.block_on(client.list_all_sessions(&Default::default()));
        let states: Vec<_> = sessions.unwrap().iter().map(|session| session.state).collect();
        let count_sessions = |state| states.iter().filter(|&&it| it == state).count();
        assert_eq!([SessionState::Active, SessionState::Idle].map(count_sessions), [100, 200]);
    }
}

#[test]
fn every_phase_succeeds_and_leaves_the_population() {
    let fixture = Fixture::new(1);
    for phase in [Phase::Commit, Phase::Cycle, Phase::Contend, WAVE, create_wave(Some(SECOND))] {
        let report = fixture.run_phase(&phase).unwrap();
        assert!(report.commands_per_second > 0.0, "{report}");
        for summary in report.operations.values() {
            assert!(summary.success_count > 0 && summary.failure_count == 0, "{report}");
        }
        fixture.assert_population();
    }
}

#[test]
fn churn_deletes_each_session_that_it_creates() {
    let fixture = Fixture::new(1);
    let phase = Phase::Churn { batch_length: 5, priority: PriorityClass::Batch };
    let report = fixture.run_phase(&phase).unwrap();
    let [creates, deletes] = ["create", "delete"].map(|name| &report.operations[name]);
    assert!(creates.success_count >= 40 && creates.failure_count == 0, "{report}");
    assert_eq!((deletes.success_count, deletes.failure_count), (creates.success_count, 0));
    fixture.assert_population();
}

#[test]
fn overload_accounts_for_every_offered_resume() {
    let mut fixture = Fixture::new(1);
    (fixture.config.duration, fixture.config.client_count) = (SECOND / 50, 4.try_into().unwrap());
    let report = fixture.run_phase(&Phase::Overload { resume_rate: 10_000 }).unwrap();
    let get_count = |name| report.operations[name].success_count;
    assert!(get_count("resume") >= 4 && get_count("not_sent") > 0, "{report}");
    assert_eq!(get_count("resume") + get_count("refused") + get_count("not_sent"), 200, "{report}");
    assert_eq!((get_count("evict"), get_count("lease_check")), (get_count("resume"), 1));
    fixture.assert_population();
}

#[test]
fn failed_leader_stalls_a_wave_for_at_most_a_second() {
    for seed in 0..12 {
        let mut fixture = Fixture::new(seed);
        fixture.config.duration = 3 * SECOND;
        let leader_index = fixture.replicas.iter().position(|(_, it)| it.is_leader()).unwrap();
        let leader = fixture.replicas[leader_index].0.clone();
        let delay = fixture.runtime.sleep(SECOND * 3 / 2);
        fixture.runtime.spawn_detached(async move {
            delay.await;
            // A paused process resets no connection, like a machine without power.
            if seed % 2 == 0 { leader.kill() } else { leader.pause() }
        });
        let report = fixture.run_phase(&WAVE).unwrap();
        for summary in report.operations.values() {
            assert_eq!(summary.failure_count, 0, "seed {seed}: {report}");
            assert!(summary.max_ms <= 1000.0, "seed {seed}: {report}");
        }
        let has_new_leader = fixture
            .replicas
            .iter()
            .enumerate()
            .any(|(index, (_, replica))| index != leader_index && replica.is_leader());
        assert!(has_new_leader, "seed {seed} had no election");
        // Only a paused leader is replaced after an election timeout.
        let min_stall_ms = if seed % 2 == 0 { 0.0 } else { 350.0 };
        assert!(report.operations["resume"].max_ms >= min_stall_ms, "seed {seed} had no stall");
        fixture.assert_population();
    }
}

#[test]
fn small_population_and_cluster_with_a_real_host_are_refused() {
    let mut fixture = Fixture::new(1);
    fixture.config.active_count = 59;
    let error = fixture.run_phase(&WAVE).unwrap_err();
    assert_eq!(error.to_string(), "the phase needs 60 active sessions, but the population has 59");

    let registration = Register {
        host: "real".parse().unwrap(),
        previous_incarnation: Default::default(),
        start_nonce: 1,
        url: "http://real".into(),
        capacity: Capacity { max_vms: 1, memory_bytes: 1 << 30, disk_bytes: 1 << 30 },
        platform: None,
        coordinator_count: 1,
        log_position: None,
        listed_vms: Vec::new(),
        is_disk_full: false,
        supported_rules: sandplane_lifecycle::RulesVersion::LATEST.to_number(),
        zone: None,
    };
    let token = create_token("node").derive_host_token(&registration.host);
    let rpc = RpcClient::new(fixture.runtime.clone(), token);
    fixture.simulation.block_on(rpc.call("http://c1", &registration, SECOND)).unwrap();
    assert!(matches!(fixture.run_phase(&Phase::Commit), Err(LoadError::RealHost(_))));
}
