//! The router's connection to one cell: the health of its replicas, and its limit on open requests.

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{self, Either};
use http::HeaderValue;
use http_body::{Frame, SizeHint};
use parking_lot::Mutex;
use sandplane_lifecycle::CellNumber;
use sandplane_protocol::api::{self, CLUSTER_HEADER, CellMember};
use sandplane_protocol::json::read_body;
use sandplane_protocol::proxy::{rewrite_request, rewrite_response};
use sandplane_protocol::tunnel::UpgradeRequest;
use sandplane_protocol::{ApiError, ErrorCode, RequestLimit};
use sandplane_runtime::{Body, Instant, Request, Response, Runtime, TransportError};
use tokio::sync::{Notify, OwnedSemaphorePermit};

use crate::message::{BufferedRequest, BufferedResponse};

/// After this long without the answer to a probe, other replicas are preferred.
const SLOW_PROBE_TIME: Duration = Duration::from_secs(1);
/// After this long, the replica's open requests fail, and it gets no new one.
pub(crate) const PROBE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_RESPONSE_BYTES: usize = 64 << 20;
/// `/cells/{number}`
const CELL_PREFIX_SEGMENT_COUNT: usize = 2;

/// The result of a replica's latest probe. The best sorts first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Health {
    Ready,
    /// It has not been probed, or the present probe is late.
    #[default]
    Slow,
    /// It has refused the connection, or answered with an error.
    Failing,
    Silent,
}

/// Who has chosen the cell of a request.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Target {
    Routed,
    /// The caller, with the path prefix `/cells/{number}`.
    Explicit,
}

#[derive(Default)]
struct Replica {
    url: String,
    /// With the start of the probe in progress.
    health: Mutex<(Health, Option<Instant>)>,
    silence: Arc<Notify>,
}

pub(crate) struct Cell {
    pub(crate) number: CellNumber,
    pub(crate) member: CellMember,
    runtime: Runtime,
    replicas: Vec<Replica>,
    next_replica_index: AtomicUsize,
    limit: RequestLimit,
    /// The latest answer to a probe.
    status: Mutex<Option<api::Cell>>,
}

impl Cell {
    pub(crate) fn new(
        runtime: Runtime,
        number: CellNumber,
        member: CellMember,
        max_requests: usize,
    ) -> Self {
        let replicas =
            member.urls.iter().map(|url| Replica { url: url.clone(), ..Replica::default() });
        Self {
            number,
            replicas: replicas.collect(),
            member,
            runtime,
            next_replica_index: AtomicUsize::new(0),
            limit: RequestLimit::new(max_requests, "requests from this router to one cell"),
            status: Mutex::default(),
        }
    }

    fn get_health(&self, replica: &Replica) -> Health {
        let (health, probe_start) = *replica.health.lock();
        let is_late = probe_start.is_some_and(|start| self.runtime.now() - start > SLOW_PROBE_TIME);
        if is_late { health.max(Health::Slow) } else { health }
    }

    /// Returns a key by which the cells that can best create a session sort first.
    pub(crate) fn get_rank(&self) -> (bool, Health) {
        let health = self.replicas.iter().map(|replica| self.get_health(replica)).min();
        let health = health.unwrap_or(Health::Silent);
        let is_open = self.status.lock().as_ref().is_some_and(|status| status.is_open);
        (!is_open || health > Health::Slow, health)
    }

    pub(crate) fn may_hold_foreign_ids(&self) -> bool {
        self.status.lock().as_ref().is_some_and(|status| status.may_hold_foreign_ids)
    }

