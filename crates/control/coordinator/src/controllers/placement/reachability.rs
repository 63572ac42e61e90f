//! Finding the hosts whose bindings cannot work: their advertised URL leads nowhere or to another
//! node, their certificate has expired, or they lack the token of the current node token.
//! Their streams still work, because a host opens its stream itself.

use std::time::Duration;

use futures::future::join_all;
use sandplane_lifecycle::{Host, HostHealth, LeaseState};
use sandplane_protocol::rpc::RpcError;
use sandplane_runtime::TransportError;
use sandplane_scheduler::health::NO_ANSWER;

use super::Observer;
use crate::hosts::url_probe::{MAX_BATCH_LENGTH, send_health_request};

const BATCH_INTERVAL: Duration = Duration::from_secs(10);
const ATTEMPT_COUNT: usize = 3;
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Checks the URLs of the live hosts in batches, while this replica leads. The answer of an unhealthy
/// host serves only as evidence that the leader's network works.
pub(super) async fn check_host_urls(observer: &Observer<'_>) {
    let mut start_index = 0;
    loop {
        observer.cluster.runtime.sleep(BATCH_INTERVAL).await;
        if !observer.cluster.is_leader() {
            continue;
        }
        let state = observer.cluster.read(Clone::clone);
        let hosts: Vec<_> =
            state.hosts().filter(|host| host.lease().state == LeaseState::Live).collect();
        // The batch wraps around, so that the last host is not compared only with itself.
        let batch = hosts.iter().cycle().skip(start_index % hosts.len().max(1));
        let batch: Vec<Host> =
            batch.take(hosts.len().min(MAX_BATCH_LENGTH)).map(|&it| it.clone()).collect();
        start_index = start_index % hosts.len().max(1) + batch.len();
        drop(state);
        check_batch(observer, &batch).await;
    }
}

async fn check_batch(observer: &Observer<'_>, hosts: &[Host]) {
    let results = join_all(hosts.iter().map(|host| check_url(observer, host))).await;
    let has_any_answered = results.iter().any(|it| matches!(it, Ok(()) | Err(RpcError::Remote(_))));
    let record_result = async |(host, result): (&Host, Result<(), RpcError>)| {
        let Err(error) = result else { return };
        // If no host answers, the leader's network may be at fault. But certificates expire together.
        let is_insecure = matches!(error, RpcError::Transport(TransportError::Insecure(_)));
        let is_in_use = observer.cluster.read(|state| {
            state.get_host(host.id()).is_some_and(|it| {
                it.lease().state == LeaseState::Live && it.health() == HostHealth::Healthy
            })
        });
        if (has_any_answered || is_insecure)
            && is_in_use
            && host.health() == HostHealth::Healthy
            && observer.is_stream_working(host)
        {
            tracing::warn!(host = %host.id(), url = host.url(), %error, "the host's URL does not work");
            observer.record_faults(host, NO_ANSWER).await;
        }
    };
    join_all(hosts.iter().zip(results).map(record_result)).await;
}

/// Fails if no attempt is accepted by the agent of `host`.
async fn check_url(observer: &Observer<'_>, host: &Host) -> Result<(), RpcError> {
    for _ in 1..ATTEMPT_COUNT {
        if send_health_request(observer.cluster, host).await.is_ok() {
            return Ok(());
        }
        observer.cluster.runtime.sleep(RETRY_DELAY).await;
    }
    send_health_request(observer.cluster, host).await
}
