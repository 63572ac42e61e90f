//! Restarting without the floor (rule R39).
//!
//! A replica that has forgotten nothing is an ordinary Raft member, and needs no reply from any peer.
//! Its disk cannot show that, because a copy of the disk would hold the same evidence. So a clean
//! shutdown returns a digest of the durable vote and log position, which the caller keeps elsewhere.

use std::sync::atomic::Ordering;

use sandplane_testpoint::is_bug_planted;

use crate::image::append_encoded;
use crate::log::Log;
use crate::node::{Node, StopReason};
use crate::{ReplicaConfig, StateMachine};

/// Shows that a disk is as a replica has left it, and that the replica had reached its floor.
///
/// It must be kept where no restore of the disk can bring it back, and be erased before the start that
/// uses it. Otherwise a later rollback to that disk would go unnoticed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RestartProof(pub [u8; 32]);

impl RestartProof {
    /// Returns `None` for a replica that belongs to no group yet.
    fn compute(config: &ReplicaConfig, log: &Log) -> Option<Self> {
        let (metadata, position) = (log.get_durable_metadata(), log.durable_position.get());
        let identity = (metadata.group_id?, config.id, config.get_member_ids());
        let mut bytes = Vec::new();
        append_encoded(&mut bytes, &(identity, metadata.vote, position));
        Some(Self(blake3::hash(&bytes).into()))
    }
}

/// Returns whether the proof in `config` is for `log`, which must be unchanged since it was opened.
pub(crate) fn check_restart_proof(config: &ReplicaConfig, log: &Log) -> bool {
    let Some(proof) = config.restart_proof else { return false };
    let is_valid = RestartProof::compute(config, log) == Some(proof);
    if !is_valid {
        tracing::warn!(
            replica_id = config.id,
            "the data directory or the members have changed since the shutdown; asking all peers"
        );
    }
    is_valid || is_bug_planted("r39_proof_ignores_disk")
}

impl<M: StateMachine> Node<M> {
    /// Returns the proof of a closed replica, unless it has failed or was still below its floor.
    pub(crate) fn create_restart_proof(&self) -> Option<RestartProof> {
        let is_clean = matches!(self.stop_reason.get(), Some(StopReason::ShutDown))
            && self.has_reached_floor.load(Ordering::SeqCst);
        RestartProof::compute(&self.config, &self.log).filter(|_| is_clean)
    }
}
