//! The client's calls on one session, each recorded and checked.

use sandplane_client::{Client, ClientError, Guest};
use sandplane_lifecycle::{Epoch, SessionId};
use sandplane_protocol::api::{CreateSession, ResumeSession, Session};
use sandplane_protocol::guest::{DigestRequest, GuestStatus};
use sandplane_runtime::{CpuWork, Instant, Runtime};
use sha2::{Digest, Sha256};

use crate::content::Extent;
use crate::history::{GuestRequest, Operation, Outcome, Step};
use crate::recorder::{Recorder, SessionLog, describe_failure};

/// Generating or hashing more bytes than this is moved off the I/O threads.
const MAX_INLINE_BYTES: u64 = 128 << 10;

/// A way to reach a session's guest.
#[derive(Clone)]
pub struct GuestRoute {
    guest: Guest,
    /// The epoch of the token, if the route always uses the same one.
    epoch: Option<Epoch>,
}

impl GuestRoute {
    /// See [`Guest::is_peer_restored`].
    pub fn is_peer_restored(&self) -> bool {
        self.guest.is_peer_restored()
    }

    /// See [`Guest::has_store_fault`].
    pub fn has_store_fault(&self) -> bool {
        self.guest.has_store_fault()
    }
}

/// One client's handle to a session.
#[derive(Clone)]
pub struct RecordedSession {
    pub(crate) id: SessionId,
    pub(crate) runtime: Runtime,
    pub(crate) log: SessionLog,
    client: Client,
}

impl RecordedSession {
    /// Returns a handle that sends requests with `client`, which runs on `runtime`.
    pub fn new(recorder: &Recorder, runtime: &Runtime, client: &Client, id: SessionId) -> Self {
        Self { log: recorder.open_log(&id), id, runtime: runtime.clone(), client: client.clone() }
    }

    /// Declares the contents at `write_sequence` 0, which are otherwise all zeros.
    ///
    /// # Panics
    /// If a request to the session was already recorded.
    pub fn declare_contents(&self, extents: Vec<Extent>) {
        self.log.record(Step::Declare(extents));
    }

    /// Declares that the session's stored objects may be damaged until the audit.
    pub fn allow_damage(&self) {
        self.log.record(Step::AllowDamage);
    }

    /// Creates the session. `request.id` must be this handle's session.
    pub async fn create(&self, request: &CreateSession) -> Result<Session, ClientError> {
        self.record_call(Operation::Create, self.client.create_session(request)).await
    }

    /// Reads the session.
    pub async fn get(&self) -> Result<Session, ClientError> {
        self.record_call(Operation::Get, self.client.get_session(&self.id)).await
    }

    /// Resumes the session.
    pub async fn resume(&self, request: &ResumeSession) -> Result<Session, ClientError> {
        let ResumeSession { allow_rollback, epoch, host, .. } = request.clone();
        let operation = Operation::Resume { allow_rollback, epoch, host };
        self.record_call(operation, self.client.resume_session(&self.id, request)).await
    }

    /// Resumes the session, and accepts a rollback at `epoch`.
    pub async fn roll_back(&self, epoch: Epoch) -> Result<Session, ClientError> {
        self.resume(&ResumeSession {
            allow_rollback: true,
            epoch: Some(epoch),
            ..Default::default()
        })
        .await
    }

    /// Starts an eviction.
    pub async fn evict(&self, epoch: Epoch) -> Result<Session, ClientError> {
        let call = self.client.evict_session(&self.id, epoch);
        self.record_call(Operation::Evict { epoch }, call).await
    }

    /// Saves every acknowledged write.
    pub async fn checkpoint(&self, epoch: Epoch) -> Result<Session, ClientError> {
        let call = self.client.checkpoint_session(&self.id, epoch);
        self.record_call(Operation::Checkpoint { epoch }, call).await
    }

    /// Sets the idle timeout. `None` selects the cluster's.
    pub async fn set_idle_timeout(&self, seconds: Option<u64>) -> Result<Session, ClientError> {
        let call = self.client.set_idle_timeout(&self.id, seconds);
        self.record_call(Operation::SetIdleTimeout { seconds }, call).await
    }

