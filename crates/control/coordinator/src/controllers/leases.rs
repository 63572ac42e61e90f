//! Granting and expiring leases, on the leader.

use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use sandplane_encoding::Numbered;
use sandplane_lifecycle::{
    AssignmentUpdate, ClusterState, Command, GrantDecision, HostCommand, Instant, LeaseState,
    LeaseTimers, LogIndex, Term,
};
use sandplane_protocol::host_stream::{HeartbeatReply, RequestFailure};
use sandplane_protocol::node::{Fenced, HostIdentity};
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_testpoint::{buggify, is_bug_planted, record_coverage};

use crate::gate::RecoveryGate;
use crate::handle::ClusterHandle;
use crate::hosts::{find_sender, get_host_timeouts};
use crate::log_comparison::ComparisonStage;

const MAX_CONCURRENT_PROPOSALS: usize = 256;
/// Limit on the quorum rounds for heartbeats in one heartbeat interval.
const MAX_BATCHES_PER_INTERVAL: u32 = 128;

/// A host's request for a lease grant.
#[derive(Numbered)]
pub(crate) struct Heartbeat {
    #[tag(1, required)]
    pub(crate) sender: HostIdentity,
    #[tag(2)]
    pub(crate) applied_index: LogIndex,
    /// Time since the host last received a reply.
    #[tag(3)]
    pub(crate) silence: Duration,
}

/// The state that heartbeats share with the expiry of leases.
pub(crate) struct Leases {
    /// The timers of the latest term that this replica led. Lock order: this, then the state.
    timers: Mutex<LeaseTimers>,
    /// When the latest batch of heartbeats starts its quorum round.
    batch_time: Mutex<Instant>,
}

impl Leases {
    pub(crate) fn new() -> Self {
        Self { timers: Mutex::new(LeaseTimers::new(Term::default())), batch_time: Mutex::default() }
    }
}

pub(crate) struct LeaseController<'a> {
    pub(crate) cluster: &'a ClusterHandle,
    pub(crate) gate: &'a dyn RecoveryGate,
    pub(crate) leases: &'a Leases,
}

