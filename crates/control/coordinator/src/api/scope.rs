//! Confining a request to its tenant (R41).
//!
//! The name in a request's path is qualified before the request is routed, so no handler can receive
//! another tenant's. A handler passes each name of a body or a query through [`qualify_name`], and each
//! name of its response through [`to_visible_name`].

use std::sync::Arc;

use axum::Router;
use http::{Method, Uri};
use percent_encoding::percent_decode_str;
use sandplane_lifecycle::{ApiKey, KeyHash, ScopedName, SessionId, TENANT_SEPARATOR, TenantName};
use sandplane_protocol::api::ON_BEHALF_OF_HEADER;
use sandplane_protocol::response_fence::ResponseFence;
use sandplane_protocol::{ApiError, ErrorCode, get_bearer_token};
use sandplane_runtime::Request;
use sandplane_testpoint::is_bug_planted;
use tower::{ServiceExt, service_fn};

use super::access::Principal;
use crate::controllers::expiry::{postpone_expiry_after, record_failed_request};
use crate::node::Node;

const SESSION_PREFIX: &str = "/v1/sessions/";
/// The paths whose next segment is a [`ScopedName`].
const SCOPED_PREFIXES: [&str; 3] = [SESSION_PREFIX, "/v1/snapshots/", "/v1/templates/"];
/// The calls that restart a session's timeout or retention without a resume, and can then wait for the store.
const USE_ROUTES: [&str; 5] = ["checkpoint", "expiry", "fork", "idle-timeout", "snapshots"];
/// The routes between nodes check their own tokens.
const NODE_PREFIX: &str = "/node/";

tokio::task_local! {
    static PRINCIPAL: Principal;
}

/// Adds the result of its authentication to each request for `router`, where the route's layer checks it.
pub(crate) fn add_authentication(node: Arc<Node>, router: Router) -> Router {
    let router = router.with_state(());
    Router::new().fallback_service(service_fn(move |mut request: Request| {
        let (node, router) = (node.clone(), Router::clone(&router));
        async move {
            let mut client_uri = None;
            if !request.uri().path().starts_with(NODE_PREFIX) {
                let authentication = authenticate_request(&node, &mut request).await;
                client_uri = authentication.is_ok().then(|| request.uri().clone());
                request.extensions_mut().insert(authentication);
            }
            let used_uri = client_uri.as_ref().filter(|uri| is_session_use(request.method(), uri));
            let call = router.oneshot(request);
            let result = match used_uri.and_then(parse_session_id) {
                Some(id) => Box::pin(postpone_expiry_after(&node, id, call)).await,
                None => call.await,
            };
            result.inspect(|response| {
                let code = response.extensions().get::<ErrorCode>();
                let failed_uri =
                    client_uri.filter(|_| code.is_some_and(|code| code.is_transient()));
                if let Some(id) = failed_uri.as_ref().and_then(parse_session_id) {
                    record_failed_request(&node, id);
                }
            })
        }
    }))
}

/// Returns whether a request for a session is one of [`USE_ROUTES`].
fn is_session_use(method: &Method, uri: &Uri) -> bool {
    let route = uri.path().strip_prefix(SESSION_PREFIX).and_then(|rest| rest.split_once('/'));
    method == Method::POST && route.is_some_and(|(_, route)| USE_ROUTES.contains(&route))
}

/// Returns the session of a qualified path.
fn parse_session_id(uri: &Uri) -> Option<SessionId> {
    let name = uri.path().strip_prefix(SESSION_PREFIX)?.split('/').next()?;
    percent_decode_str(name).decode_utf8_lossy().parse().ok()
}

async fn authenticate_request(node: &Node, request: &mut Request) -> Result<Principal, ApiError> {
    super::cells::check_cluster_header(node, request.headers())?;
    let presented = get_bearer_token(request.headers())?;
    let mut principal = Principal::authenticate(node, presented).await?;
    if let Some(value) = request.headers().get(ON_BEHALF_OF_HEADER) {
        let hash = String::from_utf8_lossy(value.as_bytes()).parse().map_err(|error| {
            ErrorCode::InvalidRequest.with_message(format_args!("{ON_BEHALF_OF_HEADER}: {error}"))
        })?;
        principal.delegating_key = Some(hash);
    }
    if let Some(tenant) = &principal.tenant {
        qualify_path(request.uri_mut(), tenant)?;
    }
    Ok(principal)
}

