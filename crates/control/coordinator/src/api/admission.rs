//! Admission of API requests by class, so that no kind of request can use up another's permits.
//!
//! A request holds a permit of its class while the replica works on it, and gives it up when it
//! begins to wait for a host. From then on it counts against the limit of [`super::waiters`]. One
//! that finds no slot there after its commit keeps its permit. A wait for the object store counts only
//! against the limit of [`super::store_waits`].

use std::cell::RefCell;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{MatchedPath, State};
use axum::middleware::Next;
use http_body_util::BodyExt;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use sandplane_lifecycle::{PriorityClass, SessionId};
use sandplane_protocol::json::{MAX_JSON_BYTES, read_body};
use sandplane_protocol::response_fence::ResponseFence;
use sandplane_protocol::{ApiError, ErrorCode, RequestLimit};
use sandplane_runtime::{Body, Request, Response, Runtime};
use sandplane_testpoint::is_bug_planted;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::access::{Role, authorize_request};
use super::scope::{confirm_key, run_as};
use super::store_waits::{StoreSlots, StoreWaitClass, StoreWaits};
use super::waiters::{Priority, Waiter, Waiters};
use crate::CoordinatorConfig;
use crate::backlog::CommandKind;
use crate::node::Node;

/// Each export holds a copy of the whole state.
const MAX_CONCURRENT_BACKUPS: usize = 2;
/// Limit on the items of one batch request that are in progress or wait for a host.
const MAX_OPEN_BATCH_ITEMS: usize = 256;
/// Limit on the items of all batch requests that are being committed. It is too low for a
/// [backlog](crate::backlog), so batches slow down instead of causing refusals.
const MAX_COMMITTING_BATCH_ITEMS: usize = 64;
const MAX_CONCURRENT_SCANS: usize = 1;
/// Each holds a body of up to 1 MiB.
const MAX_REFUSED_BATCH_READS: usize = 256;
const ITEM_PERMIT_TIMEOUT: Duration = Duration::from_secs(5);
/// A batch request counts as `max_requests` divided by this many waits for the store, in addition to its items.
const BATCH_STORE_SLOT_DIVISOR: usize = 128;
/// A batch request waits for the store once the archive lags by this much.
const BATCH_STALL_DURATION: Duration = Duration::from_secs(1);

tokio::task_local! {
    static REQUEST_SLOTS: RefCell<RequestSlots>;
}

/// What one request holds of the limits.
#[derive(Default)]
struct RequestSlots {
    permit: Option<OwnedSemaphorePermit>,
    waiter: Option<Waiter>,
    /// Whether its permit is of the half that batch sessions cannot use.
    is_class_busy: bool,
    /// The limit in which it can wait for the store.
    store_waits: Option<(Arc<StoreWaits>, StoreWaitClass)>,
    store_slots: Option<StoreSlots>,
    /// Has the permit that it has given up for a wait for the store.
    permit_source: Option<Arc<Semaphore>>,
}

impl RequestSlots {
    fn begin_store_wait(&mut self, slot_count: usize) -> Result<(), ApiError> {
        let Some((waits, class)) = &self.store_waits else { return Ok(()) };
        if self.store_slots.is_none() {
            self.store_slots = Some(waits.take_slots(*class, slot_count).ok_or_else(|| {
                // The request may be committed.
                ErrorCode::Unavailable.with_message("too many requests wait for the object store")
            })?);
        }
        if let Some(permit) = self.permit.take() {
            self.permit_source = Some(permit.semaphore().clone());
        }
        self.waiter = None;
        Ok(())
    }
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
    pub(super) batch_requests: RequestClass,
    pub(super) max_open_batch_items: usize,
    item_permits: Arc<Semaphore>,
    /// For reading the ids of the refused batches of evictions.
    pub(super) refused_batch_permits: Semaphore,
    /// For the lists that can scan all sessions.
    pub(super) scan_permits: Arc<Semaphore>,
    /// Reads for keys that the replica does not know. Anybody can cause them.
    pub(super) key_lookups: RequestClass,
    batch_refusal_count: Counter,
    pub(crate) waiters: Arc<Waiters>,
    pub(crate) store_waits: Arc<StoreWaits>,
    store_refusal_count: Counter,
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
            is_resume: false,
        };
        Self {
            resumes: RequestClass {
                is_resume: true,
                ..create_class("resume", compute_share(2), "resumes")
            },
            guest_requests: create_class("guest", compute_share(2), "guest requests"),
            session_requests: create_class("session", compute_share(4), "session requests"),
            operator_requests: create_class("operator", compute_share(8), "operator requests"),
            backups: create_class("backup", MAX_CONCURRENT_BACKUPS, "backups"),
            batch_requests: create_class("batch_request", compute_share(64), "batch requests"),
            max_open_batch_items: compute_share(4).clamp(1, MAX_OPEN_BATCH_ITEMS),
            item_permits: Arc::new(Semaphore::new(MAX_COMMITTING_BATCH_ITEMS)),
            refused_batch_permits: Semaphore::new(MAX_REFUSED_BATCH_READS),
            scan_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_SCANS)),
            key_lookups: create_class("key", compute_share(8), "lookups of unknown keys"),
            batch_refusal_count: get_counter("batch"),
            waiters: Waiters::new(config.max_requests, get_counter("waiting")),
            store_waits: StoreWaits::new(config.max_requests),
            store_refusal_count: get_counter("waiting"),
            refusal_counts,
        }
    }

    /// Returns the counter of the commands that a standing backlog refuses.
    pub(crate) fn get_backlog_refusal_count(&self) -> Counter {
        self.refusal_counts.get_or_create(&[("class", "backlog")]).clone()
    }
}

