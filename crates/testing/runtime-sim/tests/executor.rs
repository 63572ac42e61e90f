//! Scheduling, clocks, processes and failures.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future;
use parking_lot::Mutex;
use sandplane_runtime::CpuWork;
use sandplane_runtime_sim::{CpuConfig, Failure, MachineConfig, Simulation};

const SECOND: Duration = Duration::from_secs(1);

fn run_racing_tasks(seed: u64) -> (Vec<u32>, u64) {
    let simulation = Simulation::new(seed);
    let runtime = simulation.start_process("node").runtime();
    let order = Arc::new(Mutex::new(Vec::new()));
    for index in 0..3 {
        let order = order.clone();
        runtime.spawn_detached(async move { order.lock().push(index) });
    }
    simulation.run_for(SECOND);
    (order.lock().clone(), simulation.trace_hash())
}

#[test]
fn seed_decides_the_order_of_ready_tasks() {
    assert_eq!(run_racing_tasks(1), run_racing_tasks(1));
    let orders: BTreeSet<_> = (0..100).map(|seed| run_racing_tasks(seed).0).collect();
    assert_eq!(orders.len(), 6);
}

#[test]
fn cancelled_timers_do_not_accumulate() {
    let simulation = Simulation::new(0);
    let runtime = simulation.start_process("node").runtime();
    for _ in 0..20_000 {
        simulation.block_on(runtime.timeout(100_000 * SECOND, runtime.sleep(SECOND))).unwrap();
    }
    assert_eq!(simulation.now(), 20_000 * SECOND);
    assert!(simulation.timer_count() < 5000);
}

#[test]
fn fast_clock_ends_a_sleep_early() {
    let simulation = Simulation::new(0);
    let config = MachineConfig { clock_drift_ppm: 250_000, ..MachineConfig::default() };
    let runtime = simulation.add_machine("node", config).start_process().runtime();
    let start = runtime.now();
    simulation.block_on(runtime.sleep(10 * SECOND));
    assert_eq!((simulation.now(), runtime.now() - start), (8 * SECOND, 10 * SECOND));
}

#[test]
fn cpu_work_queues_for_cores() {
    let simulation = Simulation::new(0);
    let cpu = CpuConfig { core_count: 2, compress_rate: 100.0, ..CpuConfig::default() };
    let machine = simulation.add_machine("node", MachineConfig { cpu, ..MachineConfig::default() });
    let runtime = machine.start_process().runtime();
    let jobs = (0..5).map(|_| runtime.compute(CpuWork::Compress(100), || ()));
    simulation.block_on(future::join_all(jobs));
    assert_eq!(simulation.now(), 3 * SECOND);
}

#[test]
fn paused_process_runs_after_resume_and_killed_process_drops_its_tasks() {
    let simulation = Simulation::new(0);
    let process = simulation.start_process("node");
    let (runtime, tick_count) = (process.runtime(), Arc::new(Mutex::new(0)));
    let counter = tick_count.clone();
    process.runtime().spawn_detached(async move {
        loop {
            runtime.sleep(SECOND).await;
            *counter.lock() += 1;
        }
    });
    simulation.run_for(SECOND / 2);
    process.pause();
    simulation.run_for(10 * SECOND);
    assert_eq!(*tick_count.lock(), 0);
    process.resume();
    simulation.run_for(SECOND / 2);
    assert_eq!(*tick_count.lock(), 1);
    process.kill();
    assert_eq!(Arc::strong_count(&tick_count), 1);
}

#[test]
fn dropping_the_simulation_frees_tasks_and_routers() {
    let resource = Arc::new(());
    let simulation = Simulation::new(0);
    let process = simulation.start_process("node");
    let captured = (resource.clone(), process.runtime());
    process.serve("http://node", axum::Router::new().layer(axum::Extension(captured.clone())));
    process.runtime().spawn_detached(async move {
        captured.1.sleep(9 * SECOND).await;
        drop(captured);
    });
    simulation.run_for(SECOND);
    drop(simulation);
    assert_eq!(Arc::strong_count(&resource), 1);
}

#[test]
fn panic_in_a_task_that_nobody_awaits_fails_the_run() {
    let simulation = Simulation::new(0);
    let _task = simulation.start_process("node").runtime().spawn(async { panic!("broken") });
    let result = simulation.run(simulation.sleep(SECOND), || true);
    assert!(matches!(result, Err(Failure::Panic(message)) if message.contains("broken")));
}

#[test]
fn deadlock_time_limit_and_hook_end_the_run() {
    let simulation = Simulation::new(0).with_time_limit(SECOND);
    assert_eq!(simulation.run(future::pending::<()>(), || true), Err(Failure::Deadlock));
    assert_eq!(simulation.run(future::pending::<()>(), || false), Err(Failure::Stopped));
    let endless = async {
        loop {
            simulation.sleep(SECOND).await;
        }
    };
    assert_eq!(simulation.run::<()>(endless, || true), Err(Failure::TimeLimit(SECOND)));
}

#[test]
fn loop_that_never_yields_fails_the_run() {
    let simulation = Simulation::new(0);
    let runtime = simulation.start_process("node").runtime();
    let deadline = runtime.now() + Duration::from_secs(1);
    let task = runtime.clone().spawn(async move { while runtime.now() < deadline {} });
    let result = simulation.run(task, || true);
    assert!(matches!(result, Err(Failure::Panic(message)) if message.contains("busy loop")));
}
