//! `HedgedCall` and `HedgePolicy` in simulated time.

use std::time::Duration;

use sandplane_runtime::{HedgeConfig, HedgePolicy, HedgedCall, Runtime};
use sandplane_runtime_sim::Simulation;

/// The latency of a lost reply, in milliseconds.
const LOST: u64 = 1 << 40;

struct Fixture {
    simulation: Simulation,
    runtime: Runtime,
    policy: HedgePolicy,
}

impl Fixture {
    fn new() -> Self {
        let simulation = Simulation::new(0);
        let runtime = simulation.start_process("client").runtime();
        Self { simulation, runtime, policy: HedgePolicy::new(HedgeConfig::default()) }
    }

    /// Makes a call to 3 targets. `get_latency` maps the start of an attempt to its latency.
    /// Returns the starts and the duration of the call. All are in milliseconds from its start.
    fn run_call(&self, get_latency: impl Fn(u64) -> u64) -> (Vec<u64>, u64) {
        let (runtime, mut starts) = (&self.runtime, Vec::new());
        let started_at = runtime.now();
        let get_age = || (runtime.now() - started_at).as_millis() as u64;
        let mut call = HedgedCall::<(), ()>::new(runtime, &self.policy, 3);
        let (_, result) = self.simulation.block_on(call.wait_for_result(|_| {
            starts.push(get_age());
            let reply = runtime.sleep(Duration::from_millis(get_latency(get_age())));
            async {
                reply.await;
                Ok(())
            }
        }));
        assert_eq!(result, Ok(()));
        (starts, get_age())
    }

    fn repeat_call(&self, call_count: usize, latency: u64) -> usize {
        (0..call_count).map(|_| self.run_call(|_| latency).0.len()).sum()
    }

    fn measure_hedge_delay(&self) -> u64 {
        self.run_call(|start| if start == 0 { LOST } else { 1 }).0[1]
    }
}

#[test]
fn delay_follows_the_latency_within_its_bounds_and_ignores_an_outlier() {
    for (latency, expected_delay) in [(5, 100), (80, 160), (300, 400)] {
        let fixture = Fixture::new();
        assert_eq!(fixture.repeat_call(20, latency), 20);
        fixture.repeat_call(1, 2500);
        assert_eq!(fixture.measure_hedge_delay(), expected_delay);
    }
}

#[test]
fn call_ends_within_the_repeat_delay_after_a_loss_of_all_replies() {
    for loss_end in [500, 2000, 20_000] {
        let (_, duration) =
            Fixture::new().run_call(|start| if start < loss_end { LOST } else { 5 });
        assert!(duration <= loss_end + 1005, "{duration} ms");
    }
}

#[test]
fn oldest_attempt_is_never_replaced() {
    assert_eq!(Fixture::new().run_call(|_| 10_000).1, 10_000);
}

#[test]
fn slow_targets_get_no_more_hedges_than_the_budget() {
    let fixture = Fixture::new();
    assert!((1190..=1232).contains(&fixture.repeat_call(1000, 900)));
    let (starts, _) = fixture.run_call(|_| 600_000);
    assert!(starts.len() < 20, "{starts:?}");
}

#[test]
fn overload_postpones_hedges_and_the_retries_on_every_target() {
    let fixture = Fixture::new();
    let (runtime, second) = (&fixture.runtime, Duration::from_secs(1));
    let retry_delays = Vec::from_iter((0..10).map(|_| {
        let mut call = HedgedCall::<(), ()>::new(runtime, &fixture.policy, 3);
        let started_at = runtime.now();
        let (target, _) = fixture.simulation.block_on(call.wait_for_result(|_| async { Err(()) }));
        call.record_overload(target, second);
        fixture.simulation.block_on(call.wait_for_result(|_| async { Ok(()) })).1.unwrap();
        runtime.now() - started_at
    }));
    let (with_budget, without_budget) = retry_delays.split_at(3);
    assert_eq!(with_budget, [Duration::ZERO; 3]);
    assert!(without_budget.iter().all(|delay| (second..second * 3 / 2).contains(delay)));
    assert_ne!(without_budget[0], without_budget[1]);
    assert_eq!(fixture.measure_hedge_delay(), 1000);
}
