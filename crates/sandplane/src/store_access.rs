//! Keeps a host whose S3 settings the store rejects from reporting ready.
//!
//! An outage is not a rejection: an agent must be able to restart and renew its lease during one.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::State;
use axum::middleware::{Next, from_fn_with_state};
use parking_lot::Mutex;
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_runtime::{ObjectStore, Request, Response, StoreError};
use tokio::sync::oneshot;

/// No object has this key, so a permitted GET transfers no data.
const PROBE_KEY: &str = "access-probe";
const FIRST_PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const PROBE_INTERVAL: Duration = Duration::from_secs(60);
/// Applies while the latest probe was rejected or got no answer.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// The reason why the host is not ready, if there is one. Clones share it.
#[derive(Clone)]
pub(crate) struct StoreAccess(Arc<Mutex<Option<String>>>);

impl StoreAccess {
    /// Probes `store` in the background. The receiver gets an error if the store rejects the first
    /// probe, and `Ok` if it accepts it, is unreachable or does not answer in time.
    pub(crate) fn watch(
        store: Arc<dyn ObjectStore>,
    ) -> (Self, oneshot::Receiver<Result<(), StoreError>>) {
        let cause = "the first request to the object store has not ended".to_owned();
        let access = Self(Arc::new(Mutex::new(Some(cause))));
        let (sender, receiver) = oneshot::channel();
        tokio::spawn(access.clone().run_probes(store, sender));
        (access, receiver)
    }

    /// Makes `/readyz` of `router` fail while the store rejects the host.
    pub(crate) fn add_readiness_check(self, router: Router) -> Router {
        router.layer(from_fn_with_state(self, check_readiness))
    }

    async fn run_probes(
        self,
        store: Arc<dyn ObjectStore>,
        first_result: oneshot::Sender<Result<(), StoreError>>,
    ) {
        let first_probe = tokio::time::timeout(FIRST_PROBE_TIMEOUT, probe_store(&*store));
        let mut result = first_probe.await.ok().flatten();
        self.record_result(result.clone().unwrap_or(Ok(())));
        // A host that has VMs does not wait for the result.
        first_result.send(result.clone().unwrap_or(Ok(()))).ok();
        loop {
            let interval = if result == Some(Ok(())) { PROBE_INTERVAL } else { RETRY_INTERVAL };
            tokio::time::sleep(interval).await;
            result = probe_store(&*store).await;
            if let Some(result) = result.clone() {
                self.record_result(result);
            }
        }
    }

    fn record_result(&self, result: Result<(), StoreError>) {
        let cause = result.err().map(|error| error.to_string());
        let previous_cause = std::mem::replace(&mut *self.0.lock(), cause.clone());
        if let Some(error) = cause.filter(|cause| Some(cause) != previous_cause.as_ref()) {
            tracing::error!(error, "the host is not ready; check the --s3-* settings");
        }
    }
}

/// Returns whether the store accepts the host, or `None` during an outage.
async fn probe_store(store: &dyn ObjectStore) -> Option<Result<(), StoreError>> {
    match store.get(PROBE_KEY, None).await {
        Ok(_) | Err(StoreError::NotFound) => Some(Ok(())),
        Err(error @ StoreError::Denied(_)) => Some(Err(error)),
        Err(_) => None,
    }
}

async fn check_readiness(
    State(access): State<StoreAccess>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    if request.uri().path() == "/readyz"
        && let Some(cause) = &*access.0.lock()
    {
        return Err(ErrorCode::Unavailable.with_message(cause));
    }
    Ok(next.run(request).await)
}
