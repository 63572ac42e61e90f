//! Ties a request to the run in which it was sent.
//!
//! Requests and control operations reach a VM on separate connections. Without this, a request
//! that was sent before a freeze could be applied after the next run, under a newer epoch.

use std::sync::Arc;

use http::{HeaderMap, HeaderName, HeaderValue};
use parking_lot::Mutex;
use sandplane_runtime::Request;

const RUN_NUMBER_HEADER: HeaderName = HeaderName::from_static("sandplane-run-number");

/// The number of the latest run that a driver started in one VM. Clones share it.
#[derive(Clone, Default)]
pub struct LatestRun(Arc<Mutex<Option<u64>>>);

impl LatestRun {
    /// Records the result of [`Control::run`](crate::Control::run).
    pub fn set_number(&self, run_number: u64) {
        *self.0.lock() = Some(run_number);
    }

    /// Makes the guest refuse `request` in any other run. It replaces a client's own header.
    pub fn tag_request(&self, request: &mut Request) {
        match *self.0.lock() {
            Some(number) => {
                request.headers_mut().insert(RUN_NUMBER_HEADER, HeaderValue::from(number))
            }
            None => request.headers_mut().remove(RUN_NUMBER_HEADER),
        };
    }
}

/// Returns the run in which a request with `headers` was sent, if its driver started that run.
pub fn get_run_number(headers: &HeaderMap) -> Option<u64> {
    headers.get(RUN_NUMBER_HEADER)?.to_str().ok()?.parse().ok()
}