    /// Sends `request` for `/v1/cell` to one replica, and records its health.
    pub(crate) async fn probe_replica(
        &self,
        index: usize,
        request: &BufferedRequest,
    ) -> Option<api::Cell> {
        let replica = &self.replicas[index];
        replica.health.lock().1 = Some(self.runtime.now());
        let probe = async {
            let request = self.address_request(request.to_request()?, 0, replica)?;
            let response =
                self.runtime.send(request).await.map_err(|error| self.describe_failure(error))?;
            buffer_response(response).await?.decode::<api::Cell>()
        };
        let (health, result) = match self.runtime.timeout(PROBE_TIMEOUT, probe).await {
            Ok(result) => (if result.is_ok() { Health::Ready } else { Health::Failing }, result),
            Err(error) => (Health::Silent, Err(self.describe_failure(error))),
        };
        let (previous_health, _) = std::mem::replace(&mut *replica.health.lock(), (health, None));
        match &result {
            Ok(status) => *self.status.lock() = Some(status.clone()),
            Err(error) if health != previous_health => {
                tracing::warn!(cell = %self.number, url = replica.url, %error, "a probe has failed");
            }
            Err(_) => {}
        }
        if health == Health::Silent {
            replica.silence.notify_waiters();
        }
        result.ok()
    }

    pub(crate) fn describe_failure(&self, cause: impl std::fmt::Display) -> ApiError {
        ErrorCode::Unavailable
            .with_message(format_args!("cell {} is unavailable: {cause}", self.number))
    }

    fn describe_silence(&self) -> ApiError {
        self.describe_failure(format_args!("a probe had no answer for {PROBE_TIMEOUT:?}"))
    }

    /// Returns the replicas that may get a request, the healthiest first. Equal ones take turns, so a
    /// client's hedge reaches another.
    fn rank_replicas(&self, target: Target) -> Vec<&Replica> {
        let mut replicas =
            Vec::from_iter(self.replicas.iter().map(|replica| (self.get_health(replica), replica)));
        replicas.retain(|(health, _)| *health != Health::Silent || target == Target::Explicit);
        replicas.sort_by_key(|(health, _)| *health);
        let best_count = replicas.iter().take_while(|(health, _)| *health == replicas[0].0).count();
        let turn = self.next_replica_index.fetch_add(1, Ordering::Relaxed);
        replicas[..best_count].rotate_left(turn % best_count.max(1));
        replicas.into_iter().map(|(_, replica)| replica).collect()
    }

    fn address_request(
        &self,
        request: Request,
        segment_count: usize,
        replica: &Replica,
    ) -> Result<Request, ApiError> {
        let credentials = request.headers().get(http::header::AUTHORIZATION).cloned();
        let mut request = rewrite_request(request, segment_count, &replica.url)?;
        let cluster = HeaderValue::from_str(self.member.cluster.as_str());
        let headers = request.headers_mut();
        headers.insert(CLUSTER_HEADER, cluster.map_err(|error| self.describe_failure(error))?);
        headers.extend(credentials.map(|value| (http::header::AUTHORIZATION, value)));
        Ok(request)
    }

    /// Runs `operation`, which uses `replica`, until that falls silent.
    async fn run_until_silent<T>(
        &self,
        replica: &Replica,
        operation: impl Future<Output = T>,
    ) -> Result<T, ApiError> {
        match future::select(pin!(operation), pin!(replica.silence.notified())).await {
            Either::Left((output, _)) => Ok(output),
            Either::Right(_) => Err(self.describe_silence()),
        }
    }

    /// Runs `operation`, which reaches the cell by other means, as one of its open requests.
    pub(crate) async fn run_admitted<T>(
        &self,
        operation: impl Future<Output = Result<T, ApiError>>,
    ) -> Result<T, ApiError> {
        let _permit = self.limit.admit_request()?;
        let replica =
            *self.rank_replicas(Target::Routed).first().ok_or_else(|| self.describe_silence())?;
        self.run_until_silent(replica, operation).await?
    }

    /// Like [`Self::forward`], for one of several steps, whose failure says nothing about the others.
    pub(crate) async fn exchange(
        &self,
        request: &BufferedRequest,
    ) -> Result<BufferedResponse, ApiError> {
        self.forward(request).await.map_err(|error| match error.code {
            ErrorCode::NotForwarded => ErrorCode::Unavailable.with_message(error),
            _ => error,
        })
    }

