//! Configuration of a replica.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use openraft::SnapshotPolicy;
use sandplane_protocol::{Token, TokenSet};

use crate::{RestartProof, StartError};

/// The identity of a replica and the addresses of its cluster.
#[derive(Clone, Debug)]
pub struct ReplicaConfig {
    /// This replica's key in `peers`.
    pub id: u64,
    /// The base URL of every member, this one included, without a trailing slash. The URLs can
    /// change between starts. Ids can be added, which takes effect once every member has the new set.
    pub peers: BTreeMap<u64, String>,
    /// Authenticates messages between replicas.
    pub node_tokens: TokenSet,
    /// Operator override: peers that are gone for good, whose floor reply is not awaited.
    ///
    /// If this replica's disk is empty or rolled back as well, commands that only it and such a
    /// peer stored are lost.
    pub lost_peers: BTreeSet<u64>,
    /// An encoded [`crate::Backup`] from which a new cluster starts. Every member needs the same
    /// one. It has no effect once any member holds data.
    pub backup: Option<Bytes>,
    /// What [`crate::Replica::shut_down`] has returned, if no start has followed it.
    pub restart_proof: Option<RestartProof>,
    /// Timing and size parameters.
    pub tuning: Tuning,
}

/// Timing and size parameters. All members should use the same values.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tuning {
    /// Interval between the heartbeats of an idle leader. Less than half of `election_timeout`.
    pub heartbeat_interval: Duration,
    /// A follower campaigns after 1.5 to 2 times this duration without a message from the leader.
    pub election_timeout: Duration,
    /// Timeout of one message between replicas.
    pub rpc_timeout: Duration,
    /// Timeout of a proposal, read barrier or leadership confirmation, retries included.
    pub request_timeout: Duration,
    /// Limit of concurrent proposals, and separately of concurrent read barriers and leadership
    /// confirmations.
    pub max_pending_operations: usize,
    /// Number of usual log entries between snapshots. A large state takes more, and large commands take fewer.
    pub snapshot_threshold: u64,
    /// Number of usual log entries kept below a snapshot, for followers that lag.
    pub retained_entry_count: u64,
    /// Length at which a log segment is closed.
    pub segment_bytes: u64,
    /// Length of the chunks in which a snapshot is sent, at most 16 MiB.
    pub snapshot_chunk_bytes: usize,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            heartbeat_interval: Duration::from_millis(100),
            election_timeout: Duration::from_millis(350),
            rpc_timeout: Duration::from_secs(1),
            request_timeout: Duration::from_secs(5),
            max_pending_operations: 16_384,
            snapshot_threshold: 100_000,
            retained_entry_count: 50_000,
            segment_bytes: 16 << 20,
            snapshot_chunk_bytes: 1 << 20,
        }
    }
}

impl ReplicaConfig {
    /// Creates a configuration with default tuning, no override and no backup.
    pub fn new(id: u64, peers: BTreeMap<u64, String>, node_token: Token) -> Self {
        let (lost_peers, backup, restart_proof, tuning) = Default::default();
        Self {
            id,
            peers,
            node_tokens: node_token.into(),
            lost_peers,
            backup,
            restart_proof,
            tuning,
        }
    }

    pub(crate) fn get_member_ids(&self) -> BTreeSet<u64> {
        self.peers.keys().copied().collect()
    }

    /// Validates the configuration and derives that of `openraft` from it.
    pub(crate) fn to_raft_config(&self) -> Result<openraft::Config, StartError> {
        let Self { id, peers, lost_peers, tuning, .. } = self;
        let members = self.get_member_ids();
        let checks = [
            (peers.contains_key(id), format!("id {id} is not one of the peers {members:?}")),
            (
                lost_peers.is_subset(&members) && !lost_peers.contains(id),
                format!("lost_peers {lost_peers:?} must be members of {members:?} other than {id}"),
            ),
            (
                (1..=16 << 20).contains(&tuning.snapshot_chunk_bytes),
                "snapshot_chunk_bytes must be between 1 byte and 16 MiB".to_owned(),
            ),
            (
                (1..=1 << 24).contains(&tuning.max_pending_operations),
                "max_pending_operations must be between 1 and 16777216".to_owned(),
            ),
            (
                !tuning.rpc_timeout.is_zero() && !tuning.request_timeout.is_zero(),
                "rpc_timeout and request_timeout must not be zero".to_owned(),
            ),
        ];
        if let Some((_, message)) = checks.into_iter().find(|(is_valid, _)| !is_valid) {
            return Err(StartError::Config(message));
        }

        let to_millis = |duration: Duration| duration.as_millis().try_into().unwrap_or(u64::MAX);
        let heartbeat_interval = to_millis(tuning.heartbeat_interval);
        let config = openraft::Config {
            heartbeat_interval,
            election_timeout_min: to_millis(tuning.election_timeout / 2),
            election_timeout_max: to_millis(tuning.election_timeout),
            backoff: Some(format!("10ms 20ms ...{}ms", heartbeat_interval.max(10) * 2)),
            snapshot_policy: SnapshotPolicy::LogsSinceLast(tuning.snapshot_threshold),
            max_in_snapshot_log_to_keep: tuning.retained_entry_count,
            max_payload_entries: 4096,
            enable_pre_vote: Some(true),
            // Elections are enabled once the log reaches the floor. A restored leader would
            // campaign without regard to that switch.
            enable_elect: false,
            enable_leader_restore: Some(false),
            // Without this, a leader never resends entries that a follower's disk has lost.
            allow_log_reversion: Some(true),
            ..Default::default()
        };
        config.validate().map_err(|error| StartError::Config(error.to_string()))
    }
}
