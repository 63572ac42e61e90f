//! Keeping the lease.

use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures::future::{self, BoxFuture, Fuse};
use futures::{FutureExt, select_biased};
use sandplane_lifecycle::{Instant, LeaseState};
use sandplane_protocol::host_stream::{
    HeartbeatReply, HostReply, HostRequest, MAX_OPEN_HEARTBEATS, RequestFailure,
};
use sandplane_protocol::node::Fenced;
use sandplane_runtime::Backoff;
use sandplane_testpoint::is_bug_planted;

use super::reconnection::wait_for_reachable_replica;
use super::wall_deadline::WallTimes;
use super::{CoordinatorLink, reject_reply};

const INITIAL_RETRY_DELAY: Duration = Duration::from_millis(20);
const MIN_FIRST_SHARE: f64 = 0.1;

/// Sends heartbeats until the coordinators fence this incarnation.
///
/// One is sent in every interval, whether or not earlier ones were answered, and each stays open
/// for as long as its grant could extend the lease (rule R21).
pub(super) async fn send_heartbeats(link: Arc<CoordinatorLink>) -> Fenced {
    let (link, runtime) = (&link, &link.runtime);
    let mut calls = OpenHeartbeats::default();
    let mut last_reply_at = runtime.now();
    let (mut backoff, mut is_failing) = (None, false);
    // The coordinator of the newest heartbeat, until that has a reply.
    let mut unanswered_index = None;
    // Shortens the first interval, which spreads the heartbeats of hosts that started together.
    let mut first_share = Some(runtime.random_u64() as f64 / u64::MAX as f64);
    // Ends any wait for the next heartbeat, once for each grant.
    let mut reconnection = pin!(Fuse::terminated());
    // The replica that has just ended a silence. Any other may still be unreachable.
    let mut reachable_index = None;
    loop {
        let (timeouts, retry_interval) = {
            let state = link.state.lock();
            (state.timeouts, state.get_stall_timeout())
        };
        let is_cancelled_early = is_bug_planted("r21_discards_late_grant");
        let timeout = if is_cancelled_early { retry_interval } else { timeouts.lease_duration };
        let wall_times = link.read_wall_times().await;
        let last_sent_at = runtime.now();
        let silence = last_sent_at - last_reply_at;
        let index =
            reachable_index.take().unwrap_or_else(|| select_replica(link, unanswered_index));
        unanswered_index = Some(index);
        // An earlier request may have been lost in a partition that has since ended, and would hold
        // this heartbeat back for another interval.
        if silence > timeouts.heartbeat_interval() * 3 / 2
            && !is_bug_planted("r21_heartbeat_waits_behind_lost_request")
        {
            link.replace_stalled_stream(&mut link.state.lock(), index, Duration::ZERO);
        }
        calls.push(last_sent_at, async move {
            match link.call_or_leave(index, HostRequest::Heartbeat { silence }, timeout).await? {
                HostReply::Heartbeat(reply) => {
                    link.check_timeline(index, &reply.update.log)?;
                    link.locate_leader(index);
                    Ok((index, reply, wall_times))
                }
                reply => Err(reject_reply(&reply)),
            }
        });
        let share = first_share.take().map_or(1.0, |share| share.max(MIN_FIRST_SHARE));
        let next_send_at = last_sent_at + timeouts.heartbeat_interval().mul_f64(share);
        // Handles results until the next heartbeat is due.
        loop {
            let wait = runtime.timeout(next_send_at - runtime.now(), calls.wait_for_result());
            let result = select_biased! {
                result = wait.fuse() => result,
                index = reconnection => {
                    reachable_index = Some(index);
                    break;
                }
            };
            match result {
                Ok((sent_at, Ok((reply_index, reply, wall_times)))) => {
                    if is_failing {
                        link.state.lock().reconnected_index = reply_index;
                        link.reconnection_signal.notify_waiters();
                    }
                    (backoff, is_failing, last_reply_at) = (None, false, runtime.now());
                    unanswered_index.take_if(|_| sent_at == last_sent_at);
                    let granted_timeouts = reply.timeouts;
                    if apply_reply(link, reply, sent_at) {
                        link.set_wall_deadline(wall_times, granted_timeouts.lease_duration);
                        let probe = wait_for_reachable_replica(link, sent_at, granted_timeouts);
                        reconnection.set(probe.fuse());
                        link.grant_signal.notify_one();
                        calls.cancel_before(sent_at);
                    } else if sent_at == last_sent_at {
                        reachable_index = Some(reply_index);
                        break;
                    }
                    // The newest heartbeat will get no grant, but one that is sent now can.
                    if silence >= timeouts.silence_before(LeaseState::Suspect) {
                        reachable_index = Some(reply_index);
                        break;
                    }
                }
                Ok((_, Err(RequestFailure::Fenced(fenced)))) => return fenced,
                // A later heartbeat has already repeated this one.
                Ok((sent_at, Err(_))) if sent_at < last_sent_at => {}
                Ok((_, Err(error))) => {
                    link.notify_handler(|handler| handler.record_heartbeat_failure());
                    if !std::mem::replace(&mut is_failing, true) {
                        tracing::warn!(%error, "heartbeat failed; retrying");
                    }
                    let max_delay = timeouts.heartbeat_interval() / 2;
                    let backoff =
                        backoff.get_or_insert_with(|| Backoff::new(INITIAL_RETRY_DELAY, max_delay));
                    select_biased! {
                        () = backoff.wait(runtime).fuse() => {}
                        index = reconnection => reachable_index = Some(index),
                    }
                    break;
                }
                Err(_) => {
                    if !calls.0.is_empty()
                        && last_reply_at <= last_sent_at
                        && !std::mem::replace(&mut is_failing, true)
                    {
                        link.notify_handler(|handler| handler.record_heartbeat_failure());
                        tracing::warn!("heartbeat has no reply yet; sending another");
                    }
                    break;
                }
            }
        }
    }
}