fn reject_foreign_name(name: impl std::fmt::Display, tenant: &TenantName) -> ApiError {
    ErrorCode::NotFound.with_message(format_args!("{name} does not exist in tenant {tenant}"))
}

fn qualify_path(uri: &mut Uri, tenant: &TenantName) -> Result<(), ApiError> {
    let split_path = |prefix: &'static str| Some((prefix, uri.path().strip_prefix(prefix)?));
    let Some((prefix, rest)) = SCOPED_PREFIXES.into_iter().find_map(split_path) else {
        return Ok(());
    };
    let name = percent_decode_str(rest.split('/').next().unwrap_or_default()).decode_utf8_lossy();
    match name.split_once(TENANT_SEPARATOR) {
        Some((owner, _))
            if owner != tenant.as_str() && !is_bug_planted("r41_qualified_path_is_trusted") =>
        {
            return Err(reject_foreign_name(name, tenant));
        }
        None if !tenant.is_default() => {
            let query = uri.query().map(|query| format!("?{query}")).unwrap_or_default();
            let qualified = format!("{prefix}{tenant}{TENANT_SEPARATOR}{rest}{query}").parse();
            *uri = qualified.map_err(|error| ErrorCode::InvalidRequest.with_message(error))?;
        }
        _ => {}
    }
    Ok(())
}

/// Runs `handler` as a request of `principal`.
pub(super) fn run_as<F: Future>(
    principal: Principal,
    handler: F,
) -> impl Future<Output = F::Output> {
    PRINCIPAL.scope(principal, handler)
}

/// Returns the tenant to which the calling request is confined.
pub(super) fn get_tenant() -> Option<TenantName> {
    PRINCIPAL.with(|principal| principal.tenant.clone())
}

/// Returns the key of the calling request.
pub(super) fn get_key() -> Option<Arc<ApiKey>> {
    PRINCIPAL.with(|principal| principal.key.as_ref().map(|(_, key)| key.clone()))
}

/// Returns the ids of the calling request's keys, if there is such a request.
pub(super) fn get_key_ids() -> [Option<u64>; 2] {
    let get_ids = |principal: &Principal| {
        let mut ids = principal.list_key_hashes().map(KeyHash::to_key_id);
        [ids.next(), ids.next()]
    };
    PRINCIPAL.try_with(get_ids).unwrap_or_default()
}

/// See [`Principal::confirm_key`].
pub(super) async fn confirm_key(node: &Node) -> Result<(), ApiError> {
    PRINCIPAL.with(Principal::clone).confirm_key(node).await
}

/// See [`Principal::create_key_fence`].
pub(super) fn create_key_fence(node: &Arc<Node>) -> Option<ResponseFence> {
    PRINCIPAL.with(|principal| principal.create_key_fence(node))
}

/// Returns the stored form of the calling request's `name`, or `not_found` for another tenant's.
pub(super) fn qualify_name<N: ScopedName>(name: &N) -> Result<N, ApiError> {
    let Some(tenant) = get_tenant() else { return Ok(name.clone()) };
    let name = name.qualify(&tenant).map_err(|error| {
        ErrorCode::InvalidRequest
            .with_message(format_args!("{error}; the tenant's name counts toward the length"))
    })?;
    if name.get_tenant() == tenant { Ok(name) } else { Err(reject_foreign_name(name, &tenant)) }
}

/// Returns the form in which the calling request's sender knows the stored `name`.
pub(super) fn to_visible_name<N: ScopedName>(name: &N) -> N {
    let is_confined = PRINCIPAL.try_with(|principal| principal.tenant.is_some());
    if is_confined.unwrap_or(false) { name.to_unqualified() } else { name.clone() }
}
