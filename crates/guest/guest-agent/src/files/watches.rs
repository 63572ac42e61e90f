//! The calls that watch a directory: a stream, and a watcher that its client polls.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::response::Response;
use futures::{StreamExt, TryStreamExt, stream};
use jiff::Timestamp;
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use super::entry::describe_entry;
use super::run_blocking;
use super::watcher::{EventType, WatchRequest, Watcher};
use crate::Agent;
use crate::account::{Account, Accounts};
use crate::connect::{FrameReader, Message, encode_stream};
use crate::error::{AgentError, Code};

/// Half of the kernel's default limit on a user's inotify instances.
const MAX_POLLED_WATCHER_COUNT: usize = 64;
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(30);

struct PolledWatcher {
    id: String,
    watcher: Arc<Watcher>,
    /// Watches new directories between the polls.
    _task: AbortOnDropHandle<()>,
}

/// In the order of their latest use. A client may abandon its watcher, so a new one replaces the first.
#[derive(Default)]
pub(crate) struct PolledWatchers(Mutex<VecDeque<PolledWatcher>>);

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct WatcherRequest {
    watcher_id: String,
}

fn remove_by_id(
    watchers: &mut VecDeque<PolledWatcher>,
    id: &str,
) -> Result<PolledWatcher, AgentError> {
    let index = watchers.iter().position(|watcher| watcher.id == id);
    index.and_then(|index| watchers.remove(index)).ok_or_else(|| {
        Code::NotFound.with_message(format_args!(
            "watcher {id} was stopped, replaced by {MAX_POLLED_WATCHER_COUNT} newer ones, or lost in \
             a restart of the guest agent"
        ))
    })
}

async fn start_watcher(
    account: Account,
    request: WatchRequest,
) -> Result<Arc<Watcher>, AgentError> {
    let root = account.resolve_path(&request.path);
    run_blocking(move || Watcher::start(root, request).map(Arc::new)).await
}

/// Returns the unread events as `filesystem.FilesystemEvent`.
async fn take_events(agent: &Agent, watcher: &Arc<Watcher>) -> Result<Vec<Value>, AgentError> {
    let (directory, watcher) = (agent.accounts_directory.clone(), watcher.clone());
    run_blocking(move || {
        let accounts =
            watcher.request.includes_entry.then(|| Accounts::read(&directory)).transpose()?;
        let events = watcher.take_events()?.into_iter().map(|(event_type, path)| {
            let entry = accounts
                .as_ref()
                .filter(|_| !matches!(event_type, EventType::Remove | EventType::Rename))
                .and_then(|accounts| describe_entry(accounts, &watcher.root.join(&path)).ok());
            json!({ "name": path.to_string_lossy(), "type": event_type, "entry": entry })
        });
        Ok(events.collect())
    })
    .await
}

pub(super) async fn stream_events(
    State(agent): State<Arc<Agent>>,
    account: Result<Account, AgentError>,
    body: Body,
) -> Response {
    let start = async {
        let request = FrameReader::new(body).require_message().await?;
        let state = (agent, start_watcher(account?, request).await?);
        let batches = stream::try_unfold(state, async |(agent, watcher)| {
            let mut is_idle = false;
            let messages = loop {
                let events = take_events(&agent, &watcher).await?;
                if !events.is_empty() {
                    break events.into_iter().map(|event| json!({ "filesystem": event })).collect();
                } else if is_idle {
                    break vec![json!({ "keepalive": {} })];
                }
                is_idle = timeout(KEEPALIVE_INTERVAL, watcher.wait_for_kernel()).await.is_err();
            };
            Ok::<_, AgentError>(Some((stream::iter(messages).map(Ok), (agent, watcher))))
        });
        Ok(stream::iter([Ok(json!({ "start": {} }))]).chain(batches.try_flatten()))
    };
    encode_stream(start.await)
}

pub(super) async fn create_watcher(
    State(agent): State<Arc<Agent>>,
    account: Account,
    Message(request): Message<WatchRequest>,
) -> Result<Json<Value>, AgentError> {
    let watcher = start_watcher(account, request).await?;
    let receiver = watcher.clone();
    let task = tokio::spawn(async move { while receiver.receive_events().await {} });
    // The time keeps the ids of an earlier agent from selecting this watcher.
    let id = format!("{}-{}", Timestamp::now().as_nanosecond(), task.id());
    let mut watchers = agent.watchers.0.lock();
    if watchers.len() >= MAX_POLLED_WATCHER_COUNT {
        watchers.pop_front();
    }
    watchers.push_back(PolledWatcher {
        id: id.clone(),
        watcher,
        _task: AbortOnDropHandle::new(task),
    });
    Ok(Json(json!({ "watcherId": id })))
}

pub(super) async fn get_watcher_events(
    State(agent): State<Arc<Agent>>,
    Message(request): Message<WatcherRequest>,
) -> Result<Json<Value>, AgentError> {
    let watcher = {
        let mut watchers = agent.watchers.0.lock();
        let polled = remove_by_id(&mut watchers, &request.watcher_id)?;
        watchers.push_back_mut(polled).watcher.clone()
    };
    Ok(Json(json!({ "events": take_events(&agent, &watcher).await? })))
}

pub(super) async fn remove_watcher(
    State(agent): State<Arc<Agent>>,
    Message(request): Message<WatcherRequest>,
) -> Result<Json<Value>, AgentError> {
    remove_by_id(&mut agent.watchers.0.lock(), &request.watcher_id)?;
    Ok(Json(json!({})))
}
