//! Bodies of the routes under `/v1/batch`. Each item is one request of the route for a single session.

use std::collections::BTreeSet;

use http::StatusCode;
use sandplane_lifecycle::{Epoch, SessionId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::api::{CreateSession, Session};
use crate::{ApiError, ErrorCode};

/// Maximum number of items in a [`Batch`].
pub const MAX_BATCH_LENGTH: usize = 1000;

/// One request in a [`Batch`].
pub trait BatchItem: Clone + Serialize + DeserializeOwned + Send + Sync + 'static {
    /// The route of a batch of such items.
    const PATH: &'static str;

    /// Returns the session that the item is about.
    fn get_session_id(&self) -> &SessionId;
}

/// Independent requests, which are applied in any order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Batch<T> {
    /// 1 to 1,000 items with distinct ids.
    pub items: Vec<T>,
}

impl<T: BatchItem> Batch<T> {
    /// Fails if the batch is empty or too long, or repeats an id.
    pub fn validate(&self) -> Result<(), ApiError> {
        let item_count = self.items.len();
        if !(1..=MAX_BATCH_LENGTH).contains(&item_count) {
            return Err(ErrorCode::InvalidRequest.with_message(format_args!(
                "items has {item_count} elements, but must have 1 to {MAX_BATCH_LENGTH}"
            )));
        }
        let mut seen_ids = BTreeSet::new();
        match self.items.iter().map(T::get_session_id).find(|id| !seen_ids.insert(*id)) {
            Some(id) => Err(ErrorCode::InvalidRequest
                .with_message(format_args!("items has session {id} more than once"))),
            None => Ok(()),
        }
    }
}

impl BatchItem for CreateSession {
    const PATH: &'static str = "/v1/batch/create-sessions";

    fn get_session_id(&self) -> &SessionId {
        &self.id
    }
}

/// An item of `POST /v1/batch/evict-sessions`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct EvictItem {
    /// The session.
    #[schema(value_type = String)]
    pub id: SessionId,
    /// The expected epoch.
    #[schema(value_type = u64)]
    pub epoch: Epoch,
}

impl BatchItem for EvictItem {
    const PATH: &'static str = "/v1/batch/evict-sessions";

    fn get_session_id(&self) -> &SessionId {
        &self.id
    }
}

/// An item of `POST /v1/batch/delete-sessions`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DeleteItem {
    /// The session.
    #[schema(value_type = String)]
    pub id: SessionId,
    /// The expected epoch. Default: any.
    #[schema(value_type = Option<u64>)]
    pub epoch: Option<Epoch>,
}

impl BatchItem for DeleteItem {
    const PATH: &'static str = "/v1/batch/delete-sessions";

    fn get_session_id(&self) -> &SessionId {
        &self.id
    }
}

/// The response to a [`Batch`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BatchResults {
    /// One result for each item, in the same order.
    pub results: Vec<ItemResult>,
}

/// The response that an item would have received by itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ItemResult {
    /// The item's `id`.
    #[schema(value_type = String)]
    pub id: SessionId,
    /// The HTTP status.
    pub status: u16,
    /// Set after a successful create or eviction.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub session: Option<Session>,
    /// Set unless `status` is 2xx.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<ApiError>,
}

impl ItemResult {
    /// Converts the response of the route for a single session.
    pub fn new(id: SessionId, response: Result<(StatusCode, Option<Session>), ApiError>) -> Self {
        let (status, session, error) = match response {
            Ok((status, session)) => (status, session, None),
            Err(error) => (error.code.status(), None, Some(error)),
        };
        Self { id, status: status.as_u16(), session, error }
    }
}