    /// Deletes the session.
    pub async fn delete(&self, epoch: Option<Epoch>) -> Result<(), ClientError> {
        let request = self.log.invoke(Operation::Delete { epoch });
        let result = self.client.delete_session(&self.id, epoch).await;
        request
            .complete(result.as_ref().map_or_else(describe_lifecycle_failure, |()| Outcome::Done));
        result
    }

    /// Returns the route straight to the host of `session`'s binding, if it has one.
    pub fn open_bound_route(&self, session: &Session) -> Option<GuestRoute> {
        let guest = self.client.open_watched_guest(session)?;
        Some(GuestRoute { guest, epoch: Some(session.epoch) })
    }

    /// Returns the route through a coordinator.
    pub fn open_proxied_route(&self) -> GuestRoute {
        GuestRoute { guest: self.client.open_proxied_guest(&self.id), epoch: None }
    }

    /// Returns the route on which the client library resumes the session and caches its binding.
    pub fn open_resolving_route(&self) -> GuestRoute {
        GuestRoute { guest: self.client.open_guest(&self.id), epoch: None }
    }

    /// Sends `request` to the guest, and checks the answer. Returns the time at which the answer
    /// arrived, which is before the expected one is computed.
    pub async fn send_guest_request(
        &self,
        route: &GuestRoute,
        request: GuestRequest,
    ) -> Result<Instant, ClientError> {
        let GuestRoute { guest, epoch } = route;
        let open = self.log.invoke(Operation::Guest { epoch: *epoch, request: request.clone() });
        let mut checked_bytes = 0;
        let mut data = None;
        let describe_status = |GuestStatus { write_sequence }| (write_sequence, None);
        let result = match request {
            GuestRequest::Write(extent) => {
                let Extent { range, .. } = extent;
                let bytes = self.run_job(range.length, move || extent.generate_bytes()).await;
                guest.write(range.device, range.offset, bytes.into()).await.map(describe_status)
            }
            GuestRequest::Read(range) => {
                checked_bytes = range.length;
                guest.read(range.device, range.offset, range.length).await.map(|read| {
                    data = Some(read.data);
                    (read.write_sequence, None)
                })
            }
            GuestRequest::Digest { nonce, ranges } => {
                checked_bytes = ranges.iter().map(|range| range.length).sum();
                let digest = guest.compute_digest(&DigestRequest { nonce, ranges }).await;
                digest.map(|digest| (digest.write_sequence, Some(digest.sha256)))
            }
            GuestRequest::Status => guest.get_status().await.map(describe_status),
            GuestRequest::BackgroundWrites(writes) => {
                let result = guest.set_background_writes(&writes).await;
                open.complete(result.as_ref().map_or_else(describe_failure, |()| Outcome::Done));
                return result.map(|()| self.runtime.now());
            }
        };
        let answer_time = self.runtime.now();
        match result {
            Ok((write_sequence, sha256)) => {
                let check_answer = move || {
                    let sha256 = sha256.or(data.map(|data| hex::encode(Sha256::digest(data))));
                    open.complete(Outcome::Answer { write_sequence, sha256 });
                };
                self.run_job(checked_bytes, check_answer).await;
                Ok(answer_time)
            }
            Err(error) => {
                open.complete(describe_failure(&error));
                Err(error)
            }
        }
    }

    async fn run_job<T: Send + 'static>(
        &self,
        byte_count: u64,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        match byte_count {
            0..=MAX_INLINE_BYTES => job(),
            _ => self.runtime.compute(CpuWork::Unmetered, job).await,
        }
    }

    async fn record_call(
        &self,
        operation: Operation,
        call: impl Future<Output = Result<Session, ClientError>>,
    ) -> Result<Session, ClientError> {
        let request = self.log.invoke(operation);
        let result = call.await;
        request.complete(match &result {
            Ok(session) => Outcome::Session(session.into()),
            Err(error) => describe_lifecycle_failure(error),
        });
        result
    }
}

/// The network may deliver a lifecycle request twice, and the other copy of one that was refused
/// for a transient reason can be applied.
fn describe_lifecycle_failure(error: &ClientError) -> Outcome {
    match error.is_transient() {
        true => Outcome::Unknown(error.cause.to_string()),
        false => describe_failure(error),
    }
}