    /// Delivers `request` at most once: a second delivery could follow a refusal, or undo a later request.
    /// Fails with `not_forwarded` if no replica has received it.
    pub(crate) async fn forward(
        &self,
        request: &BufferedRequest,
    ) -> Result<BufferedResponse, ApiError> {
        let _permit = self.limit.admit_request()?;
        let mut connection_error = None;
        for replica in self.rank_replicas(Target::Routed) {
            let request = self.address_request(request.to_request()?, 0, replica)?;
            let attempt = async { Ok(buffer_response(self.runtime.send(request).await?).await) };
            match self.run_until_silent(replica, attempt).await? {
                Ok(result) => return result,
                Err(error @ TransportError::Interrupted(_)) => {
                    return Err(self.describe_failure(error));
                }
                Err(error) => connection_error = Some(self.record_connection_error(replica, error)),
            }
        }
        Err(mark_not_forwarded(connection_error.unwrap_or_else(|| self.describe_silence())))
    }

    fn record_connection_error(&self, replica: &Replica, error: TransportError) -> ApiError {
        let health = &mut replica.health.lock().0;
        *health = Health::Failing.max(*health);
        self.describe_failure(error)
    }

    /// Forwards a request and its response without buffering, or relays its tunnel.
    pub(crate) async fn stream(
        &self,
        request: Request,
        target: Target,
    ) -> Result<Response, ApiError> {
        let permit = self.limit.admit_request()?;
        let replicas = self.rank_replicas(target);
        let replica =
            *replicas.first().ok_or_else(|| mark_not_forwarded(self.describe_silence()))?;
        let upgrade = UpgradeRequest::from_request(&request);
        let segment_count = if target == Target::Explicit { CELL_PREFIX_SEGMENT_COUNT } else { 0 };
        let attempt = self.runtime.send(self.address_request(request, segment_count, replica)?);
        let silence = match target {
            Target::Routed => replica.silence.clone().notified_owned().left_future(),
            Target::Explicit => future::pending().right_future(),
        };
        let (silence, silence_error) = (Box::pin(silence), self.describe_silence());
        let result = match target {
            Target::Routed => self.run_until_silent(replica, attempt).await?,
            Target::Explicit => attempt.await,
        };
        let mut response = result.map_err(|error| match error {
            TransportError::Interrupted(_) => self.describe_failure(error),
            _ => mark_not_forwarded(self.record_connection_error(replica, error)),
        })?;
        if let Some(tunnel) = upgrade.and_then(|upgrade| upgrade.into_tunnel(&mut response)) {
            let relay = tunnel.relay(self.runtime.clone(), vec![self.limit.clone()], || true);
            // Dropping the relay resets both connections.
            let relay = future::select(Box::pin(relay), silence);
            self.runtime.spawn_detached(relay.map(move |_| drop(permit)));
            return Ok(rewrite_response(response));
        }
        let failure = Some(silence.map(|()| silence_error));
        Ok(rewrite_response(response)
            .map(|body| Body::new(StreamedBody { body, failure, _permit: permit })))
    }
}

/// The body of a forwarded response. It fails if it waits for a frame after `failure` has completed.
struct StreamedBody<F> {
    body: Body,
    failure: Option<F>,
    _permit: OwnedSemaphorePermit,
}

impl<F: Future<Output = ApiError> + Unpin> http_body::Body for StreamedBody<F> {
    type Data = bytes::Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Self::Data>, Self::Error>>> {
        if let Poll::Ready(frame) = Pin::new(&mut self.body).poll_frame(context) {
            return Poll::Ready(frame);
        }
        let Some(failure) = &mut self.failure else { return Poll::Ready(None) };
        let error = ready!(failure.poll_unpin(context));
        self.failure = None;
        Poll::Ready(Some(Err(axum::Error::new(error))))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

/// Tells the sender of a request that it was not applied.
pub(crate) fn mark_not_forwarded(error: ApiError) -> ApiError {
    if error.code == ErrorCode::Unavailable {
        ErrorCode::NotForwarded.with_message(error)
    } else {
        error
    }
}

pub(crate) async fn buffer_response(response: Response) -> Result<BufferedResponse, ApiError> {
    let (head, body) = rewrite_response(response).into_parts();
    let body = read_body(body, MAX_RESPONSE_BYTES).await;
    let body = body.map_err(|error| ErrorCode::Unavailable.with_message(error))?;
    Ok(BufferedResponse(http::Response::from_parts(head, body)))
}