/// A limit on the open requests of one class. Clones share it.
#[derive(Clone)]
pub(super) struct RequestClass {
    pub(super) limit: RequestLimit,
    refusal_count: Counter,
    /// Whether a refusal counts as a failed resume.
    is_resume: bool,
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
    mut request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let (node, role, class) = &*state;
    let principal = authorize_request(*role, &mut request)?;
    let permit = node.check_caught_up().and_then(|()| class.admit_request());
    if permit.is_err() && class.is_resume {
        node.resume_times.failure_count.inc();
    }
    let wait_class =
        if *role == Role::Operator { StoreWaitClass::Operator } else { StoreWaitClass::Client };
    let slots = RequestSlots {
        permit: Some(permit?),
        is_class_busy: class.limit.is_half_exceeded(),
        store_waits: Some((node.admission.store_waits.clone(), wait_class)),
        ..RequestSlots::default()
    };
    let key_fence = principal.create_key_fence(node);
    if let Some(fence) = &key_fence {
        request = confine_body(request, fence).await?;
    }
    // The check of a key waits for a quorum read, behind the backlog. A refusal must not.
    let open_command = (class.is_resume && principal.list_key_hashes().next().is_some())
        .then(|| node.backlog.admit_command(CommandKind::Resume, false, node.runtime.now()))
        .transpose()
        .inspect_err(|_| _ = node.resume_times.failure_count.inc())?;
    principal.confirm_key(node).await?;
    drop(open_command);
    let response =
        REQUEST_SLOTS.scope(RefCell::new(slots), run_as(principal, next.run(request))).await;
    // The response can show a later state than the check did, such as the binding of a later epoch.
    check_key_fence(key_fence.as_ref()).map(|()| response)
}

/// Fails once `key_fence` has closed.
pub(super) fn check_key_fence(key_fence: Option<&ResponseFence>) -> Result<(), ApiError> {
    if key_fence.is_some_and(|fence| !fence.is_open()) {
        return Err(ErrorCode::Unavailable.with_message("the key was revoked during the request"));
    }
    Ok(())
}

/// Keeps the sender of `request` from holding back its body until after its key's revocation. A JSON body is read
/// before the key is confirmed. One for a guest is a stream, which ends once `key_fence` has closed.
async fn confine_body(request: Request, key_fence: &ResponseFence) -> Result<Request, ApiError> {
    let route = request.extensions().get::<MatchedPath>();
    if route.is_some_and(|route| route.as_str().contains("/guest/")) {
        return Ok(request.map(|body| key_fence.guard_body(body)));
    }
    let (head, body) = request.into_parts();
    Ok(Request::from_parts(head, read_body(body, MAX_JSON_BYTES).await?.into()))
}

/// Runs one item of a batch request like a request of its own, except that it waits for its permit.
pub(super) async fn run_batch_item<T>(
    node: &Node,
    handler: impl Future<Output = Result<T, ApiError>>,
) -> Result<T, ApiError> {
    let permit = node.admission.item_permits.clone().acquire_owned();
    let Ok(Ok(permit)) = node.runtime.timeout(ITEM_PERMIT_TIMEOUT, permit).await else {
        node.admission.batch_requests.refusal_count.inc();
        return Err(ErrorCode::Overloaded.with_message(format_args!(
            "the item has waited behind other items for {ITEM_PERMIT_TIMEOUT:?}"
        )));
    };
    confirm_key(node).await?;
    let store_waits = Some((node.admission.store_waits.clone(), StoreWaitClass::Client));
    let slots = RequestSlots { permit: Some(permit), store_waits, ..RequestSlots::default() };
    REQUEST_SLOTS.scope(RefCell::new(slots), handler).await
}

