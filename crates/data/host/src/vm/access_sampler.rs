//! Recording which pages a VM's requests access, to predict the working set of its next resume.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use sandplane_snapshot::{AccessLog, VmStart, WorkingSetHint};
use tokio::sync::Notify;

use crate::host::{Host, VmSlot};

/// The first answer after a resume ends when no request has been open for this long.
const FIRST_ANSWER_GAP: Duration = Duration::from_millis(250);
/// A sample that takes longer is abandoned, so that a VM that hangs does not delay its upload.
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(10);

/// Samples a VM's accessed pages after its requests. Accesses after the last request, such as an
/// idle guest's own writes, are never sampled.
#[derive(Default)]
pub(crate) struct AccessSampler {
    log: Mutex<AccessLog>,
    /// Whether a request has ended since the latest sample began.
    is_sample_due: AtomicBool,
    signal: Notify,
    /// Held during a sample.
    sample_lock: tokio::sync::Mutex<()>,
}

impl AccessSampler {
    pub(crate) fn reset_log(&self, start: VmStart) {
        *self.log.lock() = AccessLog::new(start);
    }

    /// Called at the end of each guest request. Requests that end during a sample share the next.
    pub(crate) fn request_sample(&self) {
        self.is_sample_due.store(true, Ordering::Relaxed);
        self.signal.notify_one();
    }
}

/// Takes the samples of one VM until it is cancelled.
pub(crate) async fn run_sampler(host: Arc<Host>, slot: Arc<VmSlot>) {
    let sampler = &slot.access_sampler;
    loop {
        let signal = sampler.signal.notified();
        if !sampler.log.lock().is_recording_first_answer() {
            signal.await;
        } else if host.runtime.timeout(FIRST_ANSWER_GAP, signal).await.is_err() {
            if slot.machine.lock().has_open_requests() {
                sampler.signal.notified().await;
            } else {
                sampler.log.lock().complete_first_answer();
            }
        }
        take_due_sample(&host, &slot).await;
    }
}

/// Returns a hint that covers every request that has ended.
pub(crate) async fn create_hint(host: &Host, slot: &VmSlot) -> WorkingSetHint {
    host.runtime.timeout(SAMPLE_TIMEOUT, take_due_sample(host, slot)).await.ok();
    slot.access_sampler.log.lock().create_hint()
}

async fn take_due_sample(host: &Host, slot: &VmSlot) {
    let sampler = &slot.access_sampler;
    let _guard = sampler.sample_lock.lock().await;
    let is_due = sampler.is_sample_due.swap(false, Ordering::Relaxed);
    let Some(vm) = slot.vm.lock().clone().filter(|_| is_due) else { return };
    match vm.take_accessed_pages().await {
        Ok(sample) => {
            sampler.log.lock().add_sample(sample, &host.config.snapshot, vm.geometry().page_bytes);
        }
        Err(error) => tracing::debug!(vm = %slot.key, %error, "cannot sample the accessed pages"),
    }
}
