//! Admission of API requests by class, so that no kind of request can use up another's permits.
//!
//! A request holds a permit of its class while the replica works on it, and gives it up when it
//! begins to wait for a host. From then on it counts against the limit of [`super::waiters`].

use std::cell::Cell;
use std::sync::Arc;

use axum::extract::State;
use axum::middleware::Next;
use http_body_util::BodyExt;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use sandplane_protocol::{ApiError, RequestLimit};
use sandplane_runtime::{Body, Request, Response};
use sandplane_testpoint::is_bug_planted;
use tokio::sync::OwnedSemaphorePermit;

use super::access::{Role, check_role};
use super::waiters::Waiters;
use crate::CoordinatorConfig;
use crate::node::Node;

/// Each export holds a copy of the whole state.
const MAX_CONCURRENT_BACKUPS: usize = 2;

tokio::task_local! {
    static REQUEST_PERMIT: Cell<Option<OwnedSemaphorePermit>>;
}

/// Numbers of refused requests, by class.
pub(crate) type RefusalCounts = Family<[(&'static str, &'static str); 1], Counter>;

/// The limits of one replica.
pub(crate) struct Admission {
    pub(super) resumes: RequestClass,
    pub(super) guest_requests: RequestClass,
    pub(super) session_requests: RequestClass,
    pub(super) operator_requests: RequestClass,
    pub(super) backups: RequestClass,
    pub(crate) waiters: Waiters,
    pub(crate) refusal_counts: RefusalCounts,
}

impl Admission {
    pub(crate) fn new(config: &CoordinatorConfig) -> Self {
        // The other half of the replica's queues is for the hosts' heartbeats and reports.
        let queue_share = config.replica.tuning.max_pending_operations.div_ceil(2);
        let compute_share = |divisor| config.max_requests.min(queue_share).div_ceil(divisor);
        let refusal_counts = RefusalCounts::default();
        let get_counter = |label| refusal_counts.get_or_create(&[("class", label)]).clone();
        let create_class = |label, max_count, description| RequestClass {
            limit: RequestLimit::new(max_count, description),
            refusal_count: get_counter(label),
        };
        Self {
            resumes: create_class("resume", compute_share(2), "resumes"),
            guest_requests: create_class("guest", compute_share(2), "guest requests"),
            session_requests: create_class("session", compute_share(4), "session requests"),
            operator_requests: create_class("operator", compute_share(8), "operator requests"),
            backups: create_class("backup", MAX_CONCURRENT_BACKUPS, "backups"),
            waiters: Waiters::new(config.max_requests, get_counter("waiting")),
            refusal_counts,
        }
    }
}

/// A limit on the open requests of one class. Clones share it.
#[derive(Clone)]
pub(super) struct RequestClass {
    limit: RequestLimit,
    refusal_count: Counter,
}

impl RequestClass {
    /// Returns a permit that counts as an open request until it is dropped, or `overloaded`.
    pub(super) fn admit_request(&self) -> Result<OwnedSemaphorePermit, ApiError> {
        self.limit.admit_request().inspect_err(|_| _ = self.refusal_count.inc())
    }
}

/// Middleware that runs a request of `role` with a permit of `class`, once the replica has caught up.
/// It is one layer, because each layer clones those below it for every request.
pub(super) async fn require_permit(
    State(state): State<Arc<(Arc<Node>, Role, RequestClass)>>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let (node, role, class) = &*state;
    check_role(&node.config.api_tokens, *role, &request)?;
    node.check_caught_up()?;
    let permit = Cell::new(Some(class.admit_request()?));
    Ok(REQUEST_PERMIT.scope(permit, next.run(request)).await)
}

/// Releases the permit that [`require_permit`] gave to the calling request, if it still has one.
pub(super) fn release_permit() {
    if !is_bug_planted("waiting_request_keeps_permit") {
        drop(REQUEST_PERMIT.try_with(Cell::take));
    }
}

/// Keeps `permit` until `body` is dropped, because a response occupies its connections until then.
pub(super) fn attach_permit(body: Body, permit: OwnedSemaphorePermit) -> Body {
    Body::new(body.map_frame(move |frame| {
        let _owned_by_body = &permit;
        frame
    }))
}
