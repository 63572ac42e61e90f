//! Random faults under load. `SEEDS=100..5000 cargo test -p sandplane-consensus sweep` runs more.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use sandplane_consensus::Tuning;
use sandplane_runtime_sim::{DiskImage, MachineConfig, NetworkConfig};

use crate::cluster::{Cluster, MILLISECOND, Member, SECOND, TestObserver, create_small_tuning};

const FAULT_COUNT: usize = 40;

async fn run_client(member: Member, is_running: Arc<AtomicBool>) {
    let runtime = member.process.runtime();
    let mut rng = runtime.create_rng();
    while is_running.load(Ordering::SeqCst) {
        // Errors are legal under faults; the methods panic on a wrong result.
        let _ = match rng.random_range(0..4) {
            0 => member.read().await,
            1 => member.confirm().await,
            _ => member.append().await,
        };
        runtime.sleep(rng.random_range(0..200) * MILLISECOND).await;
    }
}

struct Run {
    cluster: Cluster,
    rng: ChaCha8Rng,
    are_clients_running: Arc<AtomicBool>,
    /// Earlier contents of each disk, the empty one included.
    images: Vec<Vec<DiskImage>>,
    /// The replica whose disk has lost data, until it is ready again. One at a time is tolerated.
    recovering_id: Option<usize>,
}

impl Run {
    fn start(&mut self, id: usize) {
        self.cluster.kill(id);
        self.cluster.machines[id].disk().set_full(false);
        self.cluster.start(id);
        let member = self.cluster.get_member(id);
        for _ in 0..3 {
            let client = run_client(member.clone(), self.are_clients_running.clone());
            member.process.runtime().spawn_detached(client);
        }
    }

    fn repair(&mut self) {
        self.cluster.simulation.network().heal();
        for id in 0..self.images.len() {
            self.cluster.machines[id].disk().set_full(false);
            match self.cluster.find_member(id) {
                Some(member) if !has_failed(member) => member.process.resume(),
                _ => self.start(id),
            }
        }
    }

    fn inject_fault(&mut self) {
        let Self { cluster, rng, .. } = self;
        let is_ready = |id| cluster.find_member(id).is_some_and(|it| it.replica.is_ready());
        self.recovering_id = self.recovering_id.filter(|&id| !is_ready(id));
        let leader = cluster.find_leader().filter(|_| rng.random_bool(0.4));
        let size = cluster.machines.len();
        let id = leader.unwrap_or_else(|| rng.random_range(0..size));
        let machine = cluster.machines[id].clone();
        let other = &cluster.machines[(id + rng.random_range(1..size)) % size];
        let network = cluster.simulation.network();
        self.images[id].push(machine.disk().take_image());
        match rng.random_range(0..20) {
            0 => network.set_isolated(&machine, true),
            1 => network.partition(&machine, other),
            2 => network.set_blocked(&machine, other, true),
            3 => cluster.kill(id),
            4 => cluster.lose_power(id),
            5 => {
                (0..size).for_each(|id| cluster.lose_power(id));
                self.repair();
            }
            6 => self.start(id),
            7 => cluster.find_member(id).iter().for_each(|member| member.process.pause()),
            8 => machine.disk().stall_syncs(rng.random_range(0..2000) * MILLISECOND),
            9 => machine.disk().set_full(true),
            10 | 14 => {
                let proof = cluster.restart_proofs[id].clone();
                if let Some(Member { replica, process, .. }) = cluster.find_member(id).cloned() {
                    process.runtime().spawn_detached(async move {
                        let result = replica.shut_down().await;
                        *proof.lock() = result;
                        process.kill();
                    });
                }
            }
            11..14 if self.recovering_id.is_none_or(|recovering_id| recovering_id == id) => {
                cluster.kill(id);
                let ordinal = rng.random_range(0..self.images[id].len());
                machine.disk().restore_image(self.images[id][ordinal].clone());
                self.recovering_id = Some(id);
                self.start(id);
            }
            _ => self.repair(),
        }
    }
}

