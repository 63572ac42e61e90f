//! Evidence that clients could reach a session's host (R42).
//!
//! A host opens its stream itself, so its grants do not show that its URL works. A client whose binding leads
//! nowhere gets no answer, and does not learn of an eviction either.
//!
//! Only the leader probes. The replicas send each other the interruptions, so that an election forgets none.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use sandplane_encoding::Numbered;
use sandplane_lifecycle::{
    ClusterState, ExpiryPolicy, Host, HostId, Instant, LeaseState, Session, SessionCommand, Term,
};
use sandplane_protocol::rpc::Rpc;
use sandplane_testpoint::record_coverage;

use super::availability::can_resume_sessions;
use crate::hosts::url_probe::{MAX_BATCH_LENGTH, send_health_request};
use crate::node::Node;
use crate::peers::{PeerQuery, query_replicas};

const WATCH_INTERVAL: Duration = Duration::from_secs(2);

/// The latest interruption of a host's URL.
#[derive(Clone, Copy, Numbered)]
struct Interruption {
    /// The term of the leader that has observed it, and a number that rises with each observation.
    #[tag(1)]
    version: (Term, u64),
    /// The time since its end, or `None` while it lasts.
    #[tag(2)]
    age: Option<Duration>,
}

/// The interruptions that a leader has observed, each as of an instant.
#[derive(Default)]
pub(crate) struct HostUrls(Mutex<BTreeMap<HostId, (Interruption, Instant)>>);

/// Has the interruptions that the sender knows.
#[derive(Numbered)]
pub(crate) struct AnnounceInterruptions(Vec<(HostId, Interruption)>);

impl Rpc for AnnounceInterruptions {
    const PATH: &'static str = "/node/v6/url-interruptions";
    type Reply = ();
}

impl PeerQuery for AnnounceInterruptions {
    fn answer(&self, node: &Node) {
        let mut interruptions = node.host_urls.0.lock();
        for (id, interruption) in &self.0 {
            if interruptions.get(id).is_none_or(|(known, _)| known.version < interruption.version) {
                interruptions.insert(id.clone(), (*interruption, node.runtime.now()));
            }
        }
    }
}

fn update_age(&(interruption, time): &(Interruption, Instant), now: Instant) -> Interruption {
    Interruption { age: interruption.age.map(|age| age.saturating_add(now - time)), ..interruption }
}

fn is_live(host: &Host) -> bool {
    host.lease().state == LeaseState::Live
}

/// Returns the host to which the client of `session` may still send its requests.
fn find_former_host<'a>(state: &'a ClusterState, session: &Session) -> Option<&'a Host> {
    state.get_host(session.get_last_host()?)
}

fn find_deleted_session(state: &ClusterState, command: &SessionCommand) -> Option<Arc<Session>> {
    let SessionCommand::Expire(observation) = command else { return None };
    state.get_session(&observation.session)
}

impl HostUrls {
    /// Probes the hosts that count a deleting timeout, or have failed their latest probe, and all live ones
    /// before an idle session expires. It never returns.
    pub(super) async fn watch_hosts(&self, node: &Node) {
        loop {
            node.runtime.sleep(WATCH_INTERVAL).await;
            if !node.is_leader() {
                continue;
            }
            let horizon = node.runtime.wall_time() + ExpiryPolicy::MAX_GRACE_PERIOD;
            let hosts: Vec<Host> = node.read(|state| {
                let is_expiry_near =
                    state.get_next_expiry_time().is_some_and(|it| it <= horizon.as_millisecond());
                let is_watched = |host: &&Host| {
                    is_live(host)
                        && (is_expiry_near
                            || host.has_deleting_timeouts()
                            || self.is_interrupted(host))
                };
                state.hosts().filter(is_watched).cloned().collect()
            });
            for (index, batch) in hosts.chunks(MAX_BATCH_LENGTH).enumerate() {
                if index > 0 {
                    node.runtime.sleep(WATCH_INTERVAL).await;
                }
                join_all(batch.iter().map(|host| self.probe_host(node, host))).await;
            }
        }
    }

