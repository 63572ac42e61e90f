//! Responses of the routes that explain a session's past and the cluster's present.

use std::collections::BTreeMap;

use sandplane_lifecycle::{Epoch, EventCause, HostId, SessionId, SessionState};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::api::Host;

/// Response of `GET /v1/sessions/{id}/history`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SessionHistory {
    /// The retained events, oldest first.
    pub events: Vec<HistoryEvent>,
    /// Whether earlier events are no longer retained.
    #[serde(default)]
    pub is_truncated: bool,
}

/// A transition of a session, or a rejected action.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HistoryEvent {
    /// When a replica first applied it, in RFC 3339 format. Null if every replica that answered has
    /// restarted since.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub time: Option<jiff::Timestamp>,
    /// Its index in the replicated log.
    pub log_index: u64,
    /// The request or report, such as `resume` or `idle_timeout`.
    #[schema(value_type = String)]
    pub cause: EventCause,
    /// The session's state afterwards.
    #[schema(value_type = String)]
    pub state: SessionState,
    /// Its epoch afterwards.
    #[schema(value_type = u64)]
    pub epoch: Epoch,
    /// Whether a resume needs `allow_rollback` afterwards.
    pub rollback_required: bool,
    /// The host that has the session's VM, or had it until this event.
    #[schema(value_type = Option<String>)]
    pub host: Option<HostId>,
    /// Why the action was rejected. Null for a transition.
    pub rejection: Option<String>,
    /// For the activation that ends a resume, the time since that resume began.
    #[serde(default)]
    pub resume_millis: Option<u32>,
    /// The part of `resume_millis` in which it waited for a drain to save the session.
    #[serde(default)]
    pub drain_wait_millis: u32,
}

/// Response of `GET /v1/overview`: the answering replica's view, which needs no quorum.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Overview {
    /// What is wrong, errors first. It is empty for a healthy cluster.
    #[serde(default)]
    pub problems: Vec<Problem>,
    /// Whether the answering replica is not ready, so that `sessions` and `hosts` may be outdated.
    #[serde(default)]
    pub is_stale: bool,
    /// Whether it has not caught up since its start, so that `hosts` and the counts of sessions mean nothing.
    #[serde(default)]
    pub are_counts_unknown: bool,
    /// Whether committed commands are lost, so that session commands are refused until a restore.
    #[serde(default)]
    pub is_log_lost: bool,
    /// Whether the cluster is recovering from a backup, so that session requests get 503.
    #[serde(default)]
    pub is_recovering: bool,
    /// The number of sessions in each state.
    #[schema(value_type = BTreeMap<String, u64>)]
    pub sessions: BTreeMap<SessionState, u64>,
    /// The number of `dead` sessions that a client has deleted.
    #[serde(default)]
    pub deleted_count: u64,
    /// The number of sessions, in any state, whose resume needs `allow_rollback`.
    #[serde(default)]
    pub rollback_required_count: u64,
    /// All hosts, in ascending order of id.
    pub hosts: Vec<Host>,
    /// All replicas, in ascending order of id.
    pub replicas: Vec<Replica>,
    /// Resumes of idle sessions in the last 5 minutes. Null if there was none.
    pub resumes: Option<ResumePercentiles>,
    /// Whether `resumes` may lack samples, because a replica is silent or has just started.
    #[serde(default)]
    pub are_resumes_partial: bool,
}

impl Overview {
    /// Returns the lowest lag of a ready replica. One that hears from nobody lags although the archive
    /// advances.
    pub fn get_archive_lag_millis(&self) -> Option<u64> {
        let statuses = self.replicas.iter().filter_map(|replica| replica.status);
        statuses.filter(|status| status.is_ready).map(|status| status.archive_lag_millis).min()
    }

    /// Returns whether a majority of the replicas is ready.
    pub fn has_quorum(&self) -> bool {
        let is_ready = |replica: &&Replica| replica.status.is_some_and(|status| status.is_ready);
        self.replicas.iter().filter(is_ready).count() > self.replicas.len() / 2
    }
}

/// Something that needs an operator's attention.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Problem {
    /// Names the kind of problem, such as `no_quorum` or `hosts_silent`.
    pub code: String,
    /// Whether `fleet status` fails.
    pub severity: Severity,
    /// The cause, and the remedy if there is one.
    pub message: String,
}

/// How serious a [`Problem`] is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    /// `fleet status` exits with 1.
    Error,
    /// `fleet status` prints it, and can still exit with 0.
    Warning,
}

impl Problem {
    /// Creates a problem.
    pub fn new(severity: Severity, code: impl Into<String>, message: impl Into<String>) -> Self {
        Self { code: code.into(), severity, message: message.into() }
    }

    /// Creates a problem with [`Severity::Error`].
    pub fn error(code: impl Into<String>, message: impl Into<String>) -> Self {
        Self::new(Severity::Error, code, message)
    }

    /// Creates a problem with [`Severity::Warning`].
    pub fn warning(code: impl Into<String>, message: impl Into<String>) -> Self {
        Self::new(Severity::Warning, code, message)
    }
}

/// A coordinator replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Replica {
    /// The replica's id.
    pub id: u64,
    /// Its entry in `--coordinators`.
    #[serde(default)]
    pub url: String,
    /// Null if it did not answer.
    pub status: Option<ReplicaStatus>,
    /// Why it did not answer.
    pub error: Option<String>,
}

/// What a replica says of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReplicaStatus {
    /// Whether it believes that it is the leader.
    pub is_leader: bool,
    /// Whether it has caught up, reaches a quorum, and neither its disk nor its commits are stalled.
    pub is_ready: bool,
    /// Whether it cannot read the cluster's marker in its object store.
    #[serde(default)]
    pub is_store_failing: bool,
    /// For how long the archived log has not advanced although a command waits for it.
    #[serde(default)]
    pub archive_lag_millis: u64,
    /// Whether its timeline is sealed for a bucket move.
    #[serde(default)]
    pub is_store_sealed: bool,
    /// Whether its listings or deletes of unreferenced objects keep failing.
    #[serde(default)]
    pub is_collection_failing: bool,
    /// The highest Raft term that it has seen.
    pub term: u64,
    /// The last log index that it has applied.
    pub applied_index: u64,
}

/// Time from a resume request to the binding.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ResumePercentiles {
    /// Number of samples.
    pub count: u64,
    /// The median, in seconds.
    pub p50_seconds: f64,
    /// The 99th percentile, in seconds.
    pub p99_seconds: f64,
    /// The maximum, in seconds.
    pub max_seconds: f64,
}

/// Query of `GET /v1/uploads`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct UploadQuery {
    /// Asks only this host.
    #[param(value_type = Option<String>)]
    pub host: Option<HostId>,
}

/// Response of `GET /v1/uploads`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct UploadList {
    /// The uploads, oldest first.
    pub uploads: Vec<Upload>,
    /// The hosts that were asked and did not answer.
    #[schema(value_type = Vec<String>)]
    pub silent_hosts: Vec<HostId>,
    /// Whether the cluster has more hosts than one request asks.
    pub is_partial: bool,
}

/// A snapshot between its capture and its record.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Upload {
    /// The captured session.
    #[schema(value_type = String)]
    pub session: SessionId,
    /// The uploading host.
    #[schema(value_type = String)]
    pub host: HostId,
    /// Uncompressed size of the capture.
    pub total_bytes: u64,
    /// The part of `total_bytes` that has reached the store or was found redundant. It falls if a
    /// PUT fails.
    pub done_bytes: u64,
    /// Time since the capture.
    pub age_seconds: f64,
}