fn has_failed(member: &Member) -> bool {
    !member.process.is_alive()
        || futures::FutureExt::now_or_never(member.replica.wait_for_failure()).is_some()
}

/// Runs one seed, and returns its trace hash and its number of acknowledged commands.
pub(crate) fn run_seed(seed: u64) -> (u64, usize) {
    let tuning = if seed.is_multiple_of(4) { Tuning::default() } else { create_small_tuning() };
    let mut hardware = MachineConfig::default();
    hardware.disk.sync_latency *= [1, 1, 20][seed as usize % 3];
    let size = if seed % 5 == 4 { 5 } else { 3 };
    let cluster = Cluster::new(seed, size, &tuning, &hardware);
    let mut rng = cluster.simulation.create_rng("faults");
    let mut choose_probability = || [0.0, 0.01, 0.05][rng.random_range(0..3)];
    cluster.simulation.network().configure(|config| {
        config.loss_probability = choose_probability();
        config.duplicate_probability = choose_probability();
        config.late_probability = choose_probability();
        config.max_late_delay = 10 * SECOND;
    });
    let max_latency = rng.random_range(1..20) * MILLISECOND;
    cluster.simulation.network().configure(|config| config.max_latency = max_latency);
    cluster.simulation.set_max_task_delay(rng.random_range(0..3) * MILLISECOND);
    let mut run = Run {
        cluster,
        rng,
        are_clients_running: Arc::new(AtomicBool::new(true)),
        images: vec![vec![DiskImage::default()]; size],
        recovering_id: None,
    };

    run.repair();
    for _ in 0..FAULT_COUNT {
        let max_millis = [20, 500, 2000][run.rng.random_range(0..3)];
        run.cluster.simulation.run_for(run.rng.random_range(0..max_millis) * MILLISECOND);
        run.inject_fault();
    }

    run.cluster.simulation.network().configure(|config| *config = NetworkConfig::default());
    run.repair();
    // Shutdowns, disk errors and stalls that have begun take effect within this time.
    run.cluster.simulation.run_for(4 * SECOND);
    run.repair();
    run.are_clients_running.store(false, Ordering::SeqCst);
    run.cluster.simulation.run_for(10 * SECOND);
    run.cluster.check_convergence();
    let acknowledged_count = run.cluster.history.lock().acknowledged_count;
    (run.cluster.simulation.trace_hash(), acknowledged_count)
}

fn get_seeds() -> Range<u64> {
    let Ok(range) = std::env::var("SEEDS") else { return 0..40 };
    let (start, end) = range.split_once("..").expect("SEEDS has the form START..END");
    start.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn random_faults_cause_no_wrong_result_and_the_cluster_recovers() {
    let observer = TestObserver::install(None);
    let mut acknowledged_count = 0;
    for seed in get_seeds() {
        println!("seed {seed}");
        acknowledged_count += run_seed(seed).1;
    }
    println!(
        "{acknowledged_count} commands acknowledged; reached {:?}",
        observer.coverage.borrow()
    );
    assert!(acknowledged_count > 100 * get_seeds().count());
    for name in [
        "raft_duplicate_batch_ignored",
        "raft_floor_skipped",
        "raft_log_segment_removed",
        "raft_log_torn_tail",
        "raft_log_truncated",
        "raft_proposal_retried",
        "raft_snapshot_installed",
        "raft_started_below_floor",
    ] {
        assert!(observer.coverage.borrow().contains(name), "no seed reached {name}");
    }
}

#[test]
fn a_seed_repeats_its_trace() {
    let traces = [1, 2, 3].map(run_seed);
    assert_eq!([3, 2, 1].map(run_seed), [traces[2], traces[1], traces[0]]);
    assert_ne!(traces[0], traces[1]);
}
