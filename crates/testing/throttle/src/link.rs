//! Bandwidth shared equally by concurrent transfers.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::task::{Poll, Waker};

use futures::FutureExt;
use parking_lot::Mutex;
use sandplane_runtime::{Instant, Runtime};

use crate::sharing::{LinkLimits, Position, Sharing, UNITS_PER_BYTE};

/// Cheaply cloned handle to a shared link. Starting or finishing a transfer costs O(log n).
///
/// One timer task on the link's runtime wakes all transfers, so that runtime must outlive them.
#[derive(Clone)]
pub struct Link(Arc<Shared>);

struct Shared {
    runtime: Runtime,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    sharing: Sharing,
    /// Tasks by awaited position and transfer id.
    waiters: BTreeMap<(Position, u64), Waker>,
    next_id: u64,
    timer: Timer,
}

#[derive(Default)]
enum Timer {
    #[default]
    Stopped,
    /// The task will run and read the state again.
    Scheduled,
    Sleeping {
        deadline: Instant,
        waker: Waker,
    },
}

impl State {
    /// Returns when the timer task must run next; `None` if no waiter can make progress.
    fn compute_deadline(&self) -> Option<Instant> {
        let (&(target, _), _) = self.waiters.first_key_value()?;
        self.sharing.predict_next_event(target)
    }
}

impl Link {
    /// Creates an idle link.
    pub fn new(runtime: Runtime, limits: LinkLimits) -> Self {
        let mut state = State::default();
        state.sharing.limits = limits;
        Self(Arc::new(Shared { runtime, state: Mutex::new(state) }))
    }

    /// Changes the limits, also for transfers in progress.
    pub fn set_limits(&self, limits: LinkLimits) {
        self.update_state(|state| state.sharing.limits = limits);
    }

    /// Returns the number of transfers that share the bandwidth now.
    pub fn count_transfers(&self) -> usize {
        self.update_state(|state| state.sharing.count_transfers())
    }

    /// Returns the bytes that had passed at the link's last event, unfinished transfers included.
    /// It has no effect on any transfer's timing.
    pub fn get_total_bytes(&self) -> u64 {
        let service = self.0.state.lock().sharing.total_service;
        u64::try_from(service / UNITS_PER_BYTE).unwrap_or(u64::MAX)
    }

    /// Like [`Self::get_total_bytes`], but up to the current time. This is an event of the link.
    pub fn measure_total_bytes(&self) -> u64 {
        self.update_state(|_| {});
        self.get_total_bytes()
    }

    /// Completes once `length` bytes have passed. Dropping the future frees its share.
    pub async fn transfer(&self, length: u64) {
        self.transfer_in_parallel(length, NonZeroU32::MIN).await;
    }

    /// Like [`Self::transfer`], but takes the share of `connection_count` transfers.
    pub async fn transfer_in_parallel(&self, length: u64, connection_count: NonZeroU32) {
        let length = length.div_ceil(connection_count.get().into());
        self.start_connections(length, connection_count).wait_for_bytes(length).await;
    }

    /// Starts a transfer that takes its share until `length` bytes have passed or it is dropped.
    ///
    /// It progresses whether or not a task waits for it, so a late wake-up loses no bandwidth.
    pub fn start_transfer(&self, length: u64) -> Transfer {
        self.start_connections(length, NonZeroU32::MIN)
    }

    /// `length` bytes pass on each connection.
    fn start_connections(&self, length: u64, connection_count: NonZeroU32) -> Transfer {
        let (start, id) = self.update_state(|state| {
            let (start, id) = (state.sharing.position(), state.next_id);
            state.next_id += 1;
            state.sharing.add_transfer(add_bytes(start, length), id, connection_count.get());
            (start, id)
        });
        Transfer { link: self.clone(), id, start, length, awaited: None }
    }

    /// Applies `change` at the current time, and moves the timer forward if necessary.
    fn update_state<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.0.state.lock();
        state.sharing.advance_to(self.0.runtime.now());
        let output = change(&mut state);
        let Some(deadline) = state.compute_deadline() else { return output };
        if matches!(state.timer, Timer::Sleeping { deadline: armed, .. } if armed <= deadline) {
            return output;
        }
        let timer = std::mem::replace(&mut state.timer, Timer::Scheduled);
        drop(state);
        match timer {
            Timer::Stopped => self.0.runtime.spawn_detached(self.clone().run_timer()),
            Timer::Scheduled => {}
            Timer::Sleeping { waker, .. } => waker.wake(),
        }
        output
    }

    /// Wakes each waiter when its position is reached. Ends when no waiter can make progress.
    async fn run_timer(self) {
        let mut sleep = None;
        poll_fn(|context| {
            loop {
                let (due_wakers, deadline) = self.take_due_wakers(context.waker());
                due_wakers.into_iter().for_each(Waker::wake);
                let Some(deadline) = deadline else { return Poll::Ready(()) };
                std::task::ready!(
                    sleep.insert(self.0.runtime.sleep_until(deadline)).poll_unpin(context)
                );
            }
        })
        .await;
    }

    /// Removes the waiters whose position is reached, and records the timer's next deadline.
    fn take_due_wakers(&self, timer_waker: &Waker) -> (Vec<Waker>, Option<Instant>) {
        let mut state = self.0.state.lock();
        state.sharing.advance_to(self.0.runtime.now());
        let position = state.sharing.position();
        let due_wakers = state.waiters.extract_if(..=(position, u64::MAX), |_, _| true);
        let due_wakers = due_wakers.map(|(_, waker)| waker).collect();
        let deadline = state.compute_deadline();
        state.timer = deadline.map_or(Timer::Stopped, |deadline| Timer::Sleeping {
            deadline,
            waker: timer_waker.clone(),
        });
        (due_wakers, deadline)
    }
}

/// A transfer in progress on a [`Link`].
pub struct Transfer {
    link: Link,
    id: u64,
    start: Position,
    length: u64,
    /// The position under which this transfer was last entered in `State::waiters`.
    awaited: Option<Position>,
}

impl Transfer {
    /// Returns how many bytes have passed.
    pub fn get_transferred_bytes(&self) -> u64 {
        let service = self.link.update_state(|state| state.sharing.position()) - self.start;
        u64::try_from(service / UNITS_PER_BYTE).unwrap_or(u64::MAX).min(self.length)
    }

    /// Completes once the first `byte_count` bytes, or all of the transfer, have passed.
    pub async fn wait_for_bytes(&mut self, byte_count: u64) {
        let target = add_bytes(self.start, byte_count.min(self.length));
        poll_fn(|context| {
            self.link.update_state(|state| {
                if let Some(awaited) = self.awaited.take() {
                    state.waiters.remove(&(awaited, self.id));
                }
                if state.sharing.position() >= target {
                    return Poll::Ready(());
                }
                state.waiters.insert((target, self.id), context.waker().clone());
                self.awaited = Some(target);
                Poll::Pending
            })
        })
        .await;
    }
}

impl Drop for Transfer {
    fn drop(&mut self) {
        self.link.update_state(|state| {
            state.sharing.remove_transfer(add_bytes(self.start, self.length), self.id);
            self.awaited.and_then(|awaited| state.waiters.remove(&(awaited, self.id)))
        });
    }
}

fn add_bytes(position: Position, byte_count: u64) -> Position {
    position + Position::from(byte_count) * UNITS_PER_BYTE
}
