//! Tasks and CPU work on tokio.

use std::num::NonZero;
use std::sync::{Arc, LazyLock};

use futures::FutureExt;
use futures::future::BoxFuture;
use sandplane_runtime::{CpuWork, Instant, Scheduler};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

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
        let permits = self.compute_permits.clone();
        self.handle.spawn(async move {
            let _permit = permits.acquire().await;
            if tokio::task::spawn_blocking(job).await.is_err_and(|error| error.is_panic()) {
                // The job's caller would wait forever. The panic message is already printed.
                std::process::abort();
            }
        });
    }

    fn get_core_count(&self) -> usize {
        self.core_count
    }

    fn random_u64(&self) -> u64 {
        rand::random()
    }
}
