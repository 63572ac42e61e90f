//! The public HTTP API.

pub(crate) mod access;
mod activity;
pub(crate) mod admission;
mod batch;
mod binding_probe;
mod capacity;
mod cells;
mod checkpoint;
mod cluster;
pub(crate) mod conversions;
mod fleet;
mod forks;
mod guest_proxy;
mod hosts;
mod inspection;
mod listing;
mod migration;
mod network;
pub(crate) mod problems;
mod replies;
mod resume;
mod rollbacks;
pub(crate) mod scope;
mod sessions;
mod settings;
mod snapshots;
mod store;
mod store_waits;
mod tenant_copies;
mod tenants;
mod uploads;
mod verification;
pub(crate) mod wait;
mod waiters;

use std::sync::Arc;

use axum::middleware::from_fn_with_state;
use axum::routing::{any, get, post, put};
use axum::{Json, Router};
use sandplane_lifecycle::{Accepted, Command};
use sandplane_protocol::ApiError;
use sandplane_protocol::api::{BatchItem, CreateSession, DeleteItem, EvictItem};
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};

use self::access::{Role, require_role};
use self::admission::{RequestClass, require_permit};
use self::conversions::to_api_error;
use crate::handle::ARCHIVE_TIMEOUT;
use crate::node::Node;

#[derive(OpenApi)]
#[openapi(
    info(title = "Sandplane", description = "Long-lived sandboxes that are evicted when idle and resume on any host."),
    security(("api_token" = [])),
    paths(
        sessions::create_session, listing::list_sessions, sessions::get_session,
        sessions::delete_session, resume::resume_session, sessions::evict_session,
        sessions::checkpoint_session, sessions::set_idle_timeout, sessions::set_max_unsaved_age,
        network::set_network_policy, sessions::set_expiry,
        batch::create_sessions, batch::evict_sessions, batch::delete_sessions,
        rollbacks::set_rollback_policy, rollbacks::confirm_zone_lost,
        verification::verify_session, verification::report_snapshot_damage,
        verification::report_template_damage, migration::migrate_session, forks::fork_session, snapshots::create_snapshot,
        snapshots::list_snapshots, snapshots::get_snapshot, snapshots::delete_snapshot,
        hosts::list_hosts, hosts::drain_host, hosts::undrain_host,
        hosts::confirm_host_lost, hosts::remove_host, cluster::list_templates, cluster::add_template, cluster::update_tags,
        cluster::get_cluster, fleet::export_backup, fleet::compare_vms, fleet::verify_host,
        inspection::get_session_history, inspection::get_overview, uploads::list_uploads,
        activity::get_activity,
        store::get_store_status, store::seal_timeline, store::open_timeline, store::abandon_timeline,
        tenants::get_own_tenant, tenants::list_own_key_hashes, tenants::list_tenants, tenants::get_tenant, tenants::set_tenant,
        tenants::delete_tenant, tenants::list_keys, tenants::add_key, tenants::revoke_key,
        cells::get_cell, cells::apply_step, cells::export_ids, cells::locate_session,
        cells::get_name_fence, cells::advance_name_fence,
        tenant_copies::get_tenant_catalog, tenant_copies::set_tenant_closed, tenant_copies::record_removals,
        tenant_copies::fence_tags, tenant_copies::check_tenant_name, tenant_copies::apply_withdrawal,
    )
)]
struct ApiDocument;

