//! Keeping the quorum, and so the leases, while replicas are down and others restart (R39).

use std::time::Duration;

use sandplane_sim::{ClusterConfig, Node};

use crate::script::{LONG_DELAY, Script, create_config, run_script};

impl Script {
    /// Restarts each of `nodes` cleanly, and checks that the session keeps its binding throughout.
    async fn check_clean_restarts(&self, nodes: impl Iterator<Item = Node>) {
        let epoch = self.get_session().await.epoch;
        for node in nodes {
            self.cluster.shut_down_replica(node, Duration::from_secs(10)).await;
            self.cluster.start_node(node);
            self.sleep(Duration::from_secs(1)).await;
            self.write_page(1).await;
            self.save_checkpoint().await;
        }
        for _ in 0..LONG_DELAY.as_secs() / 5 {
            self.sleep(Duration::from_secs(5)).await;
            self.write_page(2).await;
        }
        assert_eq!(self.get_session().await.epoch, epoch);
        self.start_eviction().await;
        self.check_saved_contents().await;
    }
}

#[test]
fn two_of_three_replicas_restart_cleanly_while_the_third_is_down() {
    run_script(&create_config(), &["skipping the floor", "skipping the floor"], async |script| {
        script.cluster.cut_power(Node::Replica(3));
        script.check_clean_restarts((1..=2).map(Node::Replica)).await;
        script.cluster.start_node(Node::Replica(3));
    });
}

#[test]
fn five_replicas_survive_the_loss_of_a_zone_and_clean_restarts_of_the_rest() {
    let config = ClusterConfig { replica_count: 5, zone_count: 3, ..create_config() };
    run_script(&config, &["skipping the floor"; 3], async |script| {
        let lost_zone = config.get_zone(Node::Replica(1));
        let (lost, remaining): (Vec<_>, Vec<_>) =
            script.cluster.list_replicas().partition(|&node| config.get_zone(node) == lost_zone);
        assert_eq!(lost.len(), 2);
        lost.iter().for_each(|&node| script.cluster.cut_power(node));
        script.check_clean_restarts(remaining.into_iter()).await;
        lost.iter().for_each(|&node| script.cluster.start_node(node));
    });
}
