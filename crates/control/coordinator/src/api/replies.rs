//! Replies with many sessions. Their forks share a network policy, whose copies in one reply can have 130 MB.

use std::convert::Infallible;

use axum::Json;
use axum::response::IntoResponse;
use bytes::Bytes;
use futures::stream;
use http::header;
use sandplane_lifecycle::NetworkPolicy;
use sandplane_protocol::api;
use sandplane_runtime::{Body, Response};
use serde::Serialize;

/// Policies up to this total size are serialized with the rest of their reply.
const MAX_BUFFERED_POLICY_BYTES: usize = 1 << 20;

/// A reply that has sessions.
pub(super) trait SessionReply: Serialize {
    /// Returns them in the order of the JSON.
    fn list_sessions_mut(&mut self) -> impl Iterator<Item = &mut api::Session>;
}

impl SessionReply for api::SessionList {
    fn list_sessions_mut(&mut self) -> impl Iterator<Item = &mut api::Session> {
        self.sessions.iter_mut()
    }
}

impl SessionReply for api::Forks {
    fn list_sessions_mut(&mut self) -> impl Iterator<Item = &mut api::Session> {
        self.sessions.iter_mut()
    }
}

impl SessionReply for api::BatchResults {
    fn list_sessions_mut(&mut self) -> impl Iterator<Item = &mut api::Session> {
        self.results.iter_mut().filter_map(|result| result.session.as_mut())
    }
}

/// Like [`Json`], except that it serializes each of many large policies only when the connection takes it.
pub(super) struct SessionJson<T>(pub(super) T);

fn to_json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("API types serialize to JSON")
}

impl<T: SessionReply> IntoResponse for SessionJson<T> {
    fn into_response(mut self) -> Response {
        let policy_bytes = self.0.list_sessions_mut().map(|session| session.network.count_bytes());
        if policy_bytes.sum::<usize>() <= MAX_BUFFERED_POLICY_BYTES {
            return Json(self.0).into_response();
        }
        let policies =
            self.0.list_sessions_mut().map(|session| std::mem::take(&mut session.network));
        let policies = Vec::from_iter(policies.map(Some).chain([None]));
        // Its quotes are not escaped, so no string contains it.
        let placeholder = to_json(&NetworkPolicy::default());
        let texts = Vec::from_iter(to_json(&self.0).split(&placeholder).map(str::to_owned));
        let chunks = texts.into_iter().zip(policies).map(|(text, policy)| {
            let policy = policy.as_ref().map(to_json).unwrap_or_default();
            Ok::<_, Infallible>(Bytes::from(text + &policy))
        });
        let body = Body::from_stream(stream::iter(chunks));
        ([(header::CONTENT_TYPE, "application/json")], body).into_response()
    }
}
