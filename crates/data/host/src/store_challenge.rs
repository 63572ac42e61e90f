//! Proving that the host's object store is the cluster's, and not a copy, before a read from it replaces a pin or a VM.

use std::sync::Arc;
use std::time::Duration;

use sandplane_runtime::Backoff;

use crate::host::Host;

const INITIAL_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);
/// Covers a replica's PUT of the challenge, and this host's GET.
const CALL_TIMEOUT: Duration = Duration::from_secs(20);

/// Asks for a challenge whenever the host has found none under the current store id. Never completes.
pub(crate) async fn request_challenges(host: Arc<Host>) {
    let (engine, runtime) = (&host.engine, &host.runtime);
    loop {
        let mut backoff = Backoff::new(INITIAL_RETRY_DELAY, MAX_RETRY_DELAY);
        let mut attempt_count = 0;
        while let Some(store_id) = engine.get_store_id().filter(|_| !engine.has_passed_challenge())
        {
            if engine.has_cluster_marker().await == Ok(true) {
                let request = host.link.request_challenge(attempt_count, store_id, CALL_TIMEOUT);
                if let Err(error) = request.await {
                    tracing::debug!(%error, "cannot get a challenge of the object store; retrying");
                }
                attempt_count += 1;
            }
            backoff.wait(runtime).await;
        }
        host.health_monitor.challenge_signal.notified().await;
    }
}
