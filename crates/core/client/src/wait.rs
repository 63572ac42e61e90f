//! Polling until a session or host reaches a state.

use std::time::Duration;

use sandplane_lifecycle::{Epoch, HostId, HostState, Integrity, SessionId, SessionState};
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::{Host, Session};

use crate::{Cause, Client, ClientError, Outcome};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(5);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Polling lengthens a wait by at most one part in this many.
const POLL_INTERVAL_DIVISOR: u32 = 10;

impl Client {
    /// Returns the session once `predicate` holds for it. Fails after `transfer_timeout`.
    pub async fn wait_for_session(
        &self,
        id: &SessionId,
        predicate: impl Fn(&Session) -> bool,
    ) -> Result<Session, ClientError> {
        self.poll_until(|| self.get_session(id), predicate).await
    }

    /// Returns the session once it is in `state`. Fails after `transfer_timeout`.
    pub async fn wait_for_session_state(
        &self,
        id: &SessionId,
        state: SessionState,
    ) -> Result<Session, ClientError> {
        self.wait_for_session(id, |session| session.state == state).await
    }

    /// Returns the session once its eviction at `epoch` has ended. The session is saved if it is
    /// `idle` without `rollback_required`, and has the `rollback_count` that it had at `epoch`. It
    /// may instead have been resumed or rolled back, have lost its host, or be `dead` because its
    /// snapshot refers to a damaged object.
    pub async fn wait_for_eviction(
        &self,
        id: &SessionId,
        epoch: Epoch,
    ) -> Result<Session, ClientError> {
        self.wait_for_session(id, |session| {
            let integrity = session.saved_snapshot.as_ref().map(|saved| saved.integrity);
            let is_pending = match session.state {
                SessionState::Idle => integrity == Some(Integrity::Incomplete),
                state => state == SessionState::Evicting,
            };
            !is_pending || session.epoch != epoch
        })
        .await
    }

    /// Returns one host, or `not_found`.
    pub async fn get_host(&self, id: &HostId) -> Result<Host, ClientError> {
        self.list_hosts().await?.into_iter().find(|host| host.id == *id).ok_or_else(|| {
            Cause::Api(ErrorCode::NotFound.with_message(format!("host {id} does not exist"))).into()
        })
    }

    /// Returns the host once `predicate` holds for it. Fails after `transfer_timeout`.
    pub async fn wait_for_host(
        &self,
        id: &HostId,
        predicate: impl Fn(&Host) -> bool,
    ) -> Result<Host, ClientError> {
        self.poll_until(|| self.get_host(id), predicate).await
    }

    /// Returns the host once it is in `state`. Fails after `transfer_timeout`.
    pub async fn wait_for_host_state(
        &self,
        id: &HostId,
        state: HostState,
    ) -> Result<Host, ClientError> {
        self.wait_for_host(id, |host| host.state == state).await
    }

    async fn poll_until<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        read_value: impl Fn() -> F,
        predicate: impl Fn(&T) -> bool,
    ) -> Result<T, ClientError> {
        let start_time = self.runtime.now();
        let polling = async {
            loop {
                match read_value().await {
                    Ok(value) if predicate(&value) => return Ok(value),
                    Err(error) if !error.is_transient() => return Err(error),
                    _ => {}
                }
                let interval = (self.runtime.now() - start_time) / POLL_INTERVAL_DIVISOR;
                self.runtime.sleep(interval.clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL)).await;
            }
        };
        let timeout = self.config.transfer_timeout;
        let timeout_error =
            ClientError { cause: Cause::Timeout(timeout), outcome: Outcome::NotApplied };
        self.runtime.timeout(timeout, polling).await.unwrap_or(Err(timeout_error))
    }
}
