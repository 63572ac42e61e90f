//! `Link` in simulated time.

use std::time::Duration;

use futures::future::join_all;
use futures::join;
use rand::RngExt;
use sandplane_runtime::Runtime;
use sandplane_runtime_sim::Simulation;
use sandplane_throttle::{Link, LinkLimits};

fn create_limits(bandwidth: u64) -> LinkLimits {
    LinkLimits { bandwidth: Some(bandwidth), transfer_bandwidth: None }
}

fn run_test(seed: u64, limits: LinkLimits, test: impl AsyncFnOnce(Runtime, Link)) {
    let simulation = Simulation::new(seed);
    let runtime = simulation.world().start_process("link").runtime();
    simulation.block_on(test(runtime.clone(), Link::new(runtime, limits)));
}

/// Returns how many seconds `future` takes.
async fn measure_seconds(runtime: &Runtime, future: impl Future) -> f64 {
    let start = runtime.now();
    future.await;
    (runtime.now() - start).as_secs_f64()
}

#[track_caller]
fn assert_seconds(actual: f64, expected: f64) {
    assert!((actual - expected).abs() < 0.002, "took {actual} s, expected {expected} s");
}

/// Returns the end time of each (start time, length), by updating every transfer at every event.
fn compute_end_times(
    transfers: &[(f64, f64)],
    bandwidth: f64,
    transfer_bandwidth: f64,
) -> Vec<f64> {
    let mut remaining: Vec<f64> = transfers.iter().map(|&(_, length)| length).collect();
    let (mut end_times, mut now) = (vec![0.0; transfers.len()], 0.0);
    while remaining.iter().any(|&length| length > 1e-6) {
        let is_active =
            |&index: &usize| transfers[index].0 <= now + 1e-9 && remaining[index] > 1e-6;
        let active: Vec<usize> = (0..transfers.len()).filter(is_active).collect();
        let rate = transfer_bandwidth.min(bandwidth / active.len() as f64);
        let starts = transfers.iter().map(|&(start, _)| start - now).filter(|&delay| delay > 1e-9);
        let ends = active.iter().map(|&index| remaining[index] / rate);
        let step = starts.chain(ends).fold(f64::INFINITY, f64::min);
        now += step;
        for index in active {
            remaining[index] -= rate * step;
            end_times[index] = now;
        }
    }
    end_times
}

#[test]
fn end_times_match_a_direct_calculation() {
    for seed in 0..50 {
        let limits = LinkLimits { bandwidth: Some(1000), transfer_bandwidth: Some(300) };
        run_test(seed, limits, async |runtime, link| {
            let mut rng = runtime.create_rng();
            let transfers: Vec<(f64, f64)> = (0..20)
                .map(|_| (rng.random_range(0.0..20.0), rng.random_range(1..2000).into()))
                .collect();
            let end_times = transfers.iter().map(|&(start, length)| {
                let (sleep, link) = (runtime.sleep(Duration::from_secs_f64(start)), &link);
                measure_seconds(&runtime, async move {
                    sleep.await;
                    link.transfer(length as u64).await;
                })
            });
            let expected = compute_end_times(&transfers, 1000.0, 300.0);
            for (actual, expected) in join_all(end_times).await.into_iter().zip(expected) {
                assert_seconds(actual, expected);
            }
        });
    }
}

#[test]
fn cancelled_transfer_frees_its_share() {
    run_test(0, create_limits(100), async |runtime, link| {
        let cancelled = runtime.timeout(Duration::from_secs(2), link.transfer(u64::MAX));
        let (seconds, _) = join!(measure_seconds(&runtime, link.transfer(300)), cancelled);
        assert_seconds(seconds, 4.0);
        assert_eq!(link.count_transfers(), 0);
    });
}

#[test]
fn transfer_follows_changes_of_the_limits() {
    run_test(0, create_limits(100), async |runtime, link| {
        let change_limits = async {
            for limits in [create_limits(0), create_limits(1000), LinkLimits::default()] {
                runtime.sleep(Duration::from_secs(1)).await;
                link.set_limits(limits);
            }
        };
        let measure = |length| measure_seconds(&runtime, link.transfer(length));
        let (short_seconds, long_seconds, ()) =
            join!(measure(300), measure(1 << 40), change_limits);
        assert_seconds(short_seconds, 2.5);
        assert_seconds(long_seconds, 3.0);
    });
}

#[test]
fn transfer_progresses_without_a_waiter() {
    run_test(0, create_limits(100), async |runtime, link| {
        let (mut transfer, _other) = (link.start_transfer(1000), link.start_transfer(50));
        runtime.sleep(Duration::from_millis(2005)).await;
        assert_eq!(transfer.get_transferred_bytes(), 150);
        assert_seconds(measure_seconds(&runtime, transfer.wait_for_bytes(250)).await, 0.995);
    });
}

#[test]
fn many_transfers_use_the_whole_bandwidth() {
    run_test(0, create_limits(1_000_000_000), async |runtime, link| {
        let lengths = 1_000_000..1_050_000;
        let tasks = lengths.clone().map(|length| {
            let link = link.clone();
            runtime.spawn(async move { link.transfer(length).await })
        });
        let seconds = measure_seconds(&runtime, join_all(tasks)).await;
        assert_seconds(seconds, lengths.sum::<u64>() as f64 / 1e9);
    });
}

#[test]
fn parallel_transfer_takes_the_share_and_the_limit_of_each_connection() {
    let limits = LinkLimits { bandwidth: Some(4000), transfer_bandwidth: Some(1200) };
    run_test(0, limits, async |runtime, link| {
        let parallel = link.transfer_in_parallel(6600, 3.try_into().unwrap());
        let (parallel_seconds, single_seconds) = join!(
            measure_seconds(&runtime, parallel),
            measure_seconds(&runtime, link.transfer(1000))
        );
        assert_seconds(single_seconds, 1.0);
        assert_seconds(parallel_seconds, 2.0);
        assert_eq!(link.measure_total_bytes(), 7600);
    });
}