    /// Sends the interruptions of the hosts that are not lost to the other replicas, more often than a new leader waits before its
    /// first deletion. It never returns.
    pub(super) async fn announce_interruptions(&self, node: &Node) {
        let mut round_start = node.runtime.now();
        loop {
            node.runtime.sleep_until(round_start + WATCH_INTERVAL).await;
            round_start = node.runtime.now();
            let interruptions: Vec<_> = node.read(|state| {
                let mut known = self.0.lock();
                // An outage can spread from the URL to the heartbeats.
                known.retain(|id, _| {
                    state.get_host(id).is_some_and(|it| it.lease().state < LeaseState::Lost)
                });
                known.iter().map(|(id, it)| (id.clone(), update_age(it, round_start))).collect()
            });
            if !interruptions.is_empty() {
                query_replicas(node, &AnnounceInterruptions(interruptions)).await;
            }
        }
    }

    fn is_interrupted(&self, host: &Host) -> bool {
        self.0.lock().get(host.id()).is_some_and(|(interruption, _)| interruption.age.is_none())
    }

    /// Returns whether the former host of `session` was interrupted within the last `period`.
    fn has_recent_interruption(
        &self,
        node: &Node,
        state: &ClusterState,
        session: &Session,
        period: Duration,
    ) -> bool {
        let interruption = find_former_host(state, session)
            .and_then(|host| Some(update_age(self.0.lock().get(host.id())?, node.runtime.now())));
        interruption.is_some_and(|it| it.age.is_none_or(|age| age < period))
    }

    /// Returns whether `command` ends a retention within its grace period after an interruption. A restart of a
    /// long retention would be out of proportion.
    pub(super) fn is_deletion_delayed(
        &self,
        node: &Node,
        state: &ClusterState,
        command: &SessionCommand,
    ) -> bool {
        find_deleted_session(state, command).is_some_and(|session| {
            let period = session.expiry_policy().get_grace_period();
            !session.has_deleting_timeout()
                && self.has_recent_interruption(node, state, &session, period)
        })
    }

    async fn probe_host(&self, node: &Node, host: &Host) -> bool {
        let has_answered = send_health_request(node, host).await.is_ok();
        if !has_answered || self.is_interrupted(host) {
            let current_term = node.replica.get_status().term;
            let mut known = self.0.lock();
            let (term, number) = known.get(host.id()).map(|(it, _)| it.version).unwrap_or_default();
            let interruption = Interruption {
                version: (term.max(current_term), number.saturating_add(1)),
                age: has_answered.then_some(Duration::ZERO),
            };
            known.insert(host.id().clone(), (interruption, node.runtime.now()));
        }
        has_answered
    }

    /// Returns `commands` with only the deletions that new probes confirm. The state can lag an outage by
    /// `suspect_timeout`, so some host must answer. A timeout whose former host was interrupted starts again.
    pub(super) async fn confirm_deletions(
        &self,
        node: &Node,
        state: &ClusterState,
        commands: Vec<SessionCommand>,
    ) -> Vec<SessionCommand> {
        let find_session = |command: &SessionCommand| find_deleted_session(state, command);
        let sessions = Vec::from_iter(commands.iter().filter_map(find_session));
        if sessions.is_empty() {
            return commands;
        }
        let former_hosts = (sessions.iter().filter_map(|session| find_former_host(state, session)))
            .filter(|host| is_live(host));
        let any_host = (state.hosts().filter(|host| can_resume_sessions(host)))
            .choose(&mut node.runtime.create_rng());
        let mut ids = BTreeSet::new();
        let hosts = former_hosts.chain(any_host).filter(|host| ids.insert(host.id()));
        let probes = Vec::from_iter(hosts.map(|host| self.probe_host(node, host)));
        let has_any_answered = join_all(probes).await.contains(&true);
        let confirm_command = |command| {
            let Some(session) = find_session(&command) else { return Some(command) };
            let timeout = session.idle_timeout().unwrap_or(node.config.timeouts.idle_timeout);
            if session.has_deleting_timeout()
                && self.has_recent_interruption(node, state, &session, timeout)
            {
                record_coverage("unreachable_host_postponed_expiry");
                return Some(SessionCommand::PostponeExpiry(session.id().clone()));
            }
            (has_any_answered && !self.is_deletion_delayed(node, state, &command))
                .then_some(command)
        };
        commands.into_iter().filter_map(confirm_command).collect()
    }
}
