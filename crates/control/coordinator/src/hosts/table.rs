//! What a replica has heard from each host. None of it is replicated.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use sandplane_lifecycle::{
    ClusterState, Epoch, HostFaults, HostId, LogIndex, Session, SessionId, StoreId,
};
use sandplane_protocol::ApiError;
use sandplane_protocol::host_stream::ReplicaMessage;
use sandplane_protocol::node::HostIdentity;
use sandplane_runtime::{Runtime, Task};

use super::batches::BatchedCalls;
use super::bindings::GetAppliedEpoch;
use super::find_sender;
use super::requests::ForwardedHeartbeat;
use super::stream::OpenStream;
use crate::changes::WorkSet;

/// The state of a host's newest stream to this replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct HostContact {
    /// `false` once the stream has ended. A stream that is cut off silently counts as connected.
    pub(crate) is_connected: bool,
    /// The latest assignment index that the host has acknowledged.
    pub(crate) applied_index: LogIndex,
    /// The latest archived index that the host has acknowledged.
    pub(crate) archived_index: LogIndex,
    pub(crate) faults: HostFaults,
}

struct HostEntry {
    /// Kept after its end, so that its bindings outlast a partition.
    stream: Arc<OpenStream>,
    bindings: BTreeMap<SessionId, Epoch>,
}

/// The tasks of the open streams, by a running number.
#[derive(Default)]
struct StreamTasks {
    tasks: BTreeMap<u64, Task<()>>,
    next_key: u64,
    is_closed: bool,
}

pub(crate) struct HostStreams {
    /// Lock order: the replicated state, then this.
    hosts: Mutex<BTreeMap<HostId, HostEntry>>,
    tasks: Arc<Mutex<StreamTasks>>,
    /// The assignment index and the archived index that this replica, as the leader, has had for each host.
    pub(super) expected_acknowledgements: WorkSet<(HostId, LogIndex, LogIndex)>,
    pub(super) forwarded_heartbeats: BatchedCalls<ForwardedHeartbeat>,
    pub(super) epoch_queries: BatchedCalls<GetAppliedEpoch>,
}

impl HostStreams {
    pub(crate) fn new() -> Self {
        let (hosts, tasks) = Default::default();
        Self {
            hosts,
            tasks,
            expected_acknowledgements: WorkSet::new(),
            forwarded_heartbeats: BatchedCalls::new(),
            epoch_queries: BatchedCalls::new(),
        }
    }

    /// Returns `None` if `host` has opened no stream since this replica started.
    pub(crate) fn get_contact(&self, host: &HostId) -> Option<HostContact> {
        self.hosts.lock().get(host).map(|entry| entry.stream.get_contact())
    }

    /// Returns whether the host of `session` has applied its current epoch (rule R25), according
    /// to the log or to the host itself.
    pub(super) fn is_binding_applied(&self, state: &ClusterState, session: &Session) -> bool {
        let is_acknowledged = |entry: &HostEntry| {
            entry.bindings.get(session.id()) == Some(&session.epoch())
                && find_sender(state, &entry.stream.identity).is_ok()
        };
        session.is_binding_confirmed()
            || session
                .host()
                .is_some_and(|id| self.hosts.lock().get(id).is_some_and(is_acknowledged))
    }

    pub(crate) fn count_streams(&self) -> usize {
        self.tasks.lock().tasks.len()
    }

    /// Ends every stream, and each later one at once.
    pub(crate) fn close_all(&self) {
        let closed = StreamTasks { is_closed: true, ..StreamTasks::default() };
        let previous = std::mem::replace(&mut *self.tasks.lock(), closed);
        drop(previous);
    }

    /// Runs `serve` until it completes or [`Self::close_all`] is called.
    pub(super) fn spawn_stream(
        &self,
        runtime: &Runtime,
        serve: impl Future<Output = ()> + Send + 'static,
    ) {
        let (shared_tasks, mut tasks) = (self.tasks.clone(), self.tasks.lock());
        if tasks.is_closed {
            return;
        }
        let key = tasks.next_key;
        tasks.next_key += 1;
        let task = runtime.spawn(async move {
            serve.await;
            shared_tasks.lock().tasks.remove(&key);
        });
        tasks.tasks.insert(key, task);
    }

    pub(super) fn get_stream(&self, host: &HostId) -> Option<Arc<OpenStream>> {
        let hosts = self.hosts.lock();
        hosts
            .get(host)
            .map(|entry| &entry.stream)
            .filter(|it| it.get_contact().is_connected)
            .cloned()
    }

    /// Returns a call of [`OpenStream::find_challenge`], if `agent` has an open stream. The call
    /// confirms a miss in the store of `store_id`, so it must be dropped before the challenge is deleted.
    pub(crate) fn find_challenge(
        &self,
        agent: &HostIdentity,
        nonce: u64,
        store_id: StoreId,
    ) -> Option<impl Future<Output = Option<Result<bool, ApiError>>> + use<>> {
        let stream = self.get_stream(&agent.host).filter(|it| it.identity == *agent)?;
        Some(async move {
            let result = stream.find_challenge(nonce).await?;
            if matches!(result, Ok(false)) {
                stream.try_send(&ReplicaMessage::ConfirmChallengeMiss(store_id));
            }
            Some(result)
        })
    }

    pub(super) fn list_hosts(&self) -> Vec<HostId> {
        self.hosts.lock().keys().cloned().collect()
    }

    /// Makes `stream` its host's, unless a newer one is open.
    pub(super) fn register_stream(&self, stream: &Arc<OpenStream>) {
        let mut hosts = self.hosts.lock();
        match hosts.get_mut(&stream.identity.host) {
            Some(entry) if entry.stream.supersedes(stream) => {}
            Some(entry) if entry.stream.identity == stream.identity => {
                entry.stream = stream.clone()
            }
            _ => {
                let entry = HostEntry { stream: stream.clone(), bindings: BTreeMap::new() };
                hosts.insert(stream.identity.host.clone(), entry);
            }
        }
    }

    /// Replaces the bindings that the sender of `stream` serves, if that is its newest stream, and
    /// returns the sessions of the new ones.
    pub(super) fn record_bindings(
        &self,
        stream: &Arc<OpenStream>,
        bindings: Vec<(SessionId, Epoch)>,
    ) -> Vec<SessionId> {
        let mut hosts = self.hosts.lock();
        let entry = hosts.get_mut(&stream.identity.host);
        let Some(entry) = entry.filter(|entry| Arc::ptr_eq(&entry.stream, stream)) else {
            return Vec::new();
        };
        let previous = std::mem::replace(&mut entry.bindings, bindings.into_iter().collect());
        let added = entry.bindings.iter().filter(|(id, epoch)| previous.get(id) != Some(epoch));
        added.map(|(id, _)| id.clone()).collect()
    }
}
