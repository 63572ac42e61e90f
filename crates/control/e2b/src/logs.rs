//! `GET /v2/sandboxes/{id}/logs`: a session's history as log entries.

use std::sync::Arc;

use axum::Extension;
use axum::Json;
use axum::extract::{Path, RawQuery};
use sandplane_protocol::inspection::HistoryEvent;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::Adapter;
use crate::error::E2bError;
use crate::listing::parse_query;

#[derive(Clone, Copy, Default, PartialEq, PartialOrd, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Level {
    #[default]
    Debug,
    Info,
    Warn,
    Error,
}

#[derive(Default, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Direction {
    #[default]
    Forward,
    Backward,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct LogQuery {
    /// The time of the first entry, in milliseconds since 1970.
    cursor: Option<i64>,
    limit: Option<usize>,
    direction: Direction,
    /// The minimum.
    level: Level,
    search: String,
}

/// Returns `None` unless `query` selects `event`. One whose time no replica knows is dated 1970.
fn create_entry(event: HistoryEvent, query: &LogQuery) -> Option<Value> {
    let (level, message) = match &event.rejection {
        Some(reason) => (Level::Warn, format!("{} was rejected: {reason}", event.cause)),
        None if event.rollback_required => (
            Level::Error,
            format!("{}: {}, and a resume would lose writes", event.cause, event.state),
        ),
        None => (Level::Info, format!("{}: {}", event.cause, event.state)),
    };
    let timestamp = event.time.unwrap_or_default();
    let is_in_range = query.cursor.is_none_or(|cursor| match query.direction {
        Direction::Forward => timestamp.as_millisecond() >= cursor,
        Direction::Backward => timestamp.as_millisecond() <= cursor,
    });
    let fields = json!({ "epoch": event.epoch.to_string() });
    (is_in_range && level >= query.level && message.contains(&query.search)).then(
        || json!({ "timestamp": timestamp, "level": level, "message": message, "fields": fields }),
    )
}

pub(crate) async fn list_logs(
    Extension(adapter): Extension<Arc<Adapter>>,
    Path(id): Path<String>,
    RawQuery(query): RawQuery,
) -> Result<Json<Value>, E2bError> {
    let query: LogQuery = parse_query(&query.unwrap_or_default())?;
    let mut events =
        adapter.client.get_session_history(&adapter.parse_sandbox_id(&id)?).await?.events;
    if query.direction == Direction::Backward {
        events.reverse();
    }
    let entries = events.into_iter().filter_map(|event| create_entry(event, &query));
    Ok(Json(json!({ "logs": Vec::from_iter(entries.take(query.limit.unwrap_or(usize::MAX))) })))
}
