//! The attempts of one idempotent request.

use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{self, BoxFuture, Either};
use rand::RngExt;

use crate::{Backoff, HedgePolicy, Instant, Runtime};

const INITIAL_BACKOFF: Duration = Duration::from_millis(20);

/// Sends one idempotent request to equivalent targets, in rotation from target 0.
///
/// - A failed attempt is replaced at once on a target that has no open attempt, and its own target
///   backs off.
/// - An attempt without a reply is hedged after the policy's delay, and stays open: a sender cannot
///   tell a lost reply from a slow one.
///
/// The caller decides which result is final, and gives each attempt its timeout. Dropping the call
/// cancels its open attempts.
pub struct HedgedCall<'a, T, E> {
    runtime: Runtime,
    policy: HedgePolicy,
    started_at: Instant,
    hedge_delay: Duration,
    targets: Vec<Target>,
    next_target: usize,
    /// Oldest first.
    open_attempts: Vec<Attempt<'a, Result<T, E>>>,
    /// An attempt has failed since the last one started.
    is_retry_due: bool,
    /// The budget refused the next hedge.
    is_over_budget: bool,
    has_failed: bool,
    has_cancelled: bool,
}

#[derive(Clone)]
struct Target {
    available_at: Instant,
    backoff: Backoff,
}

struct Attempt<'a, T> {
    target: usize,
    started_at: Instant,
    result: BoxFuture<'a, T>,
}

impl<'a, T, E> HedgedCall<'a, T, E> {
    /// Creates a call to at least one target. It has no attempt yet.
    pub fn new(runtime: &Runtime, policy: &HedgePolicy, target_count: usize) -> Self {
        let started_at = runtime.now();
        let backoff = Backoff::new(INITIAL_BACKOFF, policy.config.max_backoff);
        Self {
            runtime: runtime.clone(),
            policy: policy.clone(),
            started_at,
            hedge_delay: policy.start_call(),
            targets: vec![Target { available_at: started_at, backoff }; target_count],
            next_target: 0,
            open_attempts: Vec::new(),
            is_retry_due: false,
            is_over_budget: false,
            has_failed: false,
            has_cancelled: false,
        }
    }

    /// Calls `start_attempt` with a target whenever an attempt is due, until one ends. Returns its
    /// target and result. Cancelling this future leaves the attempts open.
    pub async fn wait_for_result<F>(
        &mut self,
        mut start_attempt: impl FnMut(usize) -> F,
    ) -> (usize, Result<T, E>)
    where
        F: Future<Output = Result<T, E>> + Send + 'a,
    {
        loop {
            let now = self.runtime.now();
            let next_attempt = self.plan_attempt(now);
            if let Some((_, target)) = next_attempt.filter(|(due_at, _)| *due_at <= now) {
                if self.admit_attempt(target) {
                    let result = start_attempt(target).boxed();
                    self.open_attempts.push(Attempt { target, started_at: now, result });
                }
                continue;
            }
            let timer = match next_attempt {
                Some((due_at, _)) => self.runtime.sleep_until(due_at),
                None => future::pending().boxed(),
            };
            if let Either::Left((result, _)) =
                future::select(pin!(self.poll_attempts()), timer).await
            {
                return result;
            }
        }
    }

    /// Waits until an open attempt ends, and starts none. Returns `None` if none is open.
    pub async fn wait_for_open_attempt(&mut self) -> Option<(usize, Result<T, E>)> {
        if self.open_attempts.is_empty() { None } else { Some(self.poll_attempts().await) }
    }

    /// Keeps attempts away from `target` for `retry_after`, and a random part of up to half of it.
    pub fn delay_target(&mut self, target: usize, retry_after: Duration) {
        let jitter = self.runtime.create_rng().random_range(Duration::ZERO..=retry_after / 2);
        let available_at = &mut self.targets[target].available_at;
        *available_at = (*available_at).max(self.runtime.now() + retry_after + jitter);
    }

    /// Like [`Self::delay_target`], for a target that is overloaded. Once the budget is exhausted
    /// this delays all targets, to which the excess would otherwise move.
    pub fn record_overload(&mut self, target: usize, retry_after: Duration) {
        if self.policy.record_overload() {
            self.delay_target(target, retry_after);
        } else {
            (0..self.targets.len()).for_each(|target| self.delay_target(target, retry_after));
        }
    }

