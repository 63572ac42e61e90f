//! The headers that void a late duplicate of a resume.

use http::{HeaderMap, HeaderName};
use sandplane_lifecycle::{Attempt, CallId, Epoch};

use crate::{ApiError, ErrorCode};

/// In a request, the number of the latest eviction that the resume may undo. In a response, the
/// number of the session's latest eviction.
pub const EVICTION_COUNT_HEADER: HeaderName = HeaderName::from_static("sandplane-eviction-count");
/// A random number that all attempts of one call share.
pub const REQUEST_ID_HEADER: HeaderName = HeaderName::from_static("sandplane-request-id");
/// In a refusal, the epoch of a loss that the session's `rollback_policy` accepts. A request that sends it
/// back starts that rollback.
pub const LOSS_EPOCH_HEADER: HeaderName = HeaderName::from_static("sandplane-loss-epoch");

/// Returns the value of [`LOSS_EPOCH_HEADER`].
pub fn parse_loss_epoch(headers: &HeaderMap) -> Result<Option<Epoch>, ApiError> {
    Ok(parse_number(headers, &LOSS_EPOCH_HEADER)?.map(Epoch))
}

/// Returns the value of [`EVICTION_COUNT_HEADER`].
pub fn parse_eviction_count(headers: &HeaderMap) -> Result<Option<Attempt>, ApiError> {
    Ok(parse_number(headers, &EVICTION_COUNT_HEADER)?.map(Attempt))
}

/// Returns the value of [`REQUEST_ID_HEADER`].
pub fn parse_request_id(headers: &HeaderMap) -> Result<Option<CallId>, ApiError> {
    Ok(parse_number(headers, &REQUEST_ID_HEADER)?.map(CallId))
}

fn parse_number(headers: &HeaderMap, name: &HeaderName) -> Result<Option<u64>, ApiError> {
    let Some(value) = headers.get(name) else { return Ok(None) };
    value.to_str().ok().and_then(|text| text.parse().ok()).map(Some).ok_or_else(|| {
        ErrorCode::InvalidRequest.with_message(format_args!(
            "header {name} is {value:?}, but must be a decimal number from 0 to {}",
            u64::MAX
        ))
    })
}