pub(crate) fn create_router(node: &Arc<Node>) -> Router {
    let admission = &node.admission;
    let admit = |role, class: &RequestClass| {
        from_fn_with_state(Arc::new((node.clone(), role, class.clone())), require_permit)
    };
    let require = |role| from_fn_with_state((node.clone(), role), require_role);
    let resume_routes = Router::new()
        .route("/v1/sessions/{id}/resume", post(resume::resume_session))
        .route("/v1/sessions/{id}/guest/", any(guest_proxy::proxy_guest_request))
        .route("/v1/sessions/{id}/guest/{*path}", any(guest_proxy::proxy_guest_request))
        .route_layer(admit(Role::Client, &admission.resumes));
    let batch_routes = Router::new()
        .route(CreateSession::PATH, post(batch::create_sessions))
        .route(DeleteItem::PATH, post(batch::delete_sessions))
        .route_layer(admit(Role::Client, &admission.batch_requests));
    let batch_routes = batch_routes.route(
        EvictItem::PATH,
        post(batch::evict_sessions)
            .route_layer(admit(Role::Client, &admission.batch_requests))
            .route_layer(from_fn_with_state(node.clone(), batch::record_refused_evictions)),
    );
    let client_routes = Router::new()
        .route("/v1/sessions", post(sessions::create_session).get(listing::list_sessions))
        .route("/v1/sessions/{id}", get(sessions::get_session).delete(sessions::delete_session))
        .route("/v1/sessions/{id}/history", get(inspection::get_session_history))
        .route("/v1/cell/sessions/{id}", get(cells::locate_session))
        .route(
            "/v1/cell/snapshot-fences/{name}",
            get(cells::get_name_fence).post(cells::advance_name_fence),
        )
        .route("/v1/sessions/{id}/evict", post(sessions::evict_session))
        .route("/v1/sessions/{id}/idle-timeout", post(sessions::set_idle_timeout))
        .route("/v1/sessions/{id}/max-unsaved-age", post(sessions::set_max_unsaved_age))
        .route("/v1/sessions/{id}/rollback-policy", post(rollbacks::set_rollback_policy))
        .route("/v1/sessions/{id}/expiry", post(sessions::set_expiry))
        .route("/v1/sessions/{id}/network", put(network::set_network_policy))
        .route("/v1/sessions/{id}/checkpoint", post(sessions::checkpoint_session))
        .route("/v1/sessions/{id}/fork", post(forks::fork_session))
        .route("/v1/sessions/{id}/snapshots", post(snapshots::create_snapshot))
        .route("/v1/snapshots", get(snapshots::list_snapshots))
        .route(
            "/v1/snapshots/{name}",
            get(snapshots::get_snapshot).delete(snapshots::delete_snapshot),
        )
        .route("/v1/templates", get(cluster::list_templates))
        .route("/v1/tenant", get(tenants::get_own_tenant))
        .route("/v1/tenant/key-hashes", get(tenants::list_own_key_hashes))
        .route("/v1/cluster", get(cluster::get_cluster))
        .route_layer(admit(Role::Client, &admission.session_requests))
        .merge(resume_routes)
        .merge(batch_routes)
        .route(
            "/v1/templates/{name}/tags",
            post(cluster::update_tags)
                .route_layer(admit(Role::TemplateOwner, &admission.session_requests)),
        )
        .route(
            "/v1/cell/template-fences/{name}",
            post(tenant_copies::fence_tags)
                .route_layer(admit(Role::TemplateOwner, &admission.session_requests)),
        )
        // Routers probe it, also during an overload.
        .route("/v1/cell", get(cells::get_cell).route_layer(require(Role::Client)))
        .route("/openapi.json", get(get_api_document).route_layer(require(Role::Client)));
    let operator_routes = Router::new()
        .route("/v1/sessions/{id}/verify", post(verification::verify_session))
        .route("/v1/snapshots/{name}/report-damage", post(verification::report_snapshot_damage))
        .route("/v1/templates/{name}/report-damage", post(verification::report_template_damage))
        .route("/v1/sessions/{id}/migrate", post(migration::migrate_session))
        .route("/v1/activity", get(activity::get_activity))
        .route("/v1/uploads", get(uploads::list_uploads))
        .route("/v1/store", get(store::get_store_status))
        .route("/v1/store/seal", post(store::seal_timeline))
        .route("/v1/store/open", post(store::open_timeline))
        .route("/v1/store/abandon", post(store::abandon_timeline))
        .route("/v1/hosts", get(hosts::list_hosts))
        .route("/v1/hosts/{id}/drain", post(hosts::drain_host))
        .route("/v1/hosts/{id}/undrain", post(hosts::undrain_host))
        .route("/v1/hosts/{id}/confirm-lost", post(hosts::confirm_host_lost))
        .route("/v1/hosts/{id}/remove", post(hosts::remove_host))
        .route("/v1/hosts/{id}/verify", post(fleet::verify_host))
        .route("/v1/zones/{zone}/confirm-lost", post(rollbacks::confirm_zone_lost))
        .route("/v1/hosts/{id}/vms", get(fleet::compare_vms))
        .route("/v1/templates", post(cluster::add_template))
        .route("/v1/cell", post(cells::apply_step))
        .route("/v1/cell/exports/{number}", get(cells::export_ids))
        .route("/v1/cell/tenants", get(tenant_copies::get_tenant_catalog))
        .route(
            "/v1/cell/tenants/{name}",
            get(tenant_copies::check_tenant_name).post(tenant_copies::set_tenant_closed),
        )
        .route("/v1/cell/withdrawals/{name}", post(tenant_copies::apply_withdrawal))
        .route("/v1/cell/removals", post(tenant_copies::record_removals))
        .route("/v1/tenants", get(tenants::list_tenants))
        .route(
            "/v1/tenants/{name}",
            get(tenants::get_tenant).put(tenants::set_tenant).delete(tenants::delete_tenant),
        )
        .route("/v1/tenants/{name}/keys", get(tenants::list_keys))
        .route("/v1/tenants/{name}/keys/{hash}", put(tenants::add_key).delete(tenants::revoke_key))
        .route_layer(admit(Role::Operator, &admission.operator_requests))
        .route(
            "/v1/backup",
            get(fleet::export_backup).route_layer(admit(Role::Operator, &admission.backups)),
        );
    client_routes
        .merge(operator_routes)
        // It names the missing replicas, so it answers before this one has caught up.
        .route("/v1/overview", get(inspection::get_overview).route_layer(require(Role::Operator)))
        .route("/metrics", get(cluster::get_metrics).route_layer(require(Role::Metrics)))
        .route("/readyz", get(cluster::check_ready))
        .with_state(node.clone())
}

async fn get_api_document() -> Json<utoipa::openapi::OpenApi> {
    let mut document = ApiDocument::openapi();
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("api_token", scheme);
    Json(document)
}

/// Commits a client's command. A refusal becomes the matching error response.
async fn commit(node: &Node, command: impl Into<Command>) -> Result<Accepted, ApiError> {
    node.propose_with_timeout(command.into(), ARCHIVE_TIMEOUT).await?.map_err(to_api_error)
}
