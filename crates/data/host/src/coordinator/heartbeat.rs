//! Keeping the lease, and reacting to its end.

use std::sync::Arc;

use sandplane_lifecycle::{Instant, LeaseState};
use sandplane_protocol::node::{Fenced, Heartbeat, HeartbeatReply};
use sandplane_testpoint::{is_bug_planted, record_coverage};

use crate::coordinator::client::{OpenCalls, create_backoff};
use crate::host::Host;

/// More than a host sends during a lease at the default timeouts.
const MAX_OPEN_HEARTBEATS: usize = 64;

/// Sends heartbeats until the coordinators fence this incarnation.
///
/// One is sent in every interval, whether or not earlier ones were answered, and each stays open
/// for as long as its grant could extend the lease (rule R21).
pub(crate) async fn send_heartbeats(host: Arc<Host>) -> Fenced {
    let (runtime, coordinators) = (&host.runtime, &host.coordinators);
    let mut calls = OpenCalls::new(MAX_OPEN_HEARTBEATS);
    let mut last_reply_at = runtime.now();
    let mut backoff = None;
    // The coordinator of the newest heartbeat, until that has a reply.
    let mut unanswered_index = None;
    loop {
        let (applied_index, timeouts, retry_interval) = {
            let state = host.state.lock();
            (state.applied_index, state.timeouts, state.call_timeout())
        };
        let is_cancelled_early = is_bug_planted("r21_discards_late_grant");
        let timeout = if is_cancelled_early { retry_interval } else { timeouts.lease_duration };
        let last_sent_at = runtime.now();
        let silence = last_sent_at - last_reply_at;
        let heartbeat = Heartbeat {
            sender: host.identity.clone(),
            applied_index,
            silence,
            is_forwarded: false,
        };
        let index = *unanswered_index.insert(coordinators.select_replica(unanswered_index));
        calls.push(last_sent_at, async move {
            coordinators.call_replica(index, &heartbeat, timeout).await
        });
        let next_send_at = last_sent_at + timeouts.heartbeat_interval();
        // Handles results until the next heartbeat is due.
        loop {
            let wait = runtime.timeout(next_send_at - runtime.now(), calls.wait_for_result());
            match wait.await {
                Ok((sent_at, Ok(Ok(reply)))) => {
                    (backoff, last_reply_at) = (None, runtime.now());
                    unanswered_index.take_if(|_| sent_at == last_sent_at);
                    if apply_reply(&host, reply, sent_at) {
                        calls.cancel_before(sent_at);
                    } else if sent_at == last_sent_at {
                        break;
                    }
                    // The newest heartbeat will get no grant, but one that is sent now can.
                    if silence >= timeouts.silence_before(LeaseState::Suspect) {
                        break;
                    }
                }
                Ok((_, Ok(Err(fenced)))) => return fenced,
                // A later heartbeat has already repeated this one.
                Ok((sent_at, Err(_))) if sent_at < last_sent_at => {}
                Ok((_, Err(error))) => {
                    host.state.lock().is_heartbeat_failing = true;
                    if backoff.is_none() {
                        tracing::warn!(%error, "heartbeat failed; retrying");
                    }
                    let max_delay = timeouts.heartbeat_interval() / 2;
                    backoff.get_or_insert_with(|| create_backoff(max_delay)).wait(runtime).await;
                    break;
                }
                Err(_) => {
                    if !calls.is_empty()
                        && last_reply_at <= last_sent_at
                        && !std::mem::replace(&mut host.state.lock().is_heartbeat_failing, true)
                    {
                        tracing::warn!("heartbeat has no reply yet; sending another");
                    }
                    break;
                }
            }
        }
    }
}

/// Applies the reply to a heartbeat that was sent at `sent_at`, and returns whether it is a grant.
fn apply_reply(host: &Arc<Host>, reply: HeartbeatReply, sent_at: Instant) -> bool {
    let mut state = host.state.lock();
    if std::mem::take(&mut state.is_heartbeat_failing) || state.timeouts != reply.timeouts {
        state.timeouts = reply.timeouts;
        host.changed_vms.extend(state.vms.keys().cloned());
    }
    let grant_index = reply.update.index;
    host.apply_update(&mut state, reply.update);
    let is_granted = reply.is_granted && state.applied_index >= grant_index;
    if is_granted {
        let counts_from_reply = is_bug_planted("r10_lease_counts_from_reply");
        host.extend_lease(&mut state, if counts_from_reply { host.runtime.now() } else { sent_at });
    }
    is_granted
}

/// Wakes the VMs' tasks when the lease ends, so that they abort open requests. The VMs stop by
/// themselves, also when this task does not run.
pub(crate) async fn watch_lease(host: Arc<Host>) {
    loop {
        host.lease_signal.notified().await;
        loop {
            let lease = host.state.lock().lease;
            if lease.valid_period(host.runtime.now()).is_none() {
                break;
            }
            host.runtime.sleep_until(lease.deadline()).await;
        }
        record_coverage("host_lease_lapsed");
        tracing::warn!("lease expired; VMs are frozen until a coordinator answers");
        host.state.lock().wake_vm_tasks();
    }
}
