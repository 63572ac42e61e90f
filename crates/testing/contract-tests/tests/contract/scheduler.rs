//! The contract of `Scheduler`.

use std::collections::BTreeSet;
use std::future::pending;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::join_all;
use sandplane_runtime::{CpuWork, Elapsed, Instant};

use crate::environment::Environment;

declare_contract_tests!(
    sleep_never_ends_early,
    distant_timer_does_not_delay_an_earlier_one,
    dropping_a_task_cancels_it,
    detached_task_runs_to_completion,
    compute_returns_each_result,
    random_values_differ,
);

async fn sleep_never_ends_early(Environment { runtime, .. }: Environment) {
    runtime.sleep_until(Instant::from_nanos(0)).await;
    let sleeps = (0..200).rev().map(async |index| {
        let deadline = runtime.now() + Duration::from_micros(index * 137);
        runtime.sleep_until(deadline).await;
        assert!(runtime.now() >= deadline);
    });
    join_all(sleeps).await;
}

async fn distant_timer_does_not_delay_an_earlier_one(Environment { runtime, .. }: Environment) {
    let timeout = Duration::from_millis(5);
    assert_eq!(runtime.timeout(timeout, runtime.sleep(Duration::MAX)).await, Err(Elapsed(timeout)));
    assert_eq!(runtime.timeout(Duration::MAX, runtime.sleep(timeout)).await, Ok(()));
}

async fn dropping_a_task_cancels_it(Environment { runtime, .. }: Environment) {
    let (sender, receiver) = oneshot::channel::<()>();
    let task = runtime.spawn(async move {
        let _sender = sender;
        pending::<()>().await;
    });
    runtime.sleep(Duration::from_millis(1)).await;
    drop(task);
    assert_eq!(receiver.await, Err(oneshot::Canceled));
}

async fn detached_task_runs_to_completion(Environment { runtime, .. }: Environment) {
    let (sender, receiver) = oneshot::channel();
    let sleep = runtime.sleep(Duration::from_millis(1));
    runtime.spawn_detached(async move {
        sleep.await;
        sender.send(7).unwrap();
    });
    assert_eq!(receiver.await, Ok(7));
}

async fn compute_returns_each_result(Environment { runtime, .. }: Environment) {
    let jobs = (0..200).map(|index| runtime.compute(CpuWork::Compress(4096), move || index));
    assert_eq!(join_all(jobs).await, Vec::from_iter(0..200));
}

async fn random_values_differ(Environment { runtime, .. }: Environment) {
    assert_eq!((0..100).map(|_| runtime.random_u64()).collect::<BTreeSet<_>>().len(), 100);
}
