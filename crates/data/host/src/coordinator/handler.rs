//! Applying what the coordinators send: assignments, lease grants and commits.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::future::BoxFuture;
use sandplane_lifecycle::{
    AssignmentUpdate, Instant, LogIndex, LogStatus, Observation, StoreId, Timeouts, VmEvent,
    VmReport,
};
use sandplane_protocol::host_stream::{ConfirmedStore, HostProgress};
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_testpoint::record_coverage;

use crate::coordinator::inventory::record_committed_report;
use crate::coordinator::link::{LinkHandler, VmReports};
use crate::host::Host;

impl LinkHandler for Host {
    fn apply_assignments(self: Arc<Self>, update: AssignmentUpdate) -> Option<HostProgress> {
        let mut state = self.state.lock();
        if update.log.is_replaced_by(&state.log) {
            return None;
        }
        self.apply_update(&mut state, update);
        Some(HostProgress {
            applied_index: state.applied_index,
            archived_index: state.archived_index,
        })
    }

    fn is_timeline_replaced(&self, log: &LogStatus) -> bool {
        log.is_replaced_by(&self.state.lock().log)
    }

    fn record_heartbeat_reply(&self, timeouts: Timeouts, granted_at: Option<Instant>) {
        let mut state = self.state.lock();
        if std::mem::take(&mut state.is_heartbeat_failing) || state.timeouts != timeouts {
            state.timeouts = timeouts;
            self.changed_vms.extend(state.vms.keys().cloned());
        }
        if let Some(granted_at) = granted_at {
            self.extend_lease(&mut state, granted_at);
        }
    }

    fn record_draining(&self, is_draining: bool) {
        if self.is_draining.swap(is_draining, Ordering::Relaxed) != is_draining {
            self.scrub_signal.notify_one();
        }
    }

    fn record_store_id(&self, id: sandplane_lifecycle::StoreId, is_trusted: bool) {
        let mut state = self.state.lock();
        if self.engine.get_store_id().is_some_and(|previous_id| previous_id < id) {
            // No queued report of a snapshot may be sent with the new id.
            for (key, slot) in &state.vms {
                self.observe(slot, Observation::StoreReplaced);
                self.link.update_vm(key, VmReports::default());
            }
        }
        self.engine.set_store_id(id);
        if !self.engine.has_passed_challenge() {
            self.health_monitor.challenge_signal.notify_one();
        }
        // Replies can arrive out of order.
        let is_latest = self.engine.get_store_id() == Some(id);
        let trusted_id = (id, self.identity.incarnation);
        if is_trusted && is_latest && state.trusted_store_id.replace(trusted_id) != Some(trusted_id)
        {
            self.assignment_signal.notify_one();
        }
    }

    fn get_confirmed_store(&self) -> Option<ConfirmedStore> {
        let id = self.engine.get_confirmed_store_id()?;
        Some(ConfirmedStore { id, address: self.config.store_address.clone() })
    }

    fn answer_challenge(self: Arc<Self>, nonce: u64) -> BoxFuture<'static, Result<bool, ApiError>> {
        Box::pin(async move {
            self.find_challenge(nonce).await.map_err(|it| ErrorCode::Unavailable.with_message(it))
        })
    }

    fn confirm_challenge_miss(&self, store_id: StoreId) {
        self.record_challenge_miss(store_id);
    }

    fn record_heartbeat_failure(&self) {
        self.state.lock().is_heartbeat_failing = true;
    }

    fn record_commit(&self, reports: Vec<VmReport>, applied_index: LogIndex) {
        let mut state = self.state.lock();
        for report in reports {
            record_committed_report(self, &state, &report);
            let VmReport { session, vm, event, .. } = report;
            let key = (session, vm);
            // A late `Unassigned` report can retire the VM again after its destruction is recorded.
            let is_reassigned =
                state.vms.get(&key).is_some_and(|slot| *slot.assigned_index.lock() > applied_index);
            if matches!(event, VmEvent::Destroyed { .. }) && !is_reassigned {
                state.vms.remove(&key);
                self.scrub_signal.notify_one();
                self.link.update_vm(&key, VmReports::default());
            }
        }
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
