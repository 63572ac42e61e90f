//! `CLOCK_BOOTTIME`, and timers on it.
//!
//! Tokio's timers stop while the machine is suspended and round up to 1 ms. Here one `timerfd`
//! holds the earliest deadline of the process, and one thread waits for it.

use std::collections::BTreeMap;
use std::os::fd::OwnedFd;
use std::pin::Pin;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;
use rustix::io::retry_on_intr;
use rustix::time::{
    ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, clock_gettime,
    timerfd_create, timerfd_settime,
};
use sandplane_runtime::Instant;

const NANOS_PER_SECOND: u64 = 1_000_000_000;

pub(crate) static TIMERS: LazyLock<Timers> = LazyLock::new(|| {
    let timer_fd = timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::CLOEXEC)
        .expect("cannot create a CLOCK_BOOTTIME timerfd");
    std::thread::Builder::new()
        .name("timers".to_owned())
        .spawn(|| TIMERS.run())
        .expect("cannot start the timer thread");
    Timers { timer_fd, next_id: AtomicU64::new(0), queue: Mutex::default() }
});

/// Reads `CLOCK_BOOTTIME`, which all processes of a machine share.
pub fn read_boot_clock() -> Instant {
    let time = clock_gettime(ClockId::Boottime);
    Instant::from_nanos(time.tv_sec as u64 * NANOS_PER_SECOND + time.tv_nsec as u64)
}

pub(crate) struct Timers {
    timer_fd: OwnedFd,
    next_id: AtomicU64,
    queue: Mutex<Queue>,
}

#[derive(Default)]
struct Queue {
    wakers: BTreeMap<(Instant, u64), Waker>,
    /// The deadline of `timer_fd`. No entry of `wakers` is earlier.
    armed_deadline: Option<Instant>,
}

impl Timers {
    fn run(&self) {
        loop {
            retry_on_intr(|| rustix::io::read(&self.timer_fd, &mut [0; 8]))
                .expect("cannot read the timerfd");
            let mut queue = self.queue.lock();
            let due_range = ..=(read_boot_clock(), u64::MAX);
            let due_entries: Vec<_> = queue.wakers.extract_if(due_range, |_, _| true).collect();
            queue.armed_deadline = None;
            self.arm_earliest(&mut queue);
            drop(queue);
            due_entries.into_iter().for_each(|(_, waker)| waker.wake());
        }
    }

    fn arm_earliest(&self, queue: &mut Queue) {
        let Some((&(deadline, _), _)) = queue.wakers.first_key_value() else { return };
        if queue.armed_deadline.is_some_and(|armed| armed <= deadline) {
            return;
        }
        let it_value = Timespec {
            tv_sec: (deadline.as_nanos() / NANOS_PER_SECOND) as _,
            tv_nsec: (deadline.as_nanos() % NANOS_PER_SECOND) as _,
        };
        let setting = Itimerspec { it_value, it_interval: Timespec::default() };
        timerfd_settime(&self.timer_fd, TimerfdTimerFlags::ABSTIME, &setting)
            .expect("cannot set the timerfd");
        queue.armed_deadline = Some(deadline);
    }
}

/// Completes at a deadline on the boot clock.
pub(crate) struct Sleep {
    deadline: Instant,
    /// The id and the waker of its entry in the queue. Set by the first poll that has to wait.
    entry: Option<(u64, Waker)>,
}

impl Sleep {
    pub(crate) fn new(deadline: Instant) -> Self {
        Self { deadline, entry: None }
    }
}

impl Future for Sleep {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        if read_boot_clock() >= self.deadline {
            return Poll::Ready(());
        }
        let id = match &self.entry {
            // An entry is removed only after its deadline.
            Some((_, waker)) if waker.will_wake(context.waker()) => return Poll::Pending,
            Some((id, _)) => *id,
            None => TIMERS.next_id.fetch_add(1, Ordering::Relaxed),
        };
        self.entry = Some((id, context.waker().clone()));
        let mut queue = TIMERS.queue.lock();
        let replaced_waker = queue.wakers.insert((self.deadline, id), context.waker().clone());
        TIMERS.arm_earliest(&mut queue);
        // Dropping a waker can drop a task and its timers, so the lock is released first.
        drop(queue);
        drop(replaced_waker);
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        // The waker is dropped after the closure has released the lock.
        let id = self.entry.as_ref().map(|(id, _)| *id);
        drop(id.and_then(|id| TIMERS.queue.lock().wakers.remove(&(self.deadline, id))));
    }
}
