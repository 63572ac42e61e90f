//! Serving a VM's page faults, several at a time.

use std::collections::{BTreeSet, VecDeque};
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::{self, Fuse, FusedFuture};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, select_biased};
use sandplane_lifecycle::Instant;
use sandplane_snapshot::{RestoreError, ServedFault};
use sandplane_vm::{PageFault, VmError};

use super::{INITIAL_RETRY_DELAY, MAX_RETRY_DELAY, Paging};
use crate::metrics::restores::RestorePhase;

/// Limit on the faults that read the cache, and on those that read the store.
const MAX_CONCURRENT_FAULTS: usize = 16;
/// A further fault that needs the store counts as failed.
const MAX_QUEUED_FAULTS: usize = 1024;
/// A fault gets no read-ahead while this many are in progress.
const MAX_CONCURRENT_READ_AHEADS: usize = 2;
/// Only a fault within this distance of its device's previous one gets a read-ahead.
const MAX_NEARBY_FAULT_PAGES: u32 = 512;

/// A fault, and when the host learned of it.
#[derive(Clone, Copy)]
struct Job {
    fault: PageFault,
    started_at: Instant,
}

impl Paging {
    /// Serves faults until the VM exits. Each tries the cache before it queues for the store, so that
    /// no cached page waits for an outage. Those that fail are skipped until a timer makes the VM
    /// report all of its faults again.
    pub(super) async fn serve_faults(&self) {
        let runtime = &self.host.runtime;
        let wait_for_fault = |previous, delay: Option<Duration>| {
            let wait = async move {
                future::OptionFuture::from(delay.map(|delay| runtime.sleep(delay))).await;
                self.pager.wait_for_fault(previous).await
            };
            wait.boxed().fuse()
        };
        let (mut cache_jobs, mut store_jobs) = (FuturesUnordered::new(), FuturesUnordered::new());
        let (mut store_queue, mut read_aheads) = (VecDeque::new(), FuturesUnordered::new());
        let (mut loading_faults, mut failed_faults) = (BTreeSet::new(), BTreeSet::new());
        let (mut retry_timer, mut retry_delay) = (Fuse::terminated(), INITIAL_RETRY_DELAY);
        let mut previous_faults = [None::<u32>; 2];
        let mut next_fault = wait_for_fault(None, None);
        loop {
            if !failed_faults.is_empty() && retry_timer.is_terminated() {
                retry_timer = runtime.sleep(retry_delay).fuse();
                retry_delay = MAX_RETRY_DELAY.min(retry_delay * 2);
            }
            while store_jobs.len() < MAX_CONCURRENT_FAULTS
                && let Some(job) = store_queue.pop_front()
            {
                store_jobs.push(self.serve_queued_fault(job));
            }
            let has_room = cache_jobs.len() < MAX_CONCURRENT_FAULTS;
            let mut admitted_fault =
                future::OptionFuture::from(has_room.then_some(&mut next_fault));
            let (Job { fault, started_at }, result) = select_biased! {
                (job, result) = cache_jobs.select_next_some() => match result {
                    Ok(None) if store_queue.len() < MAX_QUEUED_FAULTS => {
                        self.slot.has_store_fault.store(true, Ordering::Relaxed);
                        store_queue.push_back(job);
                        continue;
                    }
                    Ok(None) => (job, Err(None)),
                    result => (job, result.map_err(Some)),
                },
                (job, result) = store_jobs.select_next_some() => (job, result.map_err(Some)),
                () = read_aheads.select_next_some() => continue,
                () = retry_timer => {
                    failed_faults.clear();
                    next_fault = wait_for_fault(None, None);
                    continue;
                }
                result = admitted_fault => {
                    next_fault = match result {
                        Some(Ok(fault)) => {
                            if !failed_faults.contains(&fault) && loading_faults.insert(fault) {
                                let job = Job { fault, started_at: runtime.now() };
                                cache_jobs.push(self.serve_cached_fault(job));
                            }
                            wait_for_fault(Some(fault), None)
                        }
                        None | Some(Err(VmError::Exited)) => return,
                        Some(Err(error)) => {
                            tracing::warn!(vm = %self.slot.key, %error, "cannot wait for a page fault");
                            wait_for_fault(None, Some(MAX_RETRY_DELAY / 4))
                        }
                    };
                    continue;
                }
            };
            loading_faults.remove(&fault);
            match result {
                Ok(None) => {}
                Ok(Some(ServedFault::Peer)) => {
                    self.host.record_phase(RestorePhase::PeerFault, started_at)
                }
                Ok(Some(ServedFault::Store)) => {
                    self.host.record_phase(RestorePhase::StoreFault, started_at);
                }
                Ok(Some(ServedFault::Cache)) => {
                    self.host.record_phase(RestorePhase::CacheFault, started_at);
                    let previous = previous_faults[fault.device as usize].replace(fault.page);
                    let distance = previous.map(|page| page.abs_diff(fault.page));
                    if distance.is_some_and(|distance| distance <= MAX_NEARBY_FAULT_PAGES)
                        && read_aheads.len() < MAX_CONCURRENT_READ_AHEADS
                    {
                        read_aheads.push(self.read_ahead(fault));
                    }
                }
                Err(error) => {
                    failed_faults.insert(fault);
                    if let Some(error) = error
                        && let Some(sender) = self.state.lock().fault_error_sender.take()
                    {
                        sender.send(error).ok();
                    }
                }
            }
        }
    }

    /// Yields `None` if the page needs the store.
    async fn serve_cached_fault(
        &self,
        job: Job,
    ) -> (Job, Result<Option<ServedFault>, RestoreError>) {
        let result = self.use_loaders(|it| async move { it.serve_cached_fault(job.fault).await });
        (job, result.await.map(|is_served| is_served.then_some(ServedFault::Cache)))
    }

    /// Yields `None` if another read has installed the page while `job` was queued.
    async fn serve_queued_fault(
        &self,
        job: Job,
    ) -> (Job, Result<Option<ServedFault>, RestoreError>) {
        let result = self.use_loaders(|loader| async move {
            match loader.is_page_missing(job.fault) {
                true => loader.serve_fault(job.fault).await.map(Some),
                false => Ok(None),
            }
        });
        (job, result.await)
    }

    /// A failure is logged, and costs only further faults.
    async fn read_ahead(&self, fault: PageFault) {
        self.use_loaders(|loader| async move { loader.read_ahead(fault).await }).await.ok();
    }
}