impl LeaseController<'_> {
    /// Calls `access` with the timers of `term`, unless this replica has since led a later term.
    fn with_timers<T>(
        &self,
        term: Term,
        access: impl FnOnce(&mut LeaseTimers, &ClusterState) -> T,
    ) -> Option<T> {
        let are_commits_blocked = self.are_commits_blocked();
        let mut timers = self.leases.timers.lock();
        if timers.term() < term {
            timers.start_term(term);
        }
        timers.set_slowdown_factor(self.cluster.replica.get_slowdown_factor());
        timers.set_paused(are_commits_blocked);
        (timers.term() == term).then(|| self.cluster.read(|state| access(&mut timers, state)))
    }

    /// Returns whether a registration would have to wait, although quorum confirmations may succeed.
    fn are_commits_blocked(&self) -> bool {
        let max_delay = self.cluster.config.timeouts.heartbeat_interval();
        (self.cluster.get_comparison_stage() == ComparisonStage::Hosts
            || self.cluster.replica.get_stall_duration() > max_delay)
            && !is_bug_planted("r21_counts_silence_without_commits")
    }

    /// Makes heartbeats that arrive close together share one quorum round. A round costs each replica
    /// more than a heartbeat does, and a large fleet would keep one in flight at all times.
    async fn wait_for_batch(&self) {
        let (now, spacing) = (
            self.cluster.runtime.now(),
            self.cluster.config.timeouts.heartbeat_interval() / MAX_BATCHES_PER_INTERVAL,
        );
        let due_at = {
            let mut due_at = self.leases.batch_time.lock();
            if *due_at <= now {
                *due_at = now.max(*due_at + spacing);
            }
            *due_at
        };
        if due_at > now {
            self.cluster.runtime.sleep_until(due_at).await;
        }
    }

    /// Answers a heartbeat. Fails unless a quorum confirms that this replica is the leader.
    pub(crate) async fn grant_lease(
        &self,
        heartbeat: &Heartbeat,
    ) -> Result<HeartbeatReply, RequestFailure> {
        self.wait_for_batch().await;
        loop {
            let log_check = self.gate.check_heartbeat(&heartbeat.sender, heartbeat.applied_index);
            let term = match self.cluster.replica.leader_term() {
                Some(term) if is_bug_planted("r10_grant_without_quorum") => term,
                _ => self.cluster.replica.confirm_leadership().await.map_err(ApiError::from)?,
            };
            log_check.await?;
            let log = self.cluster.get_log_status();
            let decide = |timers: &mut LeaseTimers, state: &ClusterState| {
                let host = find_sender(state, &heartbeat.sender)?;
                let update =
                    AssignmentUpdate { log, ..host.get_assignment_update(heartbeat.applied_index) };
                let update = self.cluster.add_peer_grants(state, update);
                if heartbeat.applied_index > update.index {
                    return Err(RequestFailure::from(Fenced::StateRestored));
                }
                let timeouts = get_host_timeouts(self.cluster, host);
                let is_receiving = heartbeat.silence < timeouts.silence_before(LeaseState::Suspect);
                let (cluster_timeouts, now) =
                    (&self.cluster.config.timeouts, self.cluster.runtime.now());
                let decision = if is_receiving {
                    Some(timers.request_grant(host, cluster_timeouts, now))
                } else {
                    timers.deny_grant(host, cluster_timeouts, now);
                    None
                };
                let is_granted = decision == Some(GrantDecision::Granted);
                Ok((
                    decision,
                    HeartbeatReply {
                        is_granted,
                        timeouts,
                        update,
                        store_id: self.gate.get_announced_store_id(state),
                        is_store_trusted: self.gate.is_store_trusted(state),
                        is_draining: host.is_draining(),
                    },
                ))
            };
            let decided = self
                .with_timers(term, decide)
                .ok_or_else(|| ErrorCode::Unavailable.with_message("the leader's term changed"))?;
            match decided {
                Ok((Some(GrantDecision::RenewFirst(command)), _)) => {
                    record_coverage("silent_host_renewed");
                    tracing::info!(host = %heartbeat.sender.host, "host is sending heartbeats again");
                    // A refusal means that another renewal or a registration came first.
                    self.cluster.propose(command).await?.ok();
                }
                result => return Ok(result?.1),
            }
        }
    }

    /// Proposes the state changes of silent leases while this replica leads.
    pub(crate) async fn expire_leases(&self) {
        let interval = self.cluster.config.timeouts.heartbeat_interval() / 4;
        futures::join!(self.advance_timers(interval), self.propose_due_commands(interval));
    }

    /// Runs the timers for as long as this replica passes the check that a grant needs.
    async fn advance_timers(&self, interval: Duration) {
        loop {
            self.cluster.runtime.sleep(interval).await;
            // The confirmation also ensures that the timers start after every grant of earlier terms.
            if let Ok(term) = self.cluster.replica.confirm_leadership().await {
                self.with_timers(term, |timers, state| {
                    timers.record_quorum(&self.cluster.config.timeouts, self.cluster.runtime.now());
                    if state.is_refusing_hosts() {
                        state.hosts().for_each(|host| timers.restart_timers(host.id()));
                    }
                });
            }
        }
    }

    async fn propose_due_commands(&self, interval: Duration) {
        loop {
            self.cluster.runtime.sleep(interval).await;
            let term = self.leases.timers.lock().term();
            if self.cluster.replica.leader_term() != Some(term) {
                continue;
            }
            let commands = self.with_timers(term, |timers, state| {
                timers.collect_due_commands(state, &self.cluster.config.timeouts)
            });
            let commands = commands.unwrap_or_default();
            stream::iter(commands)
                .for_each_concurrent(MAX_CONCURRENT_PROPOSALS, |command| {
                    self.propose_command(command)
                })
                .await;
        }
    }

    /// A command that does not take effect is due again in the next round.
    async fn propose_command(&self, command: Command) {
        if matches!(command, Command::Host(HostCommand::DegradeLease { .. })) {
            tracing::warn!(?command, "host is silent");
        }
        // Commits can stall while confirmations succeed, because only commits wait for disks.
        if buggify("lease_proposal_stalls") {
            self.cluster.runtime.sleep(self.cluster.config.replica.tuning.request_timeout).await;
            if matches!(
                command,
                Command::Host(HostCommand::DegradeLease { state: LeaseState::Suspect, .. })
            ) {
                return;
            }
        }
        self.cluster.propose(command).await.ok();
    }
}
