//! `GET /sandboxes/{id}/metrics`: the samples that a sandbox's guest agent keeps.

use std::sync::Arc;

use axum::Extension;
use axum::Json;
use axum::extract::{Path, RawQuery};
use sandplane_guest_agent::MetricSample;
use sandplane_lifecycle::SessionState;
use sandplane_protocol::json::{MAX_JSON_BYTES, read_body};
use sandplane_runtime::Body;
use serde::Deserialize;

use crate::Adapter;
use crate::error::E2bError;
use crate::forwarding::describe_response;
use crate::listing::parse_query;
use crate::sandbox::{get_start_time, reject_rollback};

/// Inclusive bounds, in seconds since 1970.
#[derive(Deserialize)]
struct TimeRange {
    start: Option<i64>,
    end: Option<i64>,
}

/// A paused sandbox stays paused, and has no samples.
pub(crate) async fn list_metrics(
    Extension(adapter): Extension<Arc<Adapter>>,
    Path(id): Path<String>,
    RawQuery(query): RawQuery,
) -> Result<Json<Vec<MetricSample>>, E2bError> {
    let TimeRange { start, end } = parse_query(&query.unwrap_or_default())?;
    let session = adapter.find_live_session(&adapter.parse_sandbox_id(&id)?).await?;
    if session.rollback_required {
        return Err(reject_rollback(&session));
    } else if session.state != SessionState::Active {
        return Ok(Json(Vec::new()));
    }
    let request = http::Request::get("/metrics").body(Body::empty()).expect("the URI is valid");
    let response = adapter.forward_request(&session.id, "", request).await?;
    if !response.status().is_success() {
        let cause = describe_response(response).await;
        return Err(E2bError::Unsupported(format!("metrics with this sandbox's agent: {cause}")));
    }
    let body = read_body(response.into_body(), MAX_JSON_BYTES).await?;
    let mut samples: Vec<MetricSample> = serde_json::from_slice(&body).map_err(|error| {
        E2bError::GuestUnavailable(format!("the guest's metrics are invalid: {error}"))
    })?;
    // Earlier samples are the template's.
    let start = start.unwrap_or(0).max(get_start_time(&session).as_second());
    samples
        .retain(|sample| (start..=end.unwrap_or(i64::MAX)).contains(&sample.timestamp.as_second()));
    Ok(Json(samples))
}
