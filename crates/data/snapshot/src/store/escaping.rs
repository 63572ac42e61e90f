//! Keeping the objects of sessions whose ids [`check_listable_name`] refuses in a directory that every
//! store lists. Earlier releases wrote them under the id itself, so both directories are read.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use sandplane_runtime::{ObjectBody, ObjectPage, ObjectStore, PutObserver, StoreError};

use crate::check_listable_name;

/// Start the tokens of a listing that covers both directories.
const ESCAPED_TOKEN: &str = "escaped:";
const ORIGINAL_TOKEN: &str = "original:";

/// Presents the keys `PP/CLUSTER/sessions/@ID@/...` as `PP/CLUSTER/sessions/ID/...`.
pub(crate) struct EscapingStore(pub(crate) Arc<dyn ObjectStore>);

/// Returns `key` with its session's directory replaced by the result of `rename`.
fn rename_session(key: &str, rename: impl FnOnce(&str) -> Option<String>) -> Option<String> {
    let mut segments = key.splitn(5, '/');
    let [prefix, cluster, kind, name, rest] = std::array::from_fn(|_| segments.next());
    let (rest, name) = (rest?, rename(name.filter(|_| kind == Some("sessions"))?)?);
    Some(format!("{}/{}/sessions/{name}/{rest}", prefix?, cluster?))
}

/// Returns `None` if `key` needs no escape.
fn escape_key(key: &str) -> Option<String> {
    rename_session(key, |id| check_listable_name(id).is_err().then(|| format!("@{id}@")))
}

fn unescape_key(key: &str) -> Option<String> {
    rename_session(key, |name| {
        let id = name.strip_prefix('@')?.strip_suffix('@')?;
        check_listable_name(id).is_err().then(|| id.to_owned())
    })
}

impl EscapingStore {
    async fn list_unescaped(
        &self,
        prefix: &str,
        token: Option<String>,
    ) -> Result<ObjectPage, StoreError> {
        let mut page = self.0.list(prefix, token).await?;
        for object in &mut page.objects {
            if let Some(key) = unescape_key(&object.key) {
                object.key = key;
            }
        }
        Ok(page)
    }
}

#[async_trait]
impl ObjectStore for EscapingStore {
    async fn put(&self, key: &str, data: Bytes) -> Result<(), StoreError> {
        self.put_with_observer(key, data, Arc::new(drop)).await
    }

    async fn put_with_observer(
        &self,
        key: &str,
        data: Bytes,
        observer: PutObserver,
    ) -> Result<(), StoreError> {
        self.0.put_with_observer(escape_key(key).as_deref().unwrap_or(key), data, observer).await
    }

    async fn start_get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<ObjectBody, StoreError> {
        if let Some(escaped_key) = escape_key(key) {
            match self.0.start_get(&escaped_key, range.clone()).await {
                Err(StoreError::NotFound) => {}
                result => return result,
            }
        }
        self.0.start_get(key, range).await
    }

    /// The keys of an escaped session are not in order. Its escaped directory is listed last, so that
    /// a caller which collects a map gets the length of the copy that is read.
    async fn list(&self, prefix: &str, token: Option<String>) -> Result<ObjectPage, StoreError> {
        let Some(escaped_prefix) = escape_key(prefix) else {
            return self.list_unescaped(prefix, token).await;
        };
        let token = token.unwrap_or_default();
        let to_token = |token: &str| (!token.is_empty()).then(|| token.to_owned());
        if let Some(token) = token.strip_prefix(ESCAPED_TOKEN) {
            let page = self.list_unescaped(&escaped_prefix, to_token(token)).await?;
            let next_token = page.next_token.map(|token| format!("{ESCAPED_TOKEN}{token}"));
            return Ok(ObjectPage { next_token, ..page });
        }
        let mut page =
            self.0.list(prefix, token.strip_prefix(ORIGINAL_TOKEN).and_then(to_token)).await?;
        // SeaweedFS can answer with the keys of a directory whose name starts with the id.
        page.objects.retain(|object| object.key.starts_with(prefix));
        let next_token = page.next_token.map(|token| format!("{ORIGINAL_TOKEN}{token}"));
        Ok(ObjectPage { next_token: next_token.or(Some(ESCAPED_TOKEN.to_owned())), ..page })
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        let escaped_keys: Vec<_> = keys.iter().filter_map(|key| escape_key(key)).collect();
        if !escaped_keys.is_empty() {
            self.0.delete(&escaped_keys).await?;
        }
        self.0.delete(keys).await
    }
}
