//! Tasks and CPU work on tokio.

use std::num::NonZero;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, LazyLock};

use futures::FutureExt;
use futures::future::BoxFuture;
use sandplane_runtime::{CpuWork, Instant, Scheduler};
use tokio::runtime::Handle;

use crate::clock::{Sleep, TIMERS, read_boot_clock};
use crate::hardware_clock::HARDWARE_CLOCK;

/// One thread for each core. The allocator keeps freed memory for each thread, so jobs must not rotate through
/// the pool of the disk calls, to which one burst adds hundreds. Of the runtime only the blocking pool is used.
struct ComputePool(Option<tokio::runtime::Runtime>);

impl Drop for ComputePool {
    /// Dropping the runtime would wait for its threads, which an asynchronous task must not do.
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}

pub(crate) struct TokioScheduler {
    handle: Handle,
    compute_pool: Arc<ComputePool>,
    core_count: usize,
}

impl TokioScheduler {
    pub(crate) fn new() -> Self {
        // Takes the timer's descriptor and thread now, before load can exhaust either.
        LazyLock::force(&TIMERS);
        let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        let runtime = tokio::runtime::Builder::new_current_thread()
            .max_blocking_threads(core_count)
            .thread_name("compute")
            .build()
            .expect("a runtime without an I/O driver makes no system call that can fail");
        let compute_pool = Arc::new(ComputePool(Some(runtime)));
        Self { handle: Handle::current(), compute_pool, core_count }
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
        let (handle, pool) = (self.handle.clone(), self.compute_pool.clone());
        let runtime = self.compute_pool.0.as_ref().expect("only the drop takes the runtime");
        runtime.spawn_blocking(move || {
            // The job keeps its pool alive, and spawns any task on the caller's runtime.
            let (_pool, _context) = (pool, handle.enter());
            if catch_unwind(AssertUnwindSafe(job)).is_err() {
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
