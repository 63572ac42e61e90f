//! Keeping the lease, and reacting to its end.

use std::sync::Arc;

use sandplane_protocol::node::{Fenced, Heartbeat};
use sandplane_testpoint::{is_bug_planted, record_coverage};

use crate::coordinators::create_backoff;
use crate::host::Host;

/// Sends heartbeats until the coordinators fence this incarnation.
pub(crate) async fn send_heartbeats(host: Arc<Host>) -> Fenced {
    let runtime = &host.runtime;
    let mut last_reply_at = runtime.now();
    let mut backoff = None;
    loop {
        let (applied_index, timeout, interval) = {
            let state = host.state.lock();
            (state.applied_index, state.call_timeout(), state.timeouts.heartbeat_interval())
        };
        let sent_at = runtime.now();
        let silence = sent_at - last_reply_at;
        let heartbeat = Heartbeat {
            sender: host.identity.clone(),
            applied_index,
            silence,
            is_forwarded: false,
        };
        let reply = match host.coordinators.call(&heartbeat, timeout).await {
            Ok(Ok(reply)) => reply,
            Ok(Err(fenced)) => return fenced,
            Err(error) => {
                host.state.lock().is_heartbeat_failing = true;
                if backoff.is_none() {
                    tracing::warn!(%error, "heartbeat failed; retrying");
                }
                backoff.get_or_insert_with(|| create_backoff(interval / 2)).wait(runtime).await;
                continue;
            }
        };
        backoff = None;
        last_reply_at = runtime.now();
        {
            let mut state = host.state.lock();
            if std::mem::take(&mut state.is_heartbeat_failing) || state.timeouts != reply.timeouts {
                state.timeouts = reply.timeouts;
                host.changed_vms.extend(state.vms.keys().cloned());
            }
            let grant_index = reply.update.index;
            host.apply_update(&mut state, reply.update);
            if !reply.is_granted || state.applied_index < grant_index {
                continue;
            }
            let counts_from_reply = is_bug_planted("r10_lease_counts_from_reply");
            host.extend_lease(&mut state, if counts_from_reply { last_reply_at } else { sent_at });
        }
        runtime.sleep_until(sent_at + interval).await;
    }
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
