//! `openraft`'s `AsyncRuntime` on a [`Runtime`].
//!
//! `AsyncRuntime` has only static methods. The simulator runs several replicas on one thread and
//! tokio moves a task between threads, so the runtime is put in a thread-local for the duration of
//! each poll. Every call into `openraft` must be wrapped in [`run_in_scope`].

mod channels;
mod watch;

use std::cell::RefCell;
use std::future::poll_fn;
use std::ops::{Add, AddAssign, Sub, SubAssign};
use std::pin::{Pin, pin};
use std::task::{Context, Poll};
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::BoxFuture;
use rand_chacha::ChaCha8Rng;
use sandplane_runtime::{CpuWork, Runtime};

pub use self::watch::Watched;

thread_local! {
    static CURRENT: RefCell<Option<Runtime>> = const { RefCell::new(None) };
}

/// Swaps the contents of a slot with the thread's runtime, and swaps them back when dropped.
struct Scope<'a>(&'a mut Option<Runtime>);

impl<'a> Scope<'a> {
    fn enter(slot: &'a mut Option<Runtime>) -> Self {
        CURRENT.with_borrow_mut(|current| std::mem::swap(current, slot));
        Self(slot)
    }
}

impl Drop for Scope<'_> {
    fn drop(&mut self) {
        CURRENT.with_borrow_mut(|current| std::mem::swap(current, self.0));
    }
}

/// Awaits `future`, with `runtime` as the runtime that `openraft` uses during each poll.
pub(crate) async fn run_in_scope<F: Future>(runtime: Runtime, future: F) -> F::Output {
    let mut slot = Some(runtime);
    let mut future = pin!(future);
    poll_fn(|context| {
        let _scope = Scope::enter(&mut slot);
        future.as_mut().poll(context)
    })
    .await
}

/// Calls `operation`, with `runtime` as the runtime that `openraft` uses.
pub(crate) fn call_in_scope<T>(runtime: &Runtime, operation: impl FnOnce() -> T) -> T {
    let mut slot = Some(runtime.clone());
    let _scope = Scope::enter(&mut slot);
    operation()
}

fn with_current<T>(operation: impl FnOnce(&Runtime) -> T) -> T {
    CURRENT.with_borrow(|current| {
        operation(current.as_ref().expect("openraft is called only within run_in_scope"))
    })
}

/// Frees a large `value` without delaying the current task.
pub(crate) fn drop_in_background(value: impl Send + 'static) {
    let runtime = with_current(Runtime::clone);
    runtime.clone().spawn_detached(async move {
        runtime.compute(CpuWork::Serialize(0), move || drop(value)).await;
    });
}

/// Added to the boot clock, because `openraft` subtracts timeouts from the current time.
const CLOCK_OFFSET: Duration = Duration::from_secs(1 << 30);

/// The time since boot plus `CLOCK_OFFSET`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Instant(Duration);

impl Add<Duration> for Instant {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration))
    }
}

impl AddAssign<Duration> for Instant {
    fn add_assign(&mut self, duration: Duration) {
        *self = *self + duration;
    }
}

impl Sub<Duration> for Instant {
    type Output = Self;

    fn sub(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(duration))
    }
}

impl SubAssign<Duration> for Instant {
    fn sub_assign(&mut self, duration: Duration) {
        *self = *self - duration;
    }
}

impl Sub for Instant {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}

impl openraft::Instant for Instant {
    fn now() -> Self {
        Self(Duration::from_nanos(with_current(Runtime::now).as_nanos()) + CLOCK_OFFSET)
    }

    fn checked_add(&self, duration: Duration) -> Option<Self> {
        self.0.checked_add(duration).map(Self)
    }

    fn checked_sub(&self, duration: Duration) -> Option<Self> {
        self.0.checked_sub(duration).map(Self)
    }
}

/// The deadline of a [`Timeout`] passed.
#[derive(Debug, thiserror::Error)]
#[error("the deadline has passed")]
pub(crate) struct DeadlinePassed;

/// A future with a deadline.
pub(crate) struct Timeout<F> {
    future: Pin<Box<F>>,
    sleep: BoxFuture<'static, ()>,
}

impl<F: Future> Future for Timeout<F> {
    type Output = Result<F::Output, DeadlinePassed>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        match self.future.as_mut().poll(context) {
            Poll::Ready(output) => Poll::Ready(Ok(output)),
            Poll::Pending => self.sleep.as_mut().poll(context).map(|()| Err(DeadlinePassed)),
        }
    }
}

/// Dispatches to the runtime of the enclosing [`run_in_scope`].
#[derive(Debug)]
pub(crate) struct Executor;

impl openraft::AsyncRuntime for Executor {
    type JoinError = oneshot::Canceled;
    type JoinHandle<T: Send + 'static> = oneshot::Receiver<T>;
    type Sleep = BoxFuture<'static, ()>;
    type Instant = Instant;
    type TimeoutError = DeadlinePassed;
    type Timeout<R, T: Future<Output = R> + Send> = Timeout<T>;
    type ThreadLocalRng = ChaCha8Rng;
    type Mpsc = channels::Channels;
    type Watch = channels::Channels;
    type Oneshot = channels::Channels;
    type Mutex<T: Send + 'static> = channels::Mutex<T>;

    fn spawn<T>(future: T) -> oneshot::Receiver<T::Output>
    where
        T: Future<Output: Send + 'static> + Send + 'static,
    {
        let (sender, receiver) = oneshot::channel();
        let runtime = with_current(Runtime::clone);
        let future = Box::pin(future);
        let task = run_in_scope(runtime.clone(), async move { drop(sender.send(future.await)) });
        runtime.spawn_detached(task);
        receiver
    }

    fn sleep(duration: Duration) -> Self::Sleep {
        with_current(|runtime| runtime.sleep(duration))
    }

    fn sleep_until(deadline: Instant) -> Self::Sleep {
        let deadline = sandplane_runtime::Instant::default() + (deadline - Instant(CLOCK_OFFSET));
        with_current(|runtime| runtime.sleep_until(deadline))
    }

    fn timeout<R, F: Future<Output = R> + Send>(duration: Duration, future: F) -> Timeout<F> {
        Timeout { future: Box::pin(future), sleep: Self::sleep(duration) }
    }

    fn timeout_at<R, F: Future<Output = R> + Send>(deadline: Instant, future: F) -> Timeout<F> {
        Timeout { future: Box::pin(future), sleep: Self::sleep_until(deadline) }
    }

    /// Tasks are never aborted, so one that ends without a result has panicked.
    fn is_panic(_: &oneshot::Canceled) -> bool {
        true
    }

    fn thread_rng() -> ChaCha8Rng {
        with_current(Runtime::create_rng)
    }

    fn new(_thread_count: usize) -> Self {
        Self
    }

    fn block_on<F: Future<Output = T>, T>(&mut self, future: F) -> T {
        futures::executor::block_on(future)
    }
}
