//! Bootstrap, and recovery from an empty or rolled-back disk (rule R13).
//!
//! Raft assumes that a disk never forgets, and a replica cannot tell whether its disk did. So after
//! every start without a [restart proof](crate::RestartProof) it asks all its peers for their term and
//! last log position. The maxima are its *floor*:
//!
//! - Any vote that it gave went to a candidate that had stored that term. So it votes only above
//!   the term floor, and follows no leader below it.
//! - Any entry that it acknowledged came from a leader that held it, and any entry that it
//!   committed as leader is on a follower. So it votes only for a log that reaches the log floor,
//!   its own included.
//!
//! A majority of the peers is not enough, also among five replicas: the omitted one can be the leader or
//! candidate that still counts a forgotten reply. `tests/floor_model` checks these rules.
//!
//! The log floor can name an entry that its holder later loses before syncing it. Such an entry
//! was never committed, and asking again lowers the floor.
//!
//! All this holds only while the peers are intact. If one is lost or has not caught up either, the floor
//! can miss committed entries. The replica announces such a *joint recovery* to all members before it
//! uses that floor, so that the application can look for other evidence of those entries.

use std::io;
use std::sync::atomic::Ordering;

use futures::future::join_all;
use sandplane_protocol::ErrorCode;
use sandplane_protocol::rpc::RpcError;
use sandplane_testpoint::{is_bug_planted, record_coverage};

use crate::StateMachine;
use crate::image::Snapshot;
use crate::messages::{FloorReply, QueryFloor};
use crate::node::{Node, run_until};
use crate::types::Position;

/// The number of consecutive failed floor queries to a peer between two warnings.
const WARNING_INTERVAL: u64 = 50;

impl<M: StateMachine> Node<M> {
    /// Reports the log in memory, because a leader sends entries before they are durable.
    pub(crate) fn answer_floor_query(&self, query: QueryFloor) -> FloorReply {
        if query.is_joint_recovery {
            self.joint_recovery_count.modify(|count| {
                *count += 1;
                true
            });
        }
        // Read first, so that the position is at least the one with which the replica caught up.
        let has_caught_up = self.is_recovered.load(Ordering::SeqCst);
        FloorReply {
            nonce: query.nonce,
            term: self.log.get_term(),
            last_position: self.log.get_last_position(),
            group_id: self.log.get_metadata().group_id,
            backup_hash: self.backup_hash,
            has_caught_up,
        }
    }

    /// Learns the floor and stores its term. If every member is empty, installs `initial_state`,
    /// which is the same on all of them, so that any number can do so concurrently.
    pub(crate) async fn learn_floor(&self, initial_state: Snapshot<M>) -> io::Result<()> {
        let replies = loop {
            let replies = self.collect_floor_replies().await;
            match self.check_replies(&replies) {
                Ok(()) => break replies,
                Err(cause) => {
                    tracing::error!(replica_id = self.config.id, cause, "the replica cannot join")
                }
            }
            self.runtime.sleep(self.config.tuning.rpc_timeout).await;
        };

        self.announce_joint_recovery(&replies).await;
        let floor = get_log_floor(&replies);
        if floor.is_none() {
            tracing::info!(
                replica_id = self.config.id,
                "every member is empty; initializing the cluster"
            );
            let position = initial_state.position;
            self.install_snapshot(initial_state).await?;
            self.log.align_with_snapshot(position).await?;
        } else if self.log.get_last_position() < floor {
            record_coverage("raft_started_below_floor");
        }
        *self.log_floor.lock() = floor;
        let group_id = replies.iter().find_map(|reply| reply.group_id);
        self.is_group_new.store(group_id.is_none(), Ordering::SeqCst);
        self.log.adopt_group_id(group_id).await?;
        let peer_term = replies.iter().map(|reply| reply.term).max().unwrap_or(0);
        let peer_term = if is_bug_planted("r13_ignores_term_floor") { 0 } else { peer_term };
        self.log.raise_term(peer_term.max(self.log.get_term())).await
    }

