//! The admin routes and their client. A bucket name cannot start with `_`, so the routes hide no
//! object.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::routing::get;
use axum::{Json, Router, middleware};
use http::{Method, header};
use sandplane_protocol::json::{JsonBody, MAX_JSON_BYTES, parse_json, read_body};
use sandplane_protocol::{ApiError, ErrorCode, Token, TokenSet, require_token};
use sandplane_runtime::{Body, Runtime};
use sandplane_throttle::StoreProfile;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::StoreState;

const PROFILE_PATH: &str = "/_admin/v1/profile";
const COUNTERS_PATH: &str = "/_admin/v1/counters";
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// Totals of authenticated requests since the store started, refused ones included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreCounters {
    /// PUTs of objects.
    pub put_requests: u64,
    /// GETs and HEADs of objects.
    pub get_requests: u64,
    /// Pages of listings.
    pub list_requests: u64,
    /// Single and batch deletes.
    pub delete_requests: u64,
    /// Requests refused with 503.
    pub throttled_requests: u64,
    /// Requests failed by `error_probability`.
    pub injected_errors: u64,
    /// Body bytes that passed the upload link, whether or not their PUT completed.
    pub uploaded_bytes: u64,
    /// Body bytes sent for GETs.
    pub downloaded_bytes: u64,
}

pub(crate) fn create_router(state: Arc<StoreState>, admin_token: Token) -> Router {
    Router::new()
        .route(PROFILE_PATH, get(get_profile).put(set_profile))
        .route(COUNTERS_PATH, get(get_counters))
        .route_layer(middleware::from_fn_with_state(TokenSet::from(admin_token), require_token))
        .with_state(state)
}

async fn get_profile(State(state): State<Arc<StoreState>>) -> Json<StoreProfile> {
    Json(state.model.get_profile())
}

async fn set_profile(
    State(state): State<Arc<StoreState>>,
    JsonBody(profile): JsonBody<StoreProfile>,
) -> Result<Json<StoreProfile>, ApiError> {
    let result = state.model.set_profile(profile.clone());
    result.map_err(|error| ErrorCode::InvalidRequest.with_message(error))?;
    tracing::info!(?profile, "changed the store profile");
    Ok(Json(profile))
}

async fn get_counters(State(state): State<Arc<StoreState>>) -> Json<StoreCounters> {
    Json(*state.counters.lock())
}

/// Calls the admin routes of a running store.
#[derive(Clone)]
pub struct AdminClient {
    runtime: Runtime,
    base_url: String,
    admin_token: Token,
}

impl AdminClient {
    /// Creates a client for the store at `base_url`, such as `http://127.0.0.1:9000`.
    pub fn new(runtime: Runtime, base_url: impl Into<String>, admin_token: Token) -> Self {
        Self { runtime, base_url: base_url.into(), admin_token }
    }

    /// Returns the current profile.
    pub async fn get_profile(&self) -> Result<StoreProfile, ApiError> {
        self.send_request(Method::GET, PROFILE_PATH, Body::empty()).await
    }

    /// Replaces the profile until the store restarts. Transfers in progress follow it.
    pub async fn set_profile(&self, profile: &StoreProfile) -> Result<(), ApiError> {
        let body = serde_json::to_vec(profile)
            .map_err(|error| ErrorCode::InvalidRequest.with_message(error))?;
        self.send_request::<StoreProfile>(Method::PUT, PROFILE_PATH, body.into()).await.map(drop)
    }

    /// Returns the request and byte counters.
    pub async fn get_counters(&self) -> Result<StoreCounters, ApiError> {
        self.send_request(Method::GET, COUNTERS_PATH, Body::empty()).await
    }

    async fn send_request<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: Body,
    ) -> Result<T, ApiError> {
        let url = format!("{}{path}", self.base_url.trim_end_matches('/'));
        let unavailable = |cause: &dyn std::fmt::Display| {
            ErrorCode::Unavailable.with_message(format_args!("{url}: {cause}"))
        };
        let request = http::Request::builder()
            .method(method)
            .uri(&url)
            .header(header::AUTHORIZATION, self.admin_token.to_header_value())
            .body(body)
            .map_err(|error| {
                ErrorCode::InvalidRequest.with_message(format_args!("{url}: {error}"))
            })?;
        let exchange = async {
            let response = self.runtime.send(request).await.map_err(|error| unavailable(&error))?;
            let status = response.status();
            let body = read_body(response.into_body(), MAX_JSON_BYTES).await?;
            if status.is_success() {
                parse_json(&body).map_err(|error| unavailable(&error))
            } else {
                Err(parse_json(&body).unwrap_or_else(|_| unavailable(&status)))
            }
        };
        self.runtime
            .timeout(REQUEST_TIMEOUT, exchange)
            .await
            .map_err(|error| unavailable(&error))?
    }
}
