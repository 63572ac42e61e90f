//! Deciding when a VM's background load moves to the elevated queue.
//!
//! An elevated load fills the host's link, which triples the time of a fault. That pays for a guest that
//! scans its data, but a first answer ends after a few faults. See `journal/running-vms-in-the-cache.md`.

use std::pin::pin;
use std::time::Duration;

use futures::future::select;
use parking_lot::Mutex;
use sandplane_runtime::{Instant, Runtime};

use crate::io::Signal;

/// A VM needs this many faults that the store had to serve.
const MIN_FAULT_COUNT: u32 = 3;
/// The first answer counts as complete after this time without such a fault. It exceeds most store reads.
const FAULT_PAUSE: Duration = Duration::from_millis(120);
/// Faults that continue for this long after the restore's start are a scan.
const MAX_FIRST_ANSWER_TIME: Duration = Duration::from_secs(1);

/// The causes of one VM's promotion.
pub(super) struct Promotion {
    runtime: Runtime,
    started_at: Instant,
    /// The number of faults that have read the store, and when the latest one started.
    faults: Mutex<(u32, Instant)>,
    fault_signal: Signal,
    /// Promotes the VM without a delay.
    pub(super) request: Signal,
}

impl Promotion {
    pub(super) fn new(runtime: Runtime) -> Self {
        let (started_at, faults) = (runtime.now(), Mutex::default());
        let (fault_signal, request) = Default::default();
        Self { runtime, started_at, faults, fault_signal, request }
    }

    /// Records that a fault starts to read the store. Returns whether there were [`MIN_FAULT_COUNT`] of those.
    pub(super) fn record_store_fault(&self) -> bool {
        let mut faults = self.faults.lock();
        *faults = (faults.0.saturating_add(1), self.runtime.now());
        let is_repeated = faults.0 >= MIN_FAULT_COUNT;
        if is_repeated {
            self.fault_signal.set();
        }
        is_repeated
    }

    pub(super) async fn wait_until_due(&self) {
        let compute_answer_end =
            || (self.faults.lock().1 + FAULT_PAUSE).min(self.started_at + MAX_FIRST_ANSWER_TIME);
        let wait_for_faults = async {
            self.fault_signal.wait_until_set().await;
            while self.runtime.now() < compute_answer_end() {
                self.runtime.sleep_until(compute_answer_end()).await;
            }
        };
        select(pin!(self.request.wait_until_set()), pin!(wait_for_faults)).await;
    }
}
