//! Calls to another replica on behalf of single hosts or sessions.
//!
//! Each open call holds a connection, and there can be one for every host of the fleet. So beyond a
//! few, calls share requests. None is refused or cancelled, since a late grant is still a grant.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{self, Either};
use parking_lot::Mutex;
use sandplane_lifecycle::Instant;
use sandplane_protocol::ErrorCode;
use sandplane_protocol::rpc::{Rpc, RpcError};
use sandplane_testpoint::{buggify, record_coverage};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::node::Node;

/// With this many requests open, calls wait for a batch.
const MAX_IMMEDIATE_REQUESTS: usize = 16;
/// Limit on the batches to one replica in a heartbeat interval.
const BATCHES_PER_INTERVAL: u32 = 8;

/// Several calls in one request. The reply has their replies, in the same order.
#[derive(Serialize, Deserialize)]
pub(crate) struct Batch<Q>(pub(crate) Vec<Q>);

impl<Q: Rpc> Rpc for Batch<Q> {
    const PATH: &'static str = Q::PATH;
    type Reply = Vec<Q::Reply>;
}

type ReplySender<Q> = oneshot::Sender<Result<<Q as Rpc>::Reply, RpcError>>;

/// The calls of one type to one replica. Their callers' own limits bound `waiting`.
struct Queue<Q: Rpc> {
    waiting: Vec<(Q, Duration, ReplySender<Q>)>,
    open_request_count: usize,
    last_sent_at: Instant,
}

/// The calls of one type, by the URL of their replica.
pub(crate) struct BatchedCalls<Q: Rpc>(Mutex<BTreeMap<String, Arc<Mutex<Queue<Q>>>>>);

impl<Q: Rpc + 'static> BatchedCalls<Q> {
    pub(crate) fn new() -> Self {
        Self(Mutex::default())
    }

    /// Sends `query` once to the replica at `url`. Its request has the longest `timeout` of its calls.
    pub(super) async fn call(
        &self,
        node: &Node,
        url: &str,
        query: Q,
        timeout: Duration,
    ) -> Result<Q::Reply, RpcError> {
        let create_queue = || {
            let last_sent_at = Instant::default();
            Arc::new(Mutex::new(Queue { waiting: Vec::new(), open_request_count: 0, last_sent_at }))
        };
        let queue = self.0.lock().entry(url.to_owned()).or_insert_with(create_queue).clone();
        let (sender, reply) = oneshot::channel();
        let is_first = {
            let waiting = &mut queue.lock().waiting;
            waiting.push((query, timeout, sender));
            waiting.len() == 1
        };
        if is_first {
            start_request(node, url.to_owned(), queue);
        }
        let missing = |_| ErrorCode::Unavailable.with_message("the batch's reply lacks this call");
        reply.await.map_err(missing)?
    }
}

fn start_request<Q: Rpc + 'static>(node: &Node, url: String, queue: Arc<Mutex<Queue<Q>>>) {
    let (runtime, client) = (node.runtime.clone(), node.create_replica_client());
    let spacing = node.config.timeouts.heartbeat_interval() / BATCHES_PER_INTERVAL;
    node.runtime.spawn_detached(async move {
        let Queue { open_request_count, last_sent_at, .. } = *queue.lock();
        if open_request_count >= MAX_IMMEDIATE_REQUESTS || buggify("replica_calls_wait_for_batch") {
            runtime.sleep_until(last_sent_at + spacing).await;
        }
        let calls = {
            let mut queue = queue.lock();
            queue.open_request_count += 1;
            queue.last_sent_at = runtime.now();
            std::mem::take(&mut queue.waiting)
        };
        if calls.len() > 1 {
            record_coverage("replica_calls_batched");
        }
        let timeout = calls.iter().map(|(_, timeout, _)| *timeout).max().unwrap_or_default();
        let (queries, mut senders): (_, Vec<_>) =
            calls.into_iter().map(|(query, _, sender)| (query, sender)).unzip();
        let request = Batch(queries);
        let abandoned = async {
            for sender in &mut senders {
                sender.closed().await;
            }
        };
        let result =
            match future::select(pin!(client.call(&url, &request, timeout)), pin!(abandoned)).await
            {
                Either::Left((result, _)) => result,
                Either::Right(_) => Ok(Vec::new()),
            };
        queue.lock().open_request_count -= 1;
        match result {
            Ok(replies) => {
                senders.into_iter().zip(replies).for_each(|(it, reply)| _ = it.send(Ok(reply)));
            }
            Err(error) => senders.into_iter().for_each(|it| _ = it.send(Err(error.clone()))),
        }
    });
}
