//! Evidence that clients could reach a session's host (R42).
//!
//! A host opens its stream itself, so its grants do not show that its URL works. A client whose binding leads
//! nowhere gets no answer, and does not learn of an eviction either.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use sandplane_lifecycle::{
    ClusterState, Host, HostId, Instant, LeaseState, Session, SessionCommand,
};
use sandplane_testpoint::record_coverage;

use super::availability::can_resume_sessions;
use crate::hosts::url_probe::{MAX_BATCH_LENGTH, send_health_request};
use crate::node::Node;

const WATCH_INTERVAL: Duration = Duration::from_secs(2);

/// The end of the latest interruption of a host's URL.
#[derive(Clone, Copy)]
enum Interruption {
    Ongoing,
    Ended(Instant),
}

/// What this replica has seen as the leader.
#[derive(Default)]
pub(super) struct HostUrls(Mutex<BTreeMap<HostId, Interruption>>);

fn is_live(host: &Host) -> bool {
    host.lease().state == LeaseState::Live
}

/// Returns the host to which the client of `session` may still send its requests, if a timeout deletes `session`.
fn find_former_host<'a>(state: &'a ClusterState, session: &Session) -> Option<&'a Host> {
    let id = session.get_last_host().filter(|_| session.has_deleting_timeout())?;
    state.get_host(id).filter(|host| is_live(host))
}

impl HostUrls {
    /// Probes the hosts that count a deleting timeout, or have failed their latest probe. It never returns.
    pub(super) async fn watch_hosts(&self, node: &Node) {
        loop {
            node.runtime.sleep(WATCH_INTERVAL).await;
            if !node.is_leader() {
                continue;
            }
            let hosts: Vec<Host> = node.read(|state| {
                self.0.lock().retain(|id, _| state.get_host(id).is_some_and(is_live));
                let is_watched = |host: &&Host| {
                    is_live(host) && (host.has_deleting_timeouts() || self.is_interrupted(host))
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

    fn is_interrupted(&self, host: &Host) -> bool {
        matches!(self.0.lock().get(host.id()), Some(Interruption::Ongoing))
    }

    async fn probe_host(&self, node: &Node, host: &Host) -> bool {
        let has_answered = send_health_request(node, host).await.is_ok();
        if !has_answered || self.is_interrupted(host) {
            let interruption = match has_answered {
                true => Interruption::Ended(node.runtime.now()),
                false => Interruption::Ongoing,
            };
            self.0.lock().insert(host.id().clone(), interruption);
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
        let find_session = |command: &SessionCommand| match command {
            SessionCommand::Expire(observation) => state.get_session(&observation.session),
            _ => None,
        };
        let sessions = Vec::from_iter(commands.iter().filter_map(find_session));
        if sessions.is_empty() {
            return commands;
        }
        let former_hosts = sessions.iter().filter_map(|session| find_former_host(state, session));
        let any_host = (state.hosts().filter(|host| can_resume_sessions(host)))
            .choose(&mut node.runtime.create_rng());
        let mut ids = BTreeSet::new();
        let hosts = former_hosts.chain(any_host).filter(|host| ids.insert(host.id()));
        let probes = Vec::from_iter(hosts.map(|host| self.probe_host(node, host)));
        let has_any_answered = join_all(probes).await.contains(&true);
        let confirm_command = |command| {
            let Some(session) = find_session(&command) else { return Some(command) };
            let timeout = session.idle_timeout().unwrap_or(node.config.timeouts.idle_timeout);
            let interruption = find_former_host(state, &session)
                .and_then(|host| self.0.lock().get(host.id()).copied());
            match interruption {
                Some(Interruption::Ended(time)) if time + timeout <= node.runtime.now() => {}
                None => {}
                Some(_) => {
                    record_coverage("unreachable_host_postponed_expiry");
                    return Some(SessionCommand::PostponeExpiry(session.id().clone()));
                }
            }
            has_any_answered.then_some(command)
        };
        commands.into_iter().filter_map(confirm_command).collect()
    }
}
