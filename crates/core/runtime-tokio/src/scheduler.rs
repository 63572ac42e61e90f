//! Tasks and CPU work on tokio.

use std::num::NonZero;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, LazyLock};

use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use sandplane_runtime::{CpuWork, Instant, Scheduler};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::clock::{Sleep, TIMERS, read_boot_clock};
use crate::hardware_clock::HARDWARE_CLOCK;

pub(crate) struct TokioScheduler {
    handle: Handle,
    /// One permit per core. Disk calls share tokio's blocking pool but need no permit.
    compute_permits: Arc<Semaphore>,
    core_count: usize,
}

impl TokioScheduler {
    pub(crate) fn new() -> Self {
        // Takes the timer's descriptor and thread now, before load can exhaust either.
        LazyLock::force(&TIMERS);
        let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        let compute_permits = Arc::new(Semaphore::new(core_count));
        Self { handle: Handle::current(), compute_permits, core_count }
    }
}

impl Scheduler for TokioScheduler {
    fn now(&self) -> Instant {
        read_boot_clock()
    }

    fn wall_time(&self) -> jiff::Timestamp {
        jiff::Timestamp::now()
    }

    fn read_hardware_clock(&self) -> Option<BoxFuture<'static, Option<u64>>> {
        Some(HARDWARE_CLOCK.as_ref()?.read_seconds().boxed())
    }

    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        // A loop over expired deadlines must still yield to the other tasks.
        tokio::task::coop::cooperative(Sleep::new(deadline)).boxed()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.handle.spawn(task);
    }

    fn spawn_compute(&self, _: CpuWork, job: Box<dyn FnOnce() + Send>) {
        let handle = self.handle.clone();
        let start_job = move |permit: OwnedSemaphorePermit| {
            handle.spawn_blocking(move || {
                let _permit = permit;
                if catch_unwind(AssertUnwindSafe(job)).is_err() {
                    // The job's caller would wait forever. The panic message is already printed.
                    std::process::abort();
                }
            });
        };
        let permits = self.compute_permits.clone();
        match permits.clone().try_acquire_owned() {
            Ok(permit) => start_job(permit),
            Err(_) => drop(self.handle.spawn(permits.acquire_owned().map_ok(start_job))),
        }
    }

    fn get_core_count(&self) -> usize {
        self.core_count
    }

    fn random_u64(&self) -> u64 {
        rand::random()
    }
}