/// Returns the index of the replica for a heartbeat, which is the one after `unanswered_index` if
/// that is set. Reports could otherwise lead every heartbeat back to a failed one.
fn select_replica(link: &CoordinatorLink, unanswered_index: Option<usize>) -> usize {
    let Some(index) = unanswered_index else { return link.state.lock().current_index };
    link.leave_replica(index, index + 1);
    (index + 1) % link.urls.len()
}

/// Applies the reply to a heartbeat that was sent at `sent_at`, and returns whether it is a grant.
fn apply_reply(link: &CoordinatorLink, reply: HeartbeatReply, sent_at: Instant) -> bool {
    let HeartbeatReply { is_granted, timeouts, update, store_id, is_store_trusted, is_draining } =
        reply;
    store_id.inspect(|&id| {
        link.notify_handler(|handler| handler.record_store_id(id, is_store_trusted))
    });
    let grant_index = update.index;
    let Some(progress) = link.apply_update(update) else { return false };
    link.state.lock().timeouts = timeouts;
    link.notify_handler(|handler| handler.record_draining(is_draining));
    let is_granted = progress.applied_index >= grant_index && is_granted;
    let counts_from_reply = is_bug_planted("r10_lease_counts_from_reply");
    let granted_at =
        is_granted.then(|| if counts_from_reply { link.runtime.now() } else { sent_at });
    link.notify_handler(|handler| handler.record_heartbeat_reply(timeouts, granted_at));
    is_granted
}

/// A replica's index and its reply, with the wall times of the heartbeat.
type HeartbeatResult = Result<(usize, HeartbeatReply, WallTimes), RequestFailure>;

/// The heartbeats that still wait for their replies, oldest first, with the times of their sending.
#[derive(Default)]
struct OpenHeartbeats<'a>(Vec<(Instant, BoxFuture<'a, HeartbeatResult>)>);

impl<'a> OpenHeartbeats<'a> {
    /// Adds `call`. At the limit it replaces the newest call, whose reply would come last.
    fn push(&mut self, sent_at: Instant, call: impl Future<Output = HeartbeatResult> + Send + 'a) {
        self.0.truncate(MAX_OPEN_HEARTBEATS - 1);
        self.0.push((sent_at, call.boxed()));
    }

    /// Cancels the calls that were sent before `time`.
    fn cancel_before(&mut self, time: Instant) {
        self.0.retain(|(sent_at, _)| *sent_at >= time);
    }

    /// Waits until a call completes, and returns when it was sent and its result.
    async fn wait_for_result(&mut self) -> (Instant, HeartbeatResult) {
        future::poll_fn(|context| {
            for index in 0..self.0.len() {
                if let Poll::Ready(result) = self.0[index].1.poll_unpin(context) {
                    return Poll::Ready((self.0.remove(index).0, result));
                }
            }
            Poll::Pending
        })
        .await
    }
}
