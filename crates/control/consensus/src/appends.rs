//! Pipelined appends on a message stream. `openraft` uses one stream for a peer's entries, and
//! another for its heartbeats.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{self, Either};
use futures::{Stream, StreamExt, stream};
use openraft::raft::{AppendEntriesRequest, AppendResult};
use sandplane_protocol::rpc::RpcError;
use sandplane_protocol::stream::{MessageReceiver, MessageSender, StreamError, StreamProtocol};
use sandplane_runtime::{Instant, TransportError};

use crate::StateMachine;
use crate::bulk_timeout::{BulkTimeout, SentMessage};
use crate::messages::{Append, AppendStream, Envelope};
use crate::node::{Node, run_until, to_unavailable};
use crate::server::open_envelope;
use crate::slowdown::CallTimer;
use crate::types::{Position, Types, get_max_entry_length};

/// Entries that arrive while this many appends to a peer are unanswered form the next append.
const MAX_APPENDS_IN_FLIGHT: usize = 8;

type Reply = <AppendStream as StreamProtocol>::ServerMessage;

/// An open stream to a follower.
pub(crate) struct Connection {
    sender: MessageSender<Envelope<Append>>,
    receiver: MessageReceiver<Reply>,
    has_pending_replies: bool,
}

/// The leader's side of one call of `stream_append`.
pub(crate) struct Pipeline<'a, M: StateMachine, S> {
    node: &'a Node<M>,
    peer_id: u64,
    connection: &'a mut Option<Connection>,
    /// `None` once it has ended.
    requests: Option<S>,
    pending: VecDeque<PendingAppend<'a>>,
    last_progress_time: Instant,
}

/// An unanswered append. Its timeout starts when the previous one is answered.
struct PendingAppend<'a> {
    message: SentMessage,
    /// `message.timeout` before it was stretched for the peer's round trip.
    normal_timeout: Duration,
    _timer: CallTimer<'a>,
}

enum Event {
    Request(Option<AppendEntriesRequest<Types>>),
    Reply(Result<Reply, StreamError>),
    Timeout,
}

fn to_rpc_error(error: StreamError) -> RpcError {
    TransportError::Interrupted(error.to_string()).into()
}

/// Awaits `future`, or never completes.
async fn await_if_present<F: Future>(future: Option<F>) -> F::Output {
    match future {
        Some(future) => future.await,
        None => future::pending().await,
    }
}

