//! Merging the pages of all cells. A list fails unless every cell has answered.

use std::sync::Arc;

use axum::Json;
use axum::extract::{RawQuery, State};
use sandplane_lifecycle::CellNumber;
use sandplane_protocol::ApiError;
use sandplane_protocol::api::SnapshotList;
use serde_json::{Value, json};

use crate::message::BufferedRequest;
use crate::region::Region;
use crate::snapshots::convert_generation;

const DEFAULT_PAGE_SIZE: usize = 100;
/// A merged page ends with the item with which its network policies reach this length.
const MAX_PAGE_POLICY_BYTES: usize = 8 << 20;

/// Returns the first items of `pages`, each of which has one cell's first items after the same cursor. Sessions
/// stay JSON, so that they keep the fields of a later release.
fn merge_pages(
    pages: Vec<Value>,
    query: Option<String>,
    list_field: &str,
    key_field: &str,
) -> Json<Value> {
    // The cells have validated the query.
    let pairs: Vec<(String, String)> =
        serde_urlencoded::from_str(&query.unwrap_or_default()).unwrap_or_default();
    let limit =
        pairs.iter().filter(|(name, _)| name == "limit").find_map(|(_, value)| value.parse().ok());
    let limit = limit.unwrap_or(DEFAULT_PAGE_SIZE);
    // A page can end before `limit`, and its cell can then have items that precede the rest of another page.
    let last_key =
        pages.iter().filter_map(|page| page["next_cursor"].as_str()).min().map(str::to_owned);
    let mut items = Vec::new();
    for mut page in pages {
        if let Some(Value::Array(page_items)) = page.get_mut(list_field) {
            items.append(page_items);
        }
    }
    items.sort_by(|left, right| left[key_field].as_str().cmp(&right[key_field].as_str()));
    let mut policy_bytes = 0;
    let is_in_page = |item: &&Value| {
        let has_space = policy_bytes < MAX_PAGE_POLICY_BYTES;
        policy_bytes += item["network"].to_string().len();
        has_space && last_key.as_deref().is_none_or(|key| item[key_field].as_str() <= Some(key))
    };
    let length = items.iter().take(limit).take_while(is_in_page).count();
    let has_more = last_key.is_some() || length < items.len();
    items.truncate(length);
    let next_cursor = items.last().filter(|_| has_more).map(|last| last[key_field].clone());
    Json(json!({ list_field: items, "next_cursor": next_cursor }))
}

pub(crate) async fn list_sessions(
    State(region): State<Arc<Region>>,
    RawQuery(query): RawQuery,
    request: BufferedRequest,
) -> Result<Json<Value>, ApiError> {
    Ok(merge_pages(region.read_all_cells(&request).await?, query, "sessions", "id"))
}

pub(crate) async fn list_snapshots(
    State(region): State<Arc<Region>>,
    RawQuery(query): RawQuery,
    request: BufferedRequest,
) -> Result<Json<Value>, ApiError> {
    let mut pages: Vec<SnapshotList> = region.read_all_cells(&request).await?;
    for (page, cell) in pages.iter_mut().zip((1..).map(CellNumber)) {
        for snapshot in &mut page.snapshots {
            snapshot.generation = convert_generation(cell, snapshot.generation);
        }
    }
    Ok(merge_pages(pages.iter().map(|page| json!(page)).collect(), query, "snapshots", "name"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_page_ends_with_the_shortest_page_that_has_a_successor() {
        let create_page = |ids: &[&str], next_cursor: Option<&str>| {
            let items = Vec::from_iter(ids.iter().map(|id| json!({ "id": id })));
            json!({ "sessions": items, "next_cursor": next_cursor })
        };
        let pages = vec![create_page(&["b"], Some("b")), create_page(&["a", "d"], None)];
        assert_eq!(
            merge_pages(pages, None, "sessions", "id").0,
            create_page(&["a", "b"], Some("b"))
        );
    }
}
