//! Rolling upgrades to a simulated next release (R28).

use std::time::Duration;

use sandplane_lifecycle::RulesVersion::{self, Successor};
use sandplane_lifecycle::{ClusterState, HostState};
use sandplane_sim::Node;

use crate::script::{FIRST_HOST, LONG_DELAY, Script, create_config, run_script};

impl Script {
    async fn restart_with_release(&self, node: Node, release: RulesVersion) {
        self.cluster.install_release(node, release);
        self.cluster.kill_node(node);
        self.cluster.start_node(node);
        self.sleep(Duration::from_secs(5)).await;
    }

    async fn upgrade_all_except(&self, excluded_node: Node) {
        for node in self.cluster.list_servers().filter(|&node| node != excluded_node) {
            self.restart_with_release(node, Successor).await;
            self.resume_session(None).await;
        }
    }

    fn get_rules_version(&self) -> RulesVersion {
        self.cluster.read_committed_state(ClusterState::rules_version)
    }
}

#[test]
fn rules_switch_with_the_last_node_and_an_upgrade_can_be_undone_before() {
    for [last_node, undone_node] in
        [[Node::Replica(2), FIRST_HOST], [Node::Host(2), Node::Replica(3)]]
    {
        run_script(&create_config(), &["UpgradeRules(Successor)"], async |script| {
            script.upgrade_all_except(last_node).await;
            script.restart_with_release(undone_node, RulesVersion::LATEST).await;
            script.restart_with_release(last_node, Successor).await;
            assert_eq!(script.get_rules_version(), RulesVersion::LATEST);
            script.resume_session(None).await;
            script.write_page(1).await;

            script.restart_with_release(undone_node, Successor).await;
            assert_eq!(script.get_rules_version(), Successor);
            script.resume_session(None).await;
            script.check_contents(2).await;
        });
    }
}

#[test]
fn lost_host_does_not_delay_the_switch_and_keeps_its_vm_until_it_is_upgraded() {
    run_script(
        &create_config(),
        &["UpgradeRules(Successor)", "upgrade the agent"],
        async |script| {
            script.upgrade_all_except(FIRST_HOST).await;
            script.save_checkpoint().await;
            script.write_page(1).await;
            script.cluster.allow_lease_expiry();
            script.cluster.set_paused(FIRST_HOST, true, false);
            script.sleep(LONG_DELAY).await;
            assert_eq!(script.get_rules_version(), Successor);

            script.cluster.set_paused(FIRST_HOST, false, false);
            script.sleep(LONG_DELAY).await;
            let host = script.client.get_host(&script.cluster.get_host_id(1)).await.unwrap();
            assert_eq!(host.state, HostState::Lost);
            assert!(script.get_session().await.rollback_required);

            script.restart_with_release(FIRST_HOST, Successor).await;
            assert_eq!(script.resume_session(None).await.rollback_count, 0);
            script.check_contents(2).await;
        },
    );
}
