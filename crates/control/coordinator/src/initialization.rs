//! Giving a cluster its id and the baseline rules.

use std::time::Duration;

use sandplane_lifecycle::{ClusterId, Command, RulesVersion};

use crate::node::Node;

const INITIALIZE_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Returns the cluster's id, once it has one and follows the baseline rules. The leader proposes both.
pub(crate) async fn initialize_cluster(node: &Node) -> ClusterId {
    loop {
        let (id, version) = node.read(|state| (state.id().cloned(), state.rules_version()));
        let has_rules = version >= RulesVersion::BASELINE;
        if let Some(id) = id.filter(|_| has_rules) {
            return id;
        }
        if node.replica.leader_term().is_some() {
            let command = if has_rules {
                let id = format!("{:016x}", node.runtime.random_u64());
                Command::Initialize(id.parse().expect("hexadecimal is a valid name"))
            } else {
                Command::UpgradeRules(RulesVersion::BASELINE)
            };
            if node.propose(command).await.is_ok() {
                continue;
            }
        }
        node.runtime.sleep(INITIALIZE_POLL_INTERVAL).await;
    }
}
