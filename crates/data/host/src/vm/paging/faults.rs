//! Serving a VM's page faults, several at a time.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::{self, Fuse, FusedFuture};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, select_biased};
use sandplane_snapshot::ServedFault;
use sandplane_vm::{PageFault, VmError};

use super::{INITIAL_RETRY_DELAY, MAX_RETRY_DELAY, Paging};
use crate::metrics::restores::RestorePhase;

const MAX_CONCURRENT_FAULTS: usize = 16;
/// A fault gets no read-ahead while this many are in progress.
const MAX_CONCURRENT_READ_AHEADS: usize = 2;

impl Paging {
    /// Serves faults until the VM exits. Those that fail are skipped until all of them are retried
    /// together, so that any number of unreadable pages leaves room for the others.
    pub(super) async fn serve_faults(&self) {
        let runtime = &self.host.runtime;
        let wait_for_fault = |previous, delay: Option<Duration>| {
            let wait = async move {
                future::OptionFuture::from(delay.map(|delay| runtime.sleep(delay))).await;
                self.pager.wait_for_fault(previous).await
            };
            wait.boxed().fuse()
        };
        let (mut jobs, mut read_aheads) = (FuturesUnordered::new(), FuturesUnordered::new());
        let (mut loading_faults, mut failed_faults) = (BTreeSet::new(), BTreeSet::new());
        let (mut retry_timer, mut retry_delay) = (Fuse::terminated(), INITIAL_RETRY_DELAY);
        let mut next_fault = wait_for_fault(None, None);
        loop {
            if jobs.is_empty() && !failed_faults.is_empty() && retry_timer.is_terminated() {
                retry_timer = runtime.sleep(retry_delay).fuse();
                retry_delay = MAX_RETRY_DELAY.min(retry_delay * 2);
            }
            let has_room = jobs.len() < MAX_CONCURRENT_FAULTS;
            let mut admitted_fault =
                future::OptionFuture::from(has_room.then_some(&mut next_fault));
            select_biased! {
                (fault, served_fault) = jobs.select_next_some() => {
                    loading_faults.remove(&fault);
                    match served_fault {
                        None => drop(failed_faults.insert(fault)),
                        Some(ServedFault::Cache) if read_aheads.len() < MAX_CONCURRENT_READ_AHEADS => {
                            read_aheads.push(self.read_ahead(fault));
                        }
                        Some(_) => {}
                    }
                }
                () = read_aheads.select_next_some() => {}
                () = retry_timer => {
                    failed_faults.clear();
                    next_fault = wait_for_fault(None, None);
                }
                result = admitted_fault => next_fault = match result {
                    Some(Ok(fault)) => {
                        if !failed_faults.contains(&fault) && loading_faults.insert(fault) {
                            jobs.push(async move { (fault, self.serve_fault(fault).await) });
                        }
                        wait_for_fault(Some(fault), None)
                    }
                    None | Some(Err(VmError::Exited)) => return,
                    Some(Err(error)) => {
                        tracing::warn!(vm = %self.slot.key, %error, "cannot wait for a page fault");
                        wait_for_fault(None, Some(MAX_RETRY_DELAY / 4))
                    }
                },
            }
        }
    }

    /// Returns `None` if the page of `fault` was not installed.
    async fn serve_fault(&self, fault: PageFault) -> Option<ServedFault> {
        let started_at = self.host.runtime.now();
        match self.use_loaders(|loader| async move { loader.serve_fault(fault).await }).await {
            Ok(served_fault) => {
                let phase = match served_fault {
                    ServedFault::Cache => RestorePhase::CacheFault,
                    ServedFault::Store => RestorePhase::StoreFault,
                };
                self.host.record_phase(phase, started_at);
                Some(served_fault)
            }
            Err(error) => {
                if let Some(sender) = self.state.lock().fault_error_sender.take() {
                    sender.send(error).ok();
                }
                None
            }
        }
    }

    /// A failure is logged, and costs only further faults.
    async fn read_ahead(&self, fault: PageFault) {
        self.use_loaders(|loader| async move { loader.read_ahead(fault).await }).await.ok();
    }
}
