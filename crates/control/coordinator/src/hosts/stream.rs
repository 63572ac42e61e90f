//! Serving one stream of one host.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::extract::State;
use futures::channel::oneshot;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, select_biased};
use parking_lot::Mutex;
use sandplane_lifecycle::{Assignment, AssignmentUpdate, HostFaults, Instant, Intent, LogIndex};
use sandplane_protocol::host_stream::{
    HostMessage, HostProgress, HostRequest, HostStream, MAX_OPEN_HEARTBEATS, PING_INTERVAL_FACTOR,
    ReplicaMessage,
};
use sandplane_protocol::node::HostIdentity;
use sandplane_protocol::stream::{MessageReceiver, MessageSender, StreamError, accept_stream};
use sandplane_protocol::{ApiError, AuthenticatedHost, ErrorCode};
use sandplane_runtime::{Body, Response};

use super::find_sender;
use super::requests::answer_request;
use super::table::HostContact;
use crate::node::Node;

/// Limit on a stream's open requests other than heartbeats, which have their own.
const MAX_OPEN_REQUESTS: usize = 16;
/// A replica pushes for this many heartbeat intervals after the host has sent it a heartbeat.
const SUBSCRIPTION_INTERVALS: u32 = 2;

#[derive(Debug, thiserror::Error)]
enum StreamEnd {
    #[error(transparent)]
    Stream(#[from] StreamError),
    #[error(transparent)]
    Refused(#[from] ApiError),
    #[error("the host has sent nothing for {0:?}")]
    Idle(Duration),
    #[error("the first message must be `Open`, and no other")]
    UnexpectedMessage,
}

/// The sending side of a stream whose host has identified itself.
pub(super) struct OpenStream {
    pub(super) identity: HostIdentity,
    number: u64,
    caller: AuthenticatedHost,
    sender: MessageSender<ReplicaMessage>,
    /// Lock order: this, then the replicated state.
    progress: Mutex<PushProgress>,
    /// The last in any lock order.
    contact: Mutex<HostContact>,
    /// The callers of [`Self::find_challenge`], by nonce.
    challenges: Mutex<BTreeMap<u64, oneshot::Sender<Result<bool, ApiError>>>>,
}

#[derive(Default)]
struct PushProgress {
    /// The host has this progress, or will have once it has read the stream.
    sent: HostProgress,
    subscribed_until: Instant,
    /// The reports that are being committed. Each ends with a push.
    open_report_count: usize,
}

impl OpenStream {
    pub(super) fn get_contact(&self) -> HostContact {
        *self.contact.lock()
    }

    /// Returns whether this stream is open, and newer than `other`.
    pub(super) fn supersedes(&self, other: &Self) -> bool {
        self.get_contact().is_connected
            && (self.identity.incarnation, self.number) > (other.identity.incarnation, other.number)
    }

    fn record_progress(&self, acknowledged: HostProgress) {
        let (mut progress, mut contact) = (self.progress.lock(), self.contact.lock());
        progress.sent.applied_index = progress.sent.applied_index.max(acknowledged.applied_index);
        contact.applied_index = contact.applied_index.max(acknowledged.applied_index);
        contact.archived_index = contact.archived_index.max(acknowledged.archived_index);
    }

    /// Returns whether the host has recently chosen this replica for a heartbeat.
    pub(super) fn is_subscribed(&self, now: Instant) -> bool {
        now < self.progress.lock().subscribed_until
    }

    /// Sends `message`, unless the host does not read the stream or its token was revoked.
    pub(super) fn try_send(&self, message: &ReplicaMessage) -> bool {
        self.caller.check_not_revoked().is_ok() && self.sender.try_send(message).is_ok()
    }

    /// Asks the host whether its store has the challenge with `nonce`. It has no timeout. Returns
    /// `None` if the stream refuses the message, or closes before the result.
    pub(super) async fn find_challenge(&self, nonce: u64) -> Option<Result<bool, ApiError>> {
        let (caller, result) = oneshot::channel();
        self.challenges.lock().retain(|_, caller| !caller.is_canceled());
        self.challenges.lock().insert(nonce, caller);
        // A stream that has already ended would never drop `caller`.
        if !self.get_contact().is_connected || !self.try_send(&ReplicaMessage::FindChallenge(nonce))
        {
            return None;
        }
        result.await.ok()
    }

    /// Awaits the `commit` of a report, and pushes its effects in one write with its reply.
    pub(super) async fn push_after<T>(&self, node: &Node, commit: impl Future<Output = T>) -> T {
        self.progress.lock().open_report_count += 1;
        let output = commit.await;
        self.progress.lock().open_report_count -= 1;
        self.push_assignments(node, Urgency::Immediate);
        output
    }

    /// Sends the host's changes after `sent.applied_index`, or an archived index that releases a VM.
    pub(super) fn push_assignments(&self, node: &Node, urgency: Urgency) {
        let mut progress = self.progress.lock();
        let (sent, log) = (progress.sent, node.get_log_status());
        let archived_index = log.get_archived_index().max(sent.archived_index);
        let may_wait = urgency == Urgency::MayJoinReply && progress.open_report_count > 0;
        let update = node.read(|state| {
            let host = find_sender(state, &self.identity).ok()?;
            let update = host.get_assignment_update(sent.applied_index);
            let is_awaited = |assignment: &Arc<Assignment>| {
                matches!(assignment.intent, Intent::Restore | Intent::Serve { is_confirmed: false })
            };
            let is_due = (sent.applied_index < host.assignment_index()
                && (!may_wait || update.assignments.iter().any(is_awaited)))
                || host.has_vm_released_between(sent.archived_index, archived_index);
            is_due.then(|| node.add_peer_grants(state, update))
        });
        let Some(update) = update else { return };
        let applied_index = update.index.max(sent.applied_index);
        if self.try_send(&ReplicaMessage::Assignments(AssignmentUpdate { log, ..update })) {
            progress.sent = HostProgress { applied_index, archived_index };
        }
    }
}

/// Whether a push may wait for the reply to a report that is being committed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Urgency {
    Immediate,
    /// A push for which a resume waits never does.
    MayJoinReply,
}

pub(super) async fn accept_host_stream(
    State(node): State<Arc<Node>>,
    Extension(caller): Extension<AuthenticatedHost>,
    body: Body,
) -> Response {
    let (response, sender, receiver) = accept_stream::<HostStream>(body);
    let serving_node = node.clone();
    node.host_streams.spawn_stream(&node.runtime, async move {
        let Err(cause) = serve_stream(&serving_node, caller.clone(), sender, receiver).await;
        match cause {
            StreamEnd::Stream(StreamError::Closed | StreamError::Interrupted(_))
            | StreamEnd::Idle(_) => tracing::debug!(host = %caller.host(), %cause, "stream ended"),
            _ => tracing::warn!(host = %caller.host(), %cause, "closing a host's stream"),
        }
    });
    response
}

async fn serve_stream(
    node: &Arc<Node>,
    caller: AuthenticatedHost,
    sender: MessageSender<ReplicaMessage>,
    mut receiver: MessageReceiver<HostMessage>,
) -> Result<Infallible, StreamEnd> {
    let timeouts = &node.config.timeouts;
    // A heartbeat that arrives within the lease can still extend it (rule R21).
    let idle_timeout =
        timeouts.lease_duration.max(timeouts.heartbeat_interval() * PING_INTERVAL_FACTOR * 3);
    let opening = node.runtime.timeout(idle_timeout, receiver.receive()).await;
    let HostMessage::Open { sender: identity, stream_number: number, applied_index } =
        opening.map_err(|_| StreamEnd::Idle(idle_timeout))??
    else {
        return Err(StreamEnd::UnexpectedMessage);
    };
    caller.check_host(&identity.host)?;
    let sent = HostProgress { applied_index, archived_index: LogIndex::default() };
    let progress = Mutex::new(PushProgress { sent, ..Default::default() });
    let contact = HostContact {
        is_connected: true,
        applied_index,
        archived_index: sent.archived_index,
        faults: HostFaults::default(),
    };
    let stream = Arc::new(OpenStream {
        identity,
        number,
        caller,
        sender,
        progress,
        contact: Mutex::new(contact),
        challenges: Mutex::default(),
    });
    node.host_streams.register_stream(&stream);
    if let Some(term) = node.replica.leader_term() {
        stream.try_send(&ReplicaMessage::Elected(term));
        stream.push_assignments(node, Urgency::Immediate);
    }
    let result = receive_messages(node, &stream, receiver, idle_timeout).await;
    stream.contact.lock().is_connected = false;
    stream.challenges.lock().clear();
    result
}

/// Never waits for a request before it reads the next, so no heartbeat queues behind a report.
async fn receive_messages(
    node: &Arc<Node>,
    stream: &Arc<OpenStream>,
    mut receiver: MessageReceiver<HostMessage>,
    idle_timeout: Duration,
) -> Result<Infallible, StreamEnd> {
    // An empty `FuturesUnordered` holds the space of one future, which is kilobytes without the box.
    let answer = |id, applied_index, request| {
        let reply = answer_request(node, stream, applied_index, request);
        reply.map(move |reply| ReplicaMessage::Reply(id, reply)).boxed()
    };
    let (mut heartbeats, mut requests) = (FuturesUnordered::new(), FuturesUnordered::new());
    // As a task, the timer is not registered again with each message.
    let start_timer = || node.runtime.spawn(node.runtime.sleep(idle_timeout)).fuse();
    let (mut idle_timer, mut is_idle) = (start_timer(), false);
    loop {
        let message = select_biased! {
            reply = heartbeats.select_next_some() => {
                stream.sender.try_send(&reply)?;
                continue;
            }
            reply = requests.select_next_some() => {
                stream.sender.try_send(&reply)?;
                continue;
            }
            message = receiver.receive().fuse() => message?,
            () = idle_timer => {
                if std::mem::replace(&mut is_idle, true) {
                    return Err(StreamEnd::Idle(idle_timeout));
                }
                idle_timer = start_timer();
                continue;
            }
        };
        is_idle = false;
        stream.caller.check_not_revoked()?;
        // The stream that has superseded this one may have been that of a fenced agent.
        if let HostMessage::Request {
            request: HostRequest::Ping | HostRequest::Heartbeat { .. },
            ..
        } = message
        {
            node.host_streams.register_stream(stream);
        }
        match message {
            HostMessage::Request { id, applied_index, request } => {
                stream.record_progress(HostProgress { applied_index, ..HostProgress::default() });
                let (open_requests, limit) = match request {
                    HostRequest::Heartbeat { .. } => {
                        let interval = node.config.timeouts.heartbeat_interval();
                        stream.progress.lock().subscribed_until =
                            node.runtime.now() + interval * SUBSCRIPTION_INTERVALS;
                        (&heartbeats, MAX_OPEN_HEARTBEATS)
                    }
                    _ => (&requests, MAX_OPEN_REQUESTS),
                };
                if open_requests.len() < limit {
                    open_requests.push(answer(id, applied_index, request));
                } else {
                    let error = ErrorCode::Overloaded
                        .with_message(format_args!("the stream has {limit} open requests"));
                    stream.sender.try_send(&ReplicaMessage::Reply(id, Err(error.into())))?;
                }
            }
            HostMessage::Serving(bindings) => {
                node.changes.notify_sessions(&node.host_streams.record_bindings(stream, bindings));
            }
            HostMessage::Open { .. } => return Err(StreamEnd::UnexpectedMessage),
            HostMessage::Health(faults) => stream.contact.lock().faults = faults,
            HostMessage::ChallengeResult(nonce, result) => {
                if let Some(caller) = stream.challenges.lock().remove(&nonce) {
                    caller.send(result).ok();
                }
            }
            HostMessage::Applied(progress) => stream.record_progress(progress),
        }
    }
}