impl<'a, M, S> Pipeline<'a, M, S>
where
    M: StateMachine,
    S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin,
{
    pub(crate) fn new(
        node: &'a Node<M>,
        peer_id: u64,
        connection: &'a mut Option<Connection>,
        requests: S,
    ) -> Self {
        // A reply to an earlier call must not count for this one.
        connection.take_if(|connection| connection.has_pending_replies);
        let (pending, last_progress_time) = (VecDeque::new(), node.runtime.now());
        Self { node, peer_id, connection, requests: Some(requests), pending, last_progress_time }
    }

    /// Sends the requests, and yields the reply to each. It ends after an error.
    pub(crate) fn into_replies(self) -> impl Stream<Item = Result<AppendResult<Types>, RpcError>> {
        stream::unfold(self, |mut pipeline| async move {
            let result = pipeline.wait_for_reply().await.transpose()?;
            if result.is_err() {
                (*pipeline.connection, pipeline.requests) = (None, None);
                pipeline.pending.clear();
            }
            Some((result, pipeline))
        })
    }

    async fn wait_for_reply(&mut self) -> Result<Option<AppendResult<Types>>, RpcError> {
        while self.requests.is_some() || !self.pending.is_empty() {
            match self.wait_for_event().await {
                Event::Request(Some(request)) => self.send_request(request).await?,
                Event::Request(None) => self.requests = None,
                // A server closes an idle stream. The next request opens another.
                Event::Reply(_) if self.pending.is_empty() => *self.connection = None,
                Event::Reply(reply) => {
                    let now = self.node.runtime.now();
                    if let Some(PendingAppend { message, .. }) = self.pending.pop_front()
                        && reply.is_ok()
                    {
                        self.get_bulk_timeout().record_reply(message, self.last_progress_time, now);
                    }
                    self.last_progress_time = now;
                    if let Some(connection) = self.connection {
                        connection.has_pending_replies = !self.pending.is_empty();
                    }
                    return Ok(Some(reply.map_err(to_rpc_error)??.map_err(Into::into)));
                }
                Event::Timeout => return Err(self.record_timeout()),
            }
        }
        Ok(None)
    }

    async fn wait_for_event(&mut self) -> Event {
        let reply = self.connection.as_mut().map(|connection| connection.receiver.receive());
        let requests =
            self.requests.as_mut().filter(|_| self.pending.len() < MAX_APPENDS_IN_FLIGHT);
        let (reply, request) = (await_if_present(reply), await_if_present(requests.map(S::next)));
        let event = async {
            match future::select(pin!(reply), pin!(request)).await {
                Either::Left((reply, _)) => Event::Reply(reply),
                Either::Right((request, _)) => Event::Request(request),
            }
        };
        let Some(append) = self.pending.front() else { return event.await };
        let (node, deadline) = (self.node, self.last_progress_time + append.message.timeout);
        let remaining_time = deadline - node.runtime.now();
        let event =
            node.run_with_timeout(self.peer_id, append.normal_timeout, remaining_time, event);
        event.await.unwrap_or(Event::Timeout)
    }

    fn get_bulk_timeout(&self) -> &'a BulkTimeout {
        &self.node.bulk_timeouts[&self.peer_id]
    }

    /// Returns the error for a timeout of the oldest unanswered append.
    fn record_timeout(&self) -> RpcError {
        let PendingAppend { message, normal_timeout, .. } = self.pending[0];
        self.get_bulk_timeout().record_timeout(message, self.last_progress_time);
        RpcError::Timeout(normal_timeout)
    }

    async fn send_request(&mut self, request: AppendEntriesRequest<Types>) -> Result<(), RpcError> {
        let (node, tuning) = (self.node, &self.node.config.tuning);
        // A lost heartbeat blocks the next until it times out, which must be before an election.
        let is_heartbeat = request.entries.is_empty() && self.pending.is_empty();
        let normal_timeout =
            if is_heartbeat { tuning.election_timeout } else { tuning.rpc_timeout };
        let timeout = node.slowdown.stretch_timeout(self.peer_id, normal_timeout);
        let length = request.entries.iter().map(get_max_entry_length).sum();
        let message = self.get_bulk_timeout().start_message(length, timeout);
        let connection = match self.connection {
            Some(connection) => connection,
            None => {
                let _timer = node.slowdown.start_call(self.peer_id);
                let open = node.rpc.open_stream::<AppendStream>(node.get_peer_url(self.peer_id)?);
                let result =
                    node.run_with_timeout(self.peer_id, normal_timeout, timeout, open).await;
                let (sender, receiver) = result.ok_or(RpcError::Timeout(normal_timeout))??;
                self.connection.insert(Connection { sender, receiver, has_pending_replies: false })
            }
        };
        if self.pending.is_empty() {
            self.last_progress_time = node.runtime.now();
        }
        connection.has_pending_replies = true;
        let normal_timeout =
            node.bulk_timeouts[&self.peer_id].start_message(length, normal_timeout).timeout;
        let _timer = node.slowdown.start_call(self.peer_id);
        self.pending.push_back(PendingAppend { message, normal_timeout, _timer });
        let envelope = node.create_envelope(self.peer_id, Append(request));
        // A send can wait for the transfer of every earlier append.
        let timeout = self.pending.iter().map(|it| it.message.timeout).fold(timeout, Ord::max);
        let normal_timeout =
            self.pending.iter().map(|it| it.normal_timeout).fold(normal_timeout, Ord::max);
        let send = connection.sender.send(&envelope);
        let result = node.run_with_timeout(self.peer_id, normal_timeout, timeout, send).await;
        result.ok_or_else(|| self.record_timeout())?.map_err(to_rpc_error)
    }
}

impl<M: StateMachine> Node<M> {
    /// Awaits `future` for at most `max_timeout`. Returns `None` earlier if `normal_timeout`,
    /// stretched for the latest round trip to `peer_id`, has elapsed.
    async fn run_with_timeout<F: Future>(
        &self,
        peer_id: u64,
        normal_timeout: Duration,
        max_timeout: Duration,
        future: F,
    ) -> Option<F::Output> {
        let is_stretched = max_timeout > normal_timeout;
        let expiry = is_stretched.then(|| self.slowdown.wait_for_timeout(peer_id, normal_timeout));
        let result = self.runtime.timeout(max_timeout, future);
        match future::select(pin!(result), pin!(await_if_present(expiry))).await {
            Either::Left((result, _)) => result.ok(),
            Either::Right(_) => None,
        }
    }

    /// Answers the appends of one stream in order, and then checks whether their sender has died.
    pub(crate) async fn serve_appends(
        self: Arc<Self>,
        sender: MessageSender<Reply>,
        receiver: MessageReceiver<Envelope<Append>>,
    ) {
        let node = &self;
        let serve = async move {
            let envelopes = stream::unfold(receiver, |mut receiver| async {
                Some((receiver.receive().await.ok()?, receiver))
            });
            let append = |envelope| async move {
                let Append(request) = open_envelope(node, envelope)?;
                if let Some(position) = request.leader_commit.map(Position::from) {
                    node.log.record_leader_commit(position.index);
                }
                let result = node.get_raft()?.append_entries(request).await;
                Ok(result.map_err(to_unavailable)?.map_err(Into::into))
            };
            let mut replies = pin!(envelopes.map(append).buffered(MAX_APPENDS_IN_FLIGHT));
            while let Some(reply) = replies.next().await
                && sender.send(&reply).await.is_ok()
            {}
        };
        run_until(self.wait_until_stopped(), serve).await;
        self.closed_stream_signal.notify_one();
    }
}
