//! Committing the VMs' reports, in batches.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, select_biased};
use sandplane_lifecycle::{LogIndex, VmEvent, VmReport};
use sandplane_protocol::host_stream::{HostRequest, RequestFailure};
use sandplane_protocol::node::Fenced;
use sandplane_runtime::{HedgeConfig, HedgePolicy, HedgedCall};

use super::CoordinatorLink;

/// Short enough that an election and one report to the failed leader take less than a second.
const MAX_HEDGE_DELAY: Duration = Duration::from_millis(250);
/// See [`confirm_reception`].
const MAX_SILENCE_BEFORE_ACTIVATION: Duration = Duration::from_millis(5);

pub(super) fn create_report_policy() -> HedgePolicy {
    HedgePolicy::new(HedgeConfig { max_delay: MAX_HEDGE_DELAY, ..super::create_hedge_config() })
}

/// Sends reports until the coordinators fence this incarnation.
pub(super) async fn send_reports(link: Arc<CoordinatorLink>) -> Fenced {
    let (runtime, queue) = (&link.runtime, &link.reports);
    let policy = create_report_policy();
    loop {
        let (now, change) = (runtime.now(), queue.signal.notified());
        match queue.get_earliest_time() {
            None => change.await,
            Some(time) if time > now => runtime.timeout(time - now, change).await.unwrap_or(()),
            Some(_) => match commit_batch(&link, &policy).await {
                Ok((reports, applied_index)) => {
                    queue.record_commit(&reports, now, runtime.now());
                    link.notify_handler(|handler| handler.record_commit(reports, applied_index));
                }
                Err(fenced) => return fenced,
            },
        }
    }
}

/// Returns once the host has just received a message from the replica at `index`.
///
/// A restore can move to another host and an activated VM cannot. So a host that can still send but
/// no longer receives must not report `Restored`: it would never learn that it may run the VM.
async fn confirm_reception(
    link: &Arc<CoordinatorLink>,
    index: usize,
    timeout: Duration,
) -> Result<(), RequestFailure> {
    let (streams, _) = link.select_streams(index);
    let last_message_at = streams.list_streams().map(|it| it.get_last_message_time()).max();
    if link.runtime.now() - last_message_at.unwrap_or_default() > MAX_SILENCE_BEFORE_ACTIVATION {
        link.call_or_leave(index, HostRequest::Ping, timeout).await?;
    }
    Ok(())
}

/// Returns the committed reports, and the applied index from before they were selected. Each
/// attempt carries the reports that are current then.
async fn commit_batch(
    link: &Arc<CoordinatorLink>,
    policy: &HedgePolicy,
) -> Result<(Vec<VmReport>, LogIndex), Fenced> {
    let first_index = link.state.lock().current_index;
    let send_batch = |index: usize, timeout| async move {
        let applied_index = link.state.lock().applied_index;
        // An id that is confirmed after the selection says nothing about the selected snapshots.
        let store = link.handler.upgrade().and_then(|handler| handler.get_confirmed_store());
        let reports = link.reports.select_batch(link.runtime.now());
        if !reports.is_empty() {
            if reports.iter().any(|report| report.event == VmEvent::Restored) {
                confirm_reception(link, index, timeout).await?;
            }
            link.call_or_leave(index, HostRequest::Report(reports.clone(), store), timeout).await?;
            if index != first_index {
                link.leave_replica(first_index, index);
            }
        }
        Ok((reports, applied_index))
    };
    call_until_committed(link, policy, send_batch).await
}

/// Hedges and repeats `send`, which takes a replica's index and a timeout, until it succeeds.
pub(super) async fn call_until_committed<
    T,
    F: Future<Output = Result<T, RequestFailure>> + Send,
>(
    link: &CoordinatorLink,
    policy: &HedgePolicy,
    send: impl Fn(usize, Duration) -> F,
) -> Result<T, Fenced> {
    let (first_index, replica_count) = (link.state.lock().current_index, link.urls.len());
    let send_to_replica = |index: usize| {
        let timeout = {
            let state = link.state.lock();
            state.timeouts.lease_duration.max(state.get_stall_timeout())
        };
        send(index, timeout)
    };
    let start_attempt = |target: usize| send_to_replica((first_index + target) % replica_count);
    let mut call = HedgedCall::new(&link.runtime, policy, replica_count);
    // After a partition the next hedged attempt can be seconds away, and every later report waits for
    // this call. The open attempts continue, because on a slow link they are the first to complete.
    let send_after_reconnection = async {
        loop {
            link.reconnection_signal.notified().await;
            let index = link.state.lock().reconnected_index;
            if let Ok(committed) = send_to_replica(index).await {
                return committed;
            }
        }
    };
    let mut send_after_reconnection = pin!(send_after_reconnection.fuse());
    loop {
        let result = select_biased! {
            (_, result) = call.wait_for_result(&start_attempt).fuse() => result,
            committed = send_after_reconnection => Ok(committed),
        };
        match result {
            Ok(committed) => return Ok(committed),
            Err(RequestFailure::Fenced(fenced)) => return Err(fenced),
            Err(RequestFailure::Error(error)) => tracing::debug!(%error, "report failed; retrying"),
        }
    }
}
