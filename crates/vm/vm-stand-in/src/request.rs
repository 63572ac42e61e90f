//! Parsing and validating guest requests.

use axum::extract::Query;
use http::request::Parts;
use sandplane_page_store::{Access, AccessKind};
use sandplane_protocol::guest::{BackgroundWrites, ByteRange, DigestRequest, MAX_TRANSFER_BYTES};
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_vm::{Device, Geometry};
use serde::Deserialize;
use serde::de::DeserializeOwned;

/// Maximum total length of a digest's ranges.
pub const MAX_DIGEST_BYTES: u64 = 32 << 30;
/// Maximum number of a digest's ranges.
pub const MAX_DIGEST_RANGES: usize = 65_536;
/// Maximum background write rate.
const MAX_BACKGROUND_BYTES_PER_MINUTE: u64 = 4 << 30;

/// What the method, path and query of a request ask for.
pub(crate) enum Route {
    Write { device: Device, offset: u64 },
    Read(ByteRange),
    Digest,
    Status,
    SetBackgroundWrites,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WriteQuery {
    offset: u64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ReadQuery {
    offset: u64,
    length: u64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct EmptyQuery {}

pub(crate) fn parse_route(head: &Parts, geometry: Geometry) -> Result<Route, ApiError> {
    let (method, path) = (head.method.as_str(), head.uri.path());
    let device = if path == "/memory" { Device::Memory } else { Device::Disk };
    let without_query = |route| parse_query(head).map(|EmptyQuery {}| route);
    match (method, path) {
        ("PUT", "/memory" | "/disk") => {
            parse_query(head).map(|WriteQuery { offset }| Route::Write { device, offset })
        }
        ("GET", "/memory" | "/disk") => {
            let ReadQuery { offset, length } = parse_query(head)?;
            check_limit("length", length, MAX_TRANSFER_BYTES)?;
            let range = ByteRange { device, offset, length };
            validate_range(range, geometry).map(|()| Route::Read(range))
        }
        ("POST", "/digest") => without_query(Route::Digest),
        ("GET", "/status") => without_query(Route::Status),
        ("PUT", "/background-writes") => without_query(Route::SetBackgroundWrites),
        (_, "/memory" | "/disk" | "/digest" | "/status" | "/background-writes") => {
            Err(ErrorCode::MethodNotAllowed
                .with_message(format_args!("the guest path {path} does not support {method}")))
        }
        _ => Err(ErrorCode::NotFound.with_message(format_args!("the guest has no path {path}"))),
    }
}

fn parse_query<T: DeserializeOwned>(head: &Parts) -> Result<T, ApiError> {
    let query = Query::try_from_uri(&head.uri);
    query.map(|Query(query)| query).map_err(|error| ErrorCode::InvalidRequest.with_message(error))
}

pub(crate) fn check_limit(name: &str, value: u64, limit: u64) -> Result<(), ApiError> {
    if value <= limit {
        return Ok(());
    }
    Err(ErrorCode::TooLarge
        .with_message(format_args!("{name} {value} exceeds the limit of {limit}")))
}

pub(crate) fn validate_range(range: ByteRange, geometry: Geometry) -> Result<(), ApiError> {
    let ByteRange { device, offset, length } = range;
    let device_bytes = geometry.device_bytes(device);
    if offset.checked_add(length).is_some_and(|end| end <= device_bytes) {
        return Ok(());
    }
    let device = match device {
        Device::Memory => "memory",
        Device::Disk => "disk",
    };
    Err(ErrorCode::InvalidRequest.with_message(format_args!(
        "offset {offset} and length {length} are out of range: {device} has {device_bytes} bytes"
    )))
}

pub(crate) fn create_access(kind: AccessKind, range: ByteRange) -> Access {
    Access { kind, device: range.device, offset: range.offset, length: range.length }
}

pub(crate) fn validate_digest(request: &DigestRequest, geometry: Geometry) -> Result<(), ApiError> {
    check_limit("range count", request.ranges.len() as u64, MAX_DIGEST_RANGES as u64)?;
    request.ranges.iter().try_for_each(|&range| validate_range(range, geometry))?;
    let total_bytes = request.ranges.iter().map(|range| range.length).fold(0, u64::saturating_add);
    check_limit("total range length", total_bytes, MAX_DIGEST_BYTES)
}

pub(crate) fn validate_background_writes(
    setting: BackgroundWrites,
    geometry: Geometry,
) -> Result<(), ApiError> {
    validate_range(setting.range, geometry)?;
    check_limit("bytes_per_minute", setting.bytes_per_minute, MAX_BACKGROUND_BYTES_PER_MINUTE)?;
    if setting.bytes_per_minute > 0 && setting.range.length == 0 {
        return Err(ErrorCode::InvalidRequest
            .with_message("range.length must be positive unless bytes_per_minute is 0"));
    }
    Ok(())
}
