//! The release that each node runs, and the check that no rules are in force that it lacks (R28).

use std::collections::BTreeMap;

use sandplane_lifecycle::{ClusterState, Host, LeaseState, RulesVersion};

use super::{Finding, require};
use crate::{Cluster, Node};

/// A release is represented by the latest rules that it supports.
#[derive(Default)]
pub(super) struct Releases {
    installed: BTreeMap<Node, RulesVersion>,
    /// The release of each node's latest process.
    started: BTreeMap<Node, RulesVersion>,
}

impl Releases {
    /// Checks the command that changed `previous` into `state`.
    pub(super) fn check_command(
        &self,
        previous: &ClusterState,
        state: &ClusterState,
    ) -> Result<(), Finding> {
        let version = state.rules_version();
        if version <= RulesVersion::LATEST {
            return Ok(());
        }
        let is_switch = previous.rules_version() < version;
        for (node, _) in self.started.iter().filter(|(_, release)| **release < version) {
            let get_leased_incarnation = |state: &ClusterState| {
                let host = state.hosts().find(|host| host.id().as_str() == node.to_string());
                host.filter(|host| host.lease().state != LeaseState::Lost).map(Host::incarnation)
            };
            let is_affected = match (node, get_leased_incarnation(state)) {
                (Node::Host(_), None) => false,
                (Node::Host(_), incarnation) => {
                    is_switch || incarnation != get_leased_incarnation(previous)
                }
                _ => is_switch,
            };
            require!(!is_affected, Consensus, "rules_not_supported", "{node} lacks {version:?}");
        }
        Ok(())
    }
}

impl Cluster {
    /// Makes `release` the latest rules that `node` supports from its next start on.
    pub fn install_release(&self, node: Node, release: RulesVersion) {
        let node = self.resolve_node(node);
        self.monitor().state.lock().releases.installed.insert(node, release);
    }

    /// Returns the release of a starting process of `node`.
    pub(crate) fn start_release(&self, node: Node) -> RulesVersion {
        let Releases { installed, started } = &mut self.monitor().state.lock().releases;
        let default = match &self.config().outdated_nodes {
            Some(nodes) if started.contains_key(&node) || !nodes.contains(&node) => {
                RulesVersion::Successor
            }
            Some(_) => self.config().outdated_rules,
            None => RulesVersion::LATEST,
        };
        let release = installed.get(&node).copied().unwrap_or(default);
        started.insert(node, release);
        release
    }
}