/// Makes the calling batch request a wait for the store whenever the archive stalls. It never returns.
pub(super) async fn release_stalled_batch(node: &Node) -> Infallible {
    let slot_count = node.config.max_requests.div_ceil(BATCH_STORE_SLOT_DIVISOR);
    loop {
        node.runtime.sleep(BATCH_STALL_DURATION).await;
        if node.archive.get_lag(node.runtime.now()) >= BATCH_STALL_DURATION {
            // Without slots its items fail at once.
            with_slots(|slots| slots.begin_store_wait(slot_count)).ok();
        }
    }
}

fn with_slots<T>(access: impl FnOnce(&mut RequestSlots) -> T) -> T {
    REQUEST_SLOTS.with(|slots| access(&mut slots.borrow_mut()))
}

/// Gives `overloaded` to a batch session's request that has yet to reserve a wait, once half of its class's
/// permits or of the waiters' slots are taken.
pub(super) fn check_priority_class(
    node: &Node,
    get_class: impl FnOnce() -> Option<PriorityClass>,
) -> Result<(), ApiError> {
    let is_busy = with_slots(|slots| {
        slots.waiter.is_none() && (slots.is_class_busy || node.admission.waiters.is_half_full())
    });
    if is_busy && get_class() == Some(PriorityClass::Batch) {
        node.admission.batch_refusal_count.inc();
        return Err(ErrorCode::Overloaded.with_message(
            "batch sessions are refused while half of the request limits are in use",
        ));
    }
    Ok(())
}

/// Takes the slot in which the calling request will wait for `id`, or gives `overloaded`.
pub(super) fn reserve_wait(
    node: &Node,
    id: &SessionId,
    priority: Priority,
) -> Result<(), ApiError> {
    check_priority_class(node, || node.read(|state| Some(state.get_session(id)?.get_priority())))?;
    with_slots(|slots| {
        match &slots.waiter {
            Some(waiter) => waiter.set_priority(priority),
            None => slots.waiter = Some(node.admission.waiters.admit_waiter(id, priority)?),
        }
        Ok(())
    })
}

/// Exchanges the calling request's permit for its reserved slot or a free one, if there is one.
pub(super) fn begin_wait(node: &Node, id: &SessionId, priority: Priority) {
    with_slots(|slots| {
        if slots.waiter.is_none() {
            slots.waiter = node.admission.waiters.add_waiter(id, priority);
        }
        if slots.waiter.is_some() && !is_bug_planted("waiting_request_keeps_permit") {
            (slots.permit, slots.store_slots) = (None, None);
        }
    });
}

/// Takes the slot in which the calling create will wait for the store, or gives `overloaded`.
pub(super) fn reserve_store_wait(node: &Node, priority: PriorityClass) -> Result<(), ApiError> {
    let admission = &node.admission;
    let (class, refusal_count) = match priority {
        PriorityClass::Batch => (StoreWaitClass::BatchCreate, &admission.batch_refusal_count),
        _ => (StoreWaitClass::Create, &admission.store_refusal_count),
    };
    let Some(store_slots) = admission.store_waits.take_slots(class, 1) else {
        refusal_count.inc();
        return Err(ErrorCode::Overloaded.with_message(format_args!(
            "too many requests wait for the object store to create a session of priority {priority}"
        )));
    };
    with_slots(|slots| slots.store_slots = Some(store_slots));
    Ok(())
}

/// Exchanges what the calling request holds for a slot among the waits for the store, or gives `unavailable`.
/// It precedes each such wait that a request can reach, and does nothing outside a request.
pub(crate) fn begin_store_wait() -> Result<(), ApiError> {
    REQUEST_SLOTS.try_with(|slots| slots.borrow_mut().begin_store_wait(1)).unwrap_or(Ok(()))
}

/// Takes the permit that [`begin_store_wait`] has given up, if any. It precedes each commit.
pub(crate) async fn reacquire_permit(runtime: &Runtime) -> Result<(), ApiError> {
    let source = REQUEST_SLOTS.try_with(|slots| slots.borrow_mut().permit_source.take());
    let Ok(Some(source)) = source else { return Ok(()) };
    let Ok(Ok(permit)) = runtime.timeout(ITEM_PERMIT_TIMEOUT, source.acquire_owned()).await else {
        return Err(ErrorCode::Overloaded.with_message(format_args!(
            "the request has waited behind other requests for {ITEM_PERMIT_TIMEOUT:?}"
        )));
    };
    with_slots(|slots| slots.permit = Some(permit));
    Ok(())
}

/// Releases the calling request's permit and its slot among the waiters.
pub(super) fn release_slots() {
    drop(with_slots(std::mem::take));
}

/// Keeps `permit` until `body` is dropped, because a response occupies its connections until then.
pub(super) fn attach_permit(body: Body, permit: OwnedSemaphorePermit) -> Body {
    Body::new(body.map_frame(move |frame| {
        let _owned_by_body = &permit;
        frame
    }))
}
