//! Clock, tasks, randomness and CPU work.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::{self, BoxFuture, Either, FutureExt, RemoteHandle};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::{Instant, Request, Response, Transport, TransportError};

/// CPU-bound work, described so that the simulator can charge time for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CpuWork {
    /// Hashing and compressing this many uncompressed bytes.
    Compress(u64),
    /// Verifying and decompressing this many uncompressed bytes.
    Decompress(u64),
    /// Serializing or deserializing about this many bytes.
    Serialize(u64),
    /// Work of a load generator or checker, which is not part of the system and takes no
    /// simulated time.
    Unmetered,
}

/// The clock, executor and random source of one process.
pub trait Scheduler: Send + Sync {
    /// Reads `CLOCK_BOOTTIME`, which never steps and continues while the machine is suspended.
    fn now(&self) -> Instant;
    /// Reads the wall clock, which can step. No timeout depends on it.
    fn wall_time(&self) -> jiff::Timestamp;
    /// Starts a read of the seconds of a clock that the machine's hypervisor keeps, and that can step.
    /// Returns `None` without such a clock, and yields `None` if the read fails.
    fn read_hardware_clock(&self) -> Option<BoxFuture<'static, Option<u64>>> {
        None
    }
    /// Completes once `now()` is at or after `deadline`.
    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()>;
    /// Runs `task` until it completes or the process ends.
    fn spawn(&self, task: BoxFuture<'static, ()>);
    /// Runs `job` without blocking other tasks.
    fn spawn_compute(&self, work: CpuWork, job: Box<dyn FnOnce() + Send>);
    /// Returns the number of jobs that `spawn_compute` runs at a time, which is at least 1.
    fn get_core_count(&self) -> usize {
        1
    }
    /// Returns random bits.
    fn random_u64(&self) -> u64;
}

/// A spawned task. Awaiting it gives its result, and dropping it cancels it.
pub type Task<T> = RemoteHandle<T>;

/// A timeout expired.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("timed out after {0:?}")]
pub struct Elapsed(pub Duration);

/// Cheaply cloned handle to the scheduler and network of one process.
#[derive(Clone)]
pub struct Runtime {
    scheduler: Arc<dyn Scheduler>,
    transport: Arc<dyn Transport>,
}

impl Runtime {
    /// Combines a scheduler and a transport.
    pub fn new(scheduler: Arc<dyn Scheduler>, transport: Arc<dyn Transport>) -> Self {
        Self { scheduler, transport }
    }

    /// See [`Scheduler::now`].
    pub fn now(&self) -> Instant {
        self.scheduler.now()
    }

    /// See [`Scheduler::wall_time`].
    pub fn wall_time(&self) -> jiff::Timestamp {
        self.scheduler.wall_time()
    }

    /// See [`Scheduler::read_hardware_clock`].
    pub fn read_hardware_clock(&self) -> Option<BoxFuture<'static, Option<u64>>> {
        self.scheduler.read_hardware_clock()
    }

    /// See [`Scheduler::sleep_until`].
    pub fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        self.scheduler.sleep_until(deadline)
    }

    /// Completes after `duration`.
    pub fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.sleep_until(self.now() + duration)
    }

    /// Awaits `future`, and drops it if it has not completed within `duration`.
    pub async fn timeout<F: Future>(
        &self,
        duration: Duration,
        future: F,
    ) -> Result<F::Output, Elapsed> {
        match future::select(pin!(future), self.sleep(duration)).await {
            Either::Left((output, _)) => Ok(output),
            Either::Right(_) => Err(Elapsed(duration)),
        }
    }

    /// Spawns a task that is cancelled when the returned handle is dropped.
    pub fn spawn<F>(&self, future: F) -> Task<F::Output>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let (remote, handle) = future.remote_handle();
        self.scheduler.spawn(remote.boxed());
        handle
    }

    /// Spawns a task that runs until it completes or the process ends.
    pub fn spawn_detached(&self, future: impl Future<Output = ()> + Send + 'static) {
        self.scheduler.spawn(future.boxed());
    }

    /// Runs the CPU-bound `job` off the I/O threads and returns its result.
    pub async fn compute<T: Send + 'static>(
        &self,
        work: CpuWork,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (sender, receiver) = oneshot::channel();
        self.scheduler.spawn_compute(work, Box::new(move || drop(sender.send(job()))));
        match receiver.await {
            Ok(output) => output,
            // The scheduler drops a job only while the process ends.
            Err(oneshot::Canceled) => future::pending().await,
        }
    }

    /// See [`Scheduler::get_core_count`].
    pub fn get_core_count(&self) -> usize {
        self.scheduler.get_core_count()
    }

    /// See [`Scheduler::random_u64`].
    pub fn random_u64(&self) -> u64 {
        self.scheduler.random_u64()
    }

    /// Creates an independent random stream. Not for secrets.
    pub fn create_rng(&self) -> ChaCha8Rng {
        ChaCha8Rng::seed_from_u64(self.random_u64())
    }

    /// See [`Transport::send`].
    pub async fn send(&self, request: Request) -> Result<Response, TransportError> {
        self.transport.send(request).await
    }
}
