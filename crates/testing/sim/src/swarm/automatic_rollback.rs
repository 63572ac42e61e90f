//! A client whose session has `rollback_policy: automatic`, and that never sends `allow_rollback` (R38).

use std::cell::Cell;
use std::time::Duration;

use rand::RngExt;
use sandplane_client::{Client, ClientConfig, ClientError, Guest};
use sandplane_lifecycle::{RollbackPolicy, SessionId};
use sandplane_protocol::api::{CreateSession, ResumeSession};
use sandplane_protocol::guest::{Device, ROLLBACK_COUNT_HEADER};
use sandplane_runtime::Request;
use sandplane_testpoint::record_coverage;

use super::Plan;
use crate::{Cluster, Invariant};

/// Room for the session's VM and for its replacement.
pub(super) const MAX_VM_COUNT: u32 = 2;
const SESSION_ID: &str = "automatic-rollback";
const THINK_TIME: Duration = Duration::from_millis(300);
const CHECKPOINT_PROBABILITY: f64 = 0.05;

/// The session holds a counter, which the client raises with each write.
pub(super) struct AutomaticRollback<'a> {
    plan: &'a Plan,
    cluster: &'a Cluster,
    id: SessionId,
    /// The `rollback_count` of the latest read, and the value that it found.
    latest_read: Cell<(u64, u64)>,
    /// A value that a checkpoint has saved.
    saved_value: Cell<u64>,
}

impl<'a> AutomaticRollback<'a> {
    pub(super) fn new(plan: &'a Plan, cluster: &'a Cluster) -> Self {
        let id = SESSION_ID.parse().expect("the id is valid");
        Self { plan, cluster, id, latest_read: Cell::default(), saved_value: Cell::default() }
    }

    pub(super) async fn run_load(&self) {
        if !self.plan.has_automatic_rollback {
            return;
        }
        let (runtime, timeout) = (self.cluster.client_runtime(), self.plan.client_timeout);
        let config = ClientConfig {
            timeout,
            transfer_timeout: timeout,
            guest_timeout: timeout,
            ..self.cluster.create_client_config()
        };
        let client = Client::new(runtime.clone(), config).expect("the URLs are valid");
        let (guest, mut rng) = (client.open_guest(&self.id), runtime.create_rng());
        let use_session = async {
            while client.create_session(&self.build_create_request()).await.is_err() {
                runtime.sleep(THINK_TIME).await;
            }
            // A write with an unknown outcome can apply late, so the client writes no more after one.
            let mut may_write = true;
            loop {
                runtime.sleep(THINK_TIME).await;
                let Ok(session) = client.resume_session(&self.id, &ResumeSession::default()).await
                else {
                    continue;
                };
                let Ok((count, value)) = self.read_counter(&guest).await else { continue };
                if rng.random_bool(CHECKPOINT_PROBABILITY) {
                    let result = client.checkpoint_session(&self.id, session.epoch).await;
                    if result.is_ok_and(|session| session.rollback_count == count) {
                        self.saved_value.set(value);
                    }
                } else if may_write {
                    let data = (value + 1).to_le_bytes().to_vec().into();
                    let result = guest.write(Device::Disk, 0, data).await;
                    may_write = result
                        .err()
                        .is_none_or(|error| error.outcome == sandplane_client::Outcome::NotApplied);
                }
            }
        };
        runtime.timeout(self.plan.duration, use_session).await.unwrap_or(());
    }

    /// Checks that the session serves within `bound`, whatever it has lost, and deletes it.
    pub(super) async fn audit_session(&self, bound: Duration) {
        if !self.plan.has_automatic_rollback {
            return;
        }
        let (runtime, last_error) = (self.cluster.client_runtime(), Cell::new(None));
        let client = self.cluster.create_client(runtime.clone());
        let audit = async || {
            client.create_session(&self.build_create_request()).await?;
            self.read_counter(&client.open_guest(&self.id)).await
        };
        let retry = async {
            while let Err(error) = audit().await {
                last_error.set(Some(error));
                runtime.sleep(THINK_TIME).await;
            }
        };
        // A snapshot can stay damaged.
        if runtime.timeout(bound, retry).await.is_err() && !self.plan.damages_objects() {
            let message = format!("no read succeeded within {bound:?}: {:?}", last_error.take());
            self.report_violation(Invariant::P4, "automatic_rollback_missing", message);
        }
        let delete = async { while client.delete_session(&self.id, None).await.is_err() {} };
        self.cluster.require_completion("the deletion of a session", bound, delete).await;
    }

    fn build_create_request(&self) -> CreateSession {
        CreateSession {
            memory_bytes: Some(self.plan.load.size.memory_bytes),
            disk_bytes: Some(self.plan.load.size.disk_bytes),
            rollback_policy: Some(RollbackPolicy::Automatic),
            ..CreateSession::new(self.id.clone())
        }
    }

    /// Returns the reply's `rollback_count` and the counter. Only a higher count lets the counter fall.
    async fn read_counter(&self, guest: &Guest) -> Result<(u64, u64), ClientError> {
        let mut request = Request::default().map(|_| bytes::Bytes::new());
        *request.uri_mut() = "/disk?offset=0&length=8".parse().expect("the URI is valid");
        let response = guest.send_request(request).await?;
        let count = response.headers()[ROLLBACK_COUNT_HEADER]
            .to_str()
            .ok()
            .and_then(|text| text.parse().ok());
        let count: u64 = count.expect("a reply has a rollback count");
        let value =
            u64::from_le_bytes(response.body()[..].try_into().expect("the read has 8 bytes"));
        let (previous, saved_value) =
            (self.latest_read.replace((count, value)), self.saved_value.get());
        if (count, value) < previous || value < saved_value {
            let message = format!(
                "(rollback_count, value) went from {previous:?} to ({count}, {value}), and {saved_value} was saved"
            );
            self.report_violation(Invariant::P5, "rollback_not_shown", message);
        }
        if count > previous.0 {
            record_coverage("automatic_rollback_seen");
        }
        Ok((count, value))
    }

    fn report_violation(&self, invariant: Invariant, rule: &'static str, message: String) {
        self.cluster.report_violation(invariant, rule, Some(&self.id), message);
    }
}
