//! One stream to one replica, and the calls that share it.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use parking_lot::Mutex;
use sandplane_lifecycle::{Instant, LogIndex};
use sandplane_protocol::host_stream::{
    HostMessage, HostReply, HostRequest, HostStream, ReplicaMessage, RequestFailure, RequestId,
};
use sandplane_protocol::stream::{MessageReceiver, MessageSender, StreamError};
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_runtime::Task;

use super::CoordinatorLink;

type Reply = Result<HostReply, RequestFailure>;

/// Dropping it closes the stream.
pub(super) struct ReplicaStream {
    /// Rises with each stream of the incarnation.
    pub(super) number: u64,
    sender: MessageSender<HostMessage>,
    calls: Arc<Mutex<Calls>>,
    reader: Shared<Task<()>>,
}

#[derive(Default)]
struct Calls {
    /// The calls without a reply, cancelled ones included.
    open: BTreeMap<RequestId, oneshot::Sender<Result<Reply, ApiError>>>,
    next_id: RequestId,
    last_reply_at: Instant,
    last_message_at: Instant,
    /// Since when a reply has been expected and none has arrived.
    unanswered_since: Option<Instant>,
    /// Set once the stream has ended.
    failure: Option<ApiError>,
}

impl Calls {
    fn complete_call(&mut self, id: RequestId, reply: Reply, now: Instant) {
        if let Some(caller) = self.open.remove(&id) {
            caller.send(Ok(reply)).ok();
        }
        self.open.retain(|_, caller| !caller.is_canceled());
        (self.last_reply_at, self.unanswered_since) = (now, (!self.open.is_empty()).then_some(now));
    }

    fn fail_all(&mut self, cause: impl std::fmt::Display) {
        let error = self.failure.insert(ErrorCode::Unavailable.with_message(cause));
        for caller in std::mem::take(&mut self.open).into_values() {
            caller.send(Err(error.clone())).ok();
        }
    }
}

impl ReplicaStream {
    /// Starts to connect to the replica at `index`. Messages can be sent at once, so a new stream
    /// costs no round trip of its own.
    pub(super) fn open(link: &Arc<CoordinatorLink>, index: usize, number: u64) -> Arc<Self> {
        Arc::new_cyclic(|stream| Self::start_reader(link, index, number, stream.clone()))
    }

    fn start_reader(
        link: &Arc<CoordinatorLink>,
        index: usize,
        number: u64,
        stream: Weak<Self>,
    ) -> Self {
        let (sender, acceptance) = link.rpc.start_stream::<HostStream>(&link.urls[index]);
        let calls = Arc::new(Mutex::new(Calls::default()));
        let reader = Reader {
            link: Arc::downgrade(link),
            stream,
            index,
            sender: sender.clone(),
            calls: calls.clone(),
        };
        let reader = link.runtime.spawn(async move {
            match acceptance.await {
                Ok(receiver) => {
                    let Err(error) = reader.receive_messages(receiver).await;
                    reader.calls.lock().fail_all(error);
                }
                Err(error) => reader.calls.lock().fail_all(error),
            }
        });
        Self { number, sender, calls, reader: reader.shared() }
    }

    /// Sends `message`. A stream that does not accept it is replaced at its next use.
    pub(super) fn send(&self, message: &HostMessage) {
        // The reader knows why a stream has closed.
        if let Err(error @ (StreamError::Full | StreamError::InvalidMessage(_))) =
            self.sender.try_send(message)
        {
            self.calls.lock().fail_all(error);
        }
    }

    /// Sends `request`, and waits for its reply. Fails if the stream ends first.
    pub(super) async fn call(
        &self,
        applied_index: LogIndex,
        request: HostRequest,
        now: Instant,
    ) -> Result<Reply, ApiError> {
        let (caller, reply) = oneshot::channel();
        let id = {
            let mut calls = self.calls.lock();
            if let Some(error) = &calls.failure {
                return Err(error.clone());
            }
            let id = calls.next_id;
            calls.next_id.0 += 1;
            calls.open.insert(id, caller);
            calls.unanswered_since.get_or_insert(now);
            id
        };
        self.send(&HostMessage::Request { id, applied_index, request });
        reply.await.expect("the stream keeps the sender of a call that is not cancelled")
    }

    pub(super) fn is_usable(&self, now: Instant, stall_timeout: Duration) -> bool {
        let calls = self.calls.lock();
        calls.failure.is_none() && calls.unanswered_since.is_none_or(|it| now - it < stall_timeout)
    }

    pub(super) fn has_ended(&self) -> bool {
        self.calls.lock().failure.is_some()
    }

    pub(super) fn get_last_reply_time(&self) -> Instant {
        self.calls.lock().last_reply_at
    }

    pub(super) fn get_last_message_time(&self) -> Instant {
        self.calls.lock().last_message_at
    }

    pub(super) async fn wait_for_end(&self) {
        self.reader.clone().await;
    }
}

struct Reader {
    link: Weak<CoordinatorLink>,
    stream: Weak<ReplicaStream>,
    index: usize,
    sender: MessageSender<HostMessage>,
    calls: Arc<Mutex<Calls>>,
}

impl Reader {
    async fn receive_messages(
        &self,
        mut receiver: MessageReceiver<ReplicaMessage>,
    ) -> Result<Infallible, StreamError> {
        loop {
            let message = receiver.receive().await?;
            let link = self.link.upgrade().ok_or(StreamError::Closed)?;
            self.calls.lock().last_message_at = link.runtime.now();
            if let Some(stream) = self.stream.upgrade() {
                link.state.lock().streams[self.index].record_message(stream);
            }
            match message {
                ReplicaMessage::Assignments(update) => {
                    if let Some(progress) = link.apply_update(update) {
                        self.sender.try_send(&HostMessage::Applied(progress))?;
                    }
                }
                ReplicaMessage::Elected(term) => link.record_role(self.index, term, true),
                ReplicaMessage::FindChallenge(nonce) => {
                    let handler = link.handler.upgrade().ok_or(StreamError::Closed)?;
                    let (lookup, stream) = (handler.answer_challenge(nonce), self.stream.clone());
                    link.runtime.spawn_detached(async move {
                        let message = HostMessage::ChallengeResult(nonce, lookup.await);
                        stream.upgrade().inspect(|stream| stream.send(&message));
                    });
                }
                ReplicaMessage::ConfirmChallengeMiss(store_id) => {
                    let handler = link.handler.upgrade().ok_or(StreamError::Closed)?;
                    handler.confirm_challenge_miss(store_id);
                }
                ReplicaMessage::Reply(id, reply) => {
                    self.calls.lock().complete_call(id, reply, link.runtime.now());
                }
            }
        }
    }
}
