//! Serving a VM's page faults, several at a time.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::{self, Fuse, FusedFuture};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, select_biased};
use sandplane_vm::{PageFault, VmError};

use super::{INITIAL_RETRY_DELAY, MAX_RETRY_DELAY, Paging};
use crate::metrics::restores::RestorePhase;

const MAX_CONCURRENT_FAULTS: usize = 16;
/// How long the same faults are left in flight before the VM is asked for others.
const FAULT_POLL_INTERVAL: Duration = Duration::from_millis(20);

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
        let mut jobs = FuturesUnordered::new();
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
                (fault, is_served) = jobs.select_next_some() => {
                    loading_faults.remove(&fault);
                    let is_served: bool = is_served;
                    failed_faults.extend((!is_served).then_some(fault));
                }
                () = retry_timer => {
                    failed_faults.clear();
                    next_fault = wait_for_fault(None, None);
                }
                result = admitted_fault => next_fault = match result {
                    Some(Ok(fault)) if failed_faults.contains(&fault) => {
                        wait_for_fault(Some(fault), None)
                    }
                    Some(Ok(fault)) if loading_faults.insert(fault) => {
                        jobs.push(async move { (fault, self.serve_fault(fault).await) });
                        wait_for_fault(Some(fault), None)
                    }
                    Some(Ok(fault)) => wait_for_fault(Some(fault), Some(FAULT_POLL_INTERVAL)),
                    None | Some(Err(VmError::Exited)) => return,
                    Some(Err(error)) => {
                        tracing::warn!(vm = %self.slot.key, %error, "cannot wait for a page fault");
                        wait_for_fault(None, Some(MAX_RETRY_DELAY / 4))
                    }
                },
            }
        }
    }

    /// Returns whether the page of `fault` was installed.
    async fn serve_fault(&self, fault: PageFault) -> bool {
        let load = self.use_loaders(|loader| async move { loader.serve_fault(fault).await });
        let Err(error) = self.host.measure_phase(RestorePhase::PageFault, load).await else {
            return true;
        };
        if let Some(sender) = self.state.lock().fault_error_sender.take() {
            sender.send(error).ok();
        }
        false
    }
}