    /// Waits until the durable log reaches the floor, and removes the floor.
    pub(crate) async fn reach_floor(&self) {
        loop {
            let floor = *self.log_floor.lock();
            let reached = self.log.durable_position.wait_until(|position| *position >= floor);
            let relearn = async {
                self.runtime.sleep(self.config.tuning.election_timeout * 2).await;
                let replies = self.collect_floor_replies().await;
                let new_floor = get_log_floor(&replies);
                // Each announcement stops all commands for a while, and an unchanged floor needs none.
                if new_floor < floor {
                    self.announce_joint_recovery(&replies).await;
                }
                new_floor
            };
            let Some(new_floor) = run_until(reached, relearn).await else { break };
            if new_floor < floor {
                record_coverage("raft_floor_lowered");
                *self.log_floor.lock() = new_floor;
            }
        }
        *self.log_floor.lock() = None;
    }

    /// Returns whether a log that ends at `last_position` may get this replica's vote.
    pub(crate) fn is_floor_reached_by(&self, last_position: Option<Position>) -> bool {
        last_position >= *self.log_floor.lock() || is_bug_planted("r13_votes_below_log_floor")
    }

    /// Returns a fresh reply from every member, except for lost peers that do not answer.
    async fn collect_floor_replies(&self) -> Vec<FloorReply> {
        let nonce = self.runtime.random_u64();
        self.query_members(QueryFloor { nonce, is_joint_recovery: false }).await
    }

    /// Does nothing if `replies` show that all peers have caught up.
    async fn announce_joint_recovery(&self, replies: &[FloorReply]) {
        let caught_up_count = replies.iter().filter(|reply| reply.has_caught_up).count();
        if let Some(&FloorReply { nonce, .. }) = replies.first()
            && caught_up_count + 1 < self.config.peers.len()
        {
            self.query_members(QueryFloor { nonce, is_joint_recovery: true }).await;
        }
    }

    async fn query_members(&self, query: QueryFloor) -> Vec<FloorReply> {
        let queries = self.config.peers.keys().map(|&id| self.query_floor(id, query));
        join_all(queries).await.into_iter().flatten().collect()
    }

    async fn query_floor(&self, peer_id: u64, query: QueryFloor) -> Option<FloorReply> {
        if peer_id == self.config.id {
            return Some(self.answer_floor_query(query));
        }
        let mut backoff = self.create_backoff();
        let mut failure_count = 0;
        loop {
            let timeout = self.config.tuning.rpc_timeout;
            let error = match self.call(peer_id, query, timeout).await {
                Ok(reply) if reply.nonce == query.nonce => return Some(reply),
                Ok(_) => RpcError::from(ErrorCode::Unavailable.with_message("stale nonce")),
                Err(error) => error,
            };
            if self.config.lost_peers.contains(&peer_id) {
                tracing::warn!(
                    replica_id = self.config.id,
                    peer_id,
                    "skipping the floor of a lost peer"
                );
                return None;
            }
            if is_bug_planted("r13_skips_silent_peer") {
                return None;
            }
            failure_count += 1;
            if failure_count % WARNING_INTERVAL == 10 {
                tracing::warn!(replica_id = self.config.id, peer_id, %error, "waiting for a peer's floor");
            }
            backoff.wait(&self.runtime).await;
        }
    }

    /// Checks that the members agree on what cluster they form.
    fn check_replies(&self, replies: &[FloorReply]) -> Result<(), String> {
        let group_ids = || replies.iter().filter_map(|reply| reply.group_id);
        if group_ids().min() != group_ids().max() && !is_bug_planted("r14_accepts_foreign_replica")
        {
            return Err("the peers belong to different clusters".to_owned());
        }
        if get_log_floor(replies).is_some() {
            return Ok(());
        }
        if replies.len() < self.config.peers.len() {
            return Err("no reachable member holds data, and a new cluster needs all".to_owned());
        }
        if replies.iter().any(|reply| reply.backup_hash != self.backup_hash) {
            return Err("the members of a new cluster must all restore the same backup".to_owned());
        }
        Ok(())
    }
}

fn get_log_floor(replies: &[FloorReply]) -> Option<Position> {
    replies.iter().filter_map(|reply| reply.last_position).max()
}