    /// Returns the number of attempts that have started and neither ended nor been replaced.
    pub fn count_open_attempts(&self) -> usize {
        self.open_attempts.len()
    }

    /// Returns whether a hedge has replaced an attempt, which the target may still process.
    pub fn has_cancelled_attempt(&self) -> bool {
        self.has_cancelled
    }

    /// Ends the call without cancelling its open attempts.
    pub fn into_open_attempts(self) -> impl Iterator<Item = BoxFuture<'a, Result<T, E>>> {
        self.open_attempts.into_iter().map(|attempt| attempt.result)
    }

    fn count_attempts_on(&self, target: usize) -> usize {
        self.open_attempts.iter().filter(|attempt| attempt.target == target).count()
    }

    /// Returns whether an attempt on `target` would be the first or a retry, and so not a hedge.
    fn is_retry(&self, target: usize) -> bool {
        self.open_attempts.is_empty() || (self.is_retry_due && self.count_attempts_on(target) == 0)
    }

    fn is_full(&self) -> bool {
        self.open_attempts.len() >= self.policy.config.max_open_attempts
    }

    fn compute_hedge_time(&self, target: usize) -> Option<Instant> {
        let config = &self.policy.config;
        let newest_start = self.open_attempts.last()?.started_at;
        // While the other targets back off, a silent one must not get every open attempt.
        let is_repeat =
            self.is_full() || (self.targets.len() > 1 && self.count_attempts_on(target) > 0);
        let delay = match (is_repeat, self.is_over_budget) {
            (true, _) if !config.replaces_attempts => return None,
            (_, true) => {
                let age_delay = ((newest_start - self.started_at) / 2).min(config.max_repeat_delay);
                config.repeat_delay.max(age_delay).max(self.hedge_delay)
            }
            (true, false) => config.repeat_delay,
            (false, false) => self.hedge_delay,
        };
        Some(newest_start + delay)
    }

    /// Returns the time and the target of the next attempt.
    fn plan_attempt(&self, now: Instant) -> Option<(Instant, usize)> {
        let rotation = (self.next_target..self.targets.len()).chain(0..self.next_target);
        let candidates = rotation.filter_map(|target| {
            let due_at =
                if self.is_retry(target) { now } else { self.compute_hedge_time(target)?.max(now) };
            Some((due_at.max(self.targets[target].available_at), target))
        });
        candidates.min_by_key(|(due_at, _)| *due_at)
    }

    /// Makes room for an attempt on `target`, or returns `false` if the budget postpones it.
    fn admit_attempt(&mut self, target: usize) -> bool {
        if !self.is_retry(target) {
            if !self.is_over_budget && !self.policy.take_credits() {
                self.is_over_budget = true;
                return false;
            }
            self.is_over_budget = false;
            if self.is_full() {
                // The newest on the target with the most. The oldest attempts stay, so that any
                // latency below their timeout succeeds.
                let indexes = 0..self.open_attempts.len();
                let index =
                    indexes.max_by_key(|&it| self.count_attempts_on(self.open_attempts[it].target));
                self.open_attempts.remove(index.expect("a hedge follows an open attempt"));
                self.has_cancelled = true;
            }
        }
        self.is_retry_due = false;
        self.next_target = (target + 1) % self.targets.len();
        true
    }

    /// Never completes without an open attempt.
    async fn poll_attempts(&mut self) -> (usize, Result<T, E>) {
        let (target, result) = future::poll_fn(|context| {
            for index in 0..self.open_attempts.len() {
                if let Poll::Ready(result) = self.open_attempts[index].result.poll_unpin(context) {
                    return Poll::Ready((self.open_attempts.remove(index).target, result));
                }
            }
            Poll::Pending
        })
        .await;
        let now = self.runtime.now();
        if result.is_err() {
            (self.is_retry_due, self.has_failed) = (true, true);
            let Target { available_at, backoff } = &mut self.targets[target];
            *available_at = (*available_at).max(now + backoff.draw_delay(&self.runtime));
        } else if !self.has_failed {
            // From the call's start: the winner's own latency would hide the slow attempts.
            self.policy.record_latency(now - self.started_at);
        }
        (target, result)
    }
}
