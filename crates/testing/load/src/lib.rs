//! Load for the coordinators alone, at fleet sizes for which no machines are at hand.
//!
//! [`SyntheticFleet`] speaks the host protocol for thousands of hosts, which have no VMs and carry
//! out every assignment at once. [`run_phase`] sends the clients' requests. The recorded snapshots
//! do not exist, so both refuse a cluster that has any other host.

mod fleet;
mod host;
mod measurement;
mod phases;

use sandplane_client::{Client, ClientError, InvalidConfig};
use sandplane_lifecycle::{HostId, SessionId};
use sandplane_protocol::node::Fenced;

pub use crate::fleet::{FleetConfig, SyntheticFleet};
pub use crate::measurement::{Measurement, Summary};
pub use crate::phases::{Phase, PhaseConfig, PhaseReport, run_phase};

/// The start of every synthetic host's id.
const HOST_ID_PREFIX: &str = "synthetic-";

/// A load cannot start or continue.
#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    /// The coordinators' URLs are invalid.
    #[error(transparent)]
    Config(#[from] InvalidConfig),
    /// A request failed.
    #[error(transparent)]
    Client(#[from] ClientError),
    /// The cluster is in real use.
    #[error("host {0} is not synthetic; the load needs a cluster of its own")]
    RealHost(HostId),
    /// The phase needs sessions that the population lacks.
    #[error("the phase needs {expected} {kind} sessions, but the population has {actual}")]
    TooFewSessions {
        /// `active` or `idle`.
        kind: &'static str,
        /// The number that the phase needs.
        expected: u64,
        /// The number in the population.
        actual: u64,
    },
    /// A successful response contradicts the request.
    #[error("the response for session {0} has an unexpected id, state, epoch or binding")]
    WrongAnswer(SessionId),
    /// The idle timeouts of a wave were not all set in time.
    #[error("setting the idle timeouts took longer than the preparation time of {0:?}")]
    PreparationTimeout(std::time::Duration),
    /// The coordinators have fenced a host.
    #[error("host {0} was fenced: {1}")]
    Fenced(HostId, Fenced),
    /// The coordinators' metrics cannot be read.
    #[error("no coordinator's /metrics has {0}")]
    NoMetric(&'static str),
}

async fn require_synthetic_cluster(client: &Client) -> Result<(), LoadError> {
    let hosts = client.list_hosts().await?;
    let real_host = hosts.into_iter().find(|host| !host.id.as_str().starts_with(HOST_ID_PREFIX));
    real_host.map_or(Ok(()), |host| Err(LoadError::RealHost(host.id)))
}
