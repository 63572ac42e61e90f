//! Reading bounded bodies, with errors that name the cause.

use axum::extract::{FromRequest, FromRequestParts, Query};
use bytes::Bytes;
use http::request::Parts;
use http_body_util::{BodyExt, LengthLimitError, Limited};
use sandplane_runtime::{Body, Request};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Map, Value};

use crate::{ApiError, ErrorCode};

/// Maximum length of a JSON request body.
pub const MAX_JSON_BYTES: usize = 1 << 20;

/// Reads all of `body`. Fails with `too_large` past `max_bytes`, and with `unavailable` if the
/// stream is interrupted.
pub async fn read_body(body: Body, max_bytes: usize) -> Result<Bytes, ApiError> {
    match Limited::new(body, max_bytes).collect().await {
        Ok(collected) => Ok(collected.to_bytes()),
        Err(error) if error.is::<LengthLimitError>() => Err(ErrorCode::TooLarge
            .with_message(format_args!("the body exceeds the limit of {max_bytes} bytes"))),
        Err(error) => {
            Err(ErrorCode::Unavailable.with_message(format_args!("cannot read the body: {error}")))
        }
    }
}

/// Parses a JSON request body. An empty body reads as `{}`, and a byte order mark is ignored.
pub fn parse_json<T: DeserializeOwned>(body: &[u8]) -> Result<T, ApiError> {
    let invalid = |error: &dyn std::fmt::Display| {
        ErrorCode::InvalidRequest.with_message(format_args!("invalid JSON body: {error}"))
    };
    let body = match body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body).trim_ascii() {
        [] => b"{}",
        // Serde would otherwise read an array as a struct's fields in order.
        [b'[', ..] => return Err(invalid(&"expected an object, found an array")),
        body => body,
    };
    let mut deserializer = serde_json::Deserializer::from_slice(body);
    let value =
        serde_path_to_error::deserialize(&mut deserializer).map_err(|error| invalid(&error))?;
    deserializer.end().map_err(|error| invalid(&error))?;
    Ok(value)
}

/// Extracts the query of a delete. Refuses a body with another condition than the query's, because
/// the other commands take theirs from the body, and a delete without one is not fenced.
pub struct DeleteQuery<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned + Serialize + Send> FromRequest<S> for DeleteQuery<T> {
    type Rejection = ApiError;

    async fn from_request(request: Request, state: &S) -> Result<Self, ApiError> {
        let (mut head, body) = request.into_parts();
        let Checked(Query(query)) =
            Checked::<Query<T>>::from_request_parts(&mut head, state).await?;
        let body: Option<T> = parse_json(&read_body(body, MAX_JSON_BYTES).await?)?;
        let (body_value, query_value) = (serde_json::json!(body), serde_json::json!(query));
        for (name, value) in body_value.as_object().into_iter().flat_map(Map::iter) {
            if *value != Value::Null && *value != query_value[name] {
                return Err(ErrorCode::InvalidRequest.with_message(format_args!(
                    "the body has {name} {value}, but a delete takes it from the query; send ?{name}={value}"
                )));
            }
        }
        Ok(Self(query))
    }
}

/// Extracts a JSON body with [`parse_json`], whatever its `Content-Type`. Refuses a query, which
/// could hold a condition such as an epoch that the handler would not read.
pub struct JsonBody<T>(pub T);

impl<S: Sync, T: DeserializeOwned> FromRequest<S> for JsonBody<T> {
    type Rejection = ApiError;

    async fn from_request(request: Request, _: &S) -> Result<Self, ApiError> {
        if request.uri().query().is_some_and(|query| !query.is_empty()) {
            return Err(ErrorCode::InvalidRequest
                .with_message("this route takes no query; send its parameters in the JSON body"));
        }
        parse_json(&read_body(request.into_body(), MAX_JSON_BYTES).await?).map(Self)
    }
}

/// Runs the extractor `E`, such as `Path` or `Query`, and rejects with `invalid_request`.
pub struct Checked<E>(pub E);

impl<S: Sync, E> FromRequestParts<S> for Checked<E>
where
    E: FromRequestParts<S, Rejection: std::fmt::Display>,
{
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, ApiError> {
        let extracted = E::from_request_parts(parts, state).await;
        extracted.map(Self).map_err(|error| ErrorCode::InvalidRequest.with_message(error))
    }
}
