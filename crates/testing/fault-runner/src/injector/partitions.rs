//! Choosing partitions.

use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use tokio::time::sleep_until;

use super::Injection;
use crate::network::{CLIENTS, Partition, PartitionMode};
use crate::{Failure, FaultKind};

impl Injection<'_> {
    /// Separates `isolated_id` from the other coordinators and some more nodes, or else two random
    /// groups of nodes from each other.
    pub(super) async fn partition_network(
        &mut self,
        isolated_id: Option<String>,
    ) -> Result<(), Failure> {
        let partition = self.draw_partition(isolated_id);
        let Partition { senders, receivers, is_two_way, mode } = &partition;
        let arrow = if *is_two_way { "<->" } else { "->" };
        self.record_start(&format!(
            "{} {arrow} {} ({mode:?})",
            senders.join(","),
            receivers.join(",")
        ));

        let (description, end_time) =
            (self.injector.cluster.get_description(), self.get_end_time());
        let mut silences = Vec::new();
        for node in description.coordinators.iter().chain(&description.hosts) {
            if description.coordinators.iter().any(|coordinator| {
                partition.is_blocking(&node.id, &coordinator.id)
                    || partition.is_blocking(&coordinator.id, &node.id)
            }) {
                silences.push(self.start_silence(node));
            }
        }
        self.injector.network.add_partition(partition.clone());
        sleep_until(end_time).await;
        self.injector.network.remove_partition(&partition);
        silences.into_iter().for_each(|silence| self.end_silence(silence));
        Ok(())
    }

    fn draw_partition(&mut self, isolated_id: Option<String>) -> Partition {
        let (description, rng) = (self.injector.cluster.get_description(), &mut self.rng);
        let mut ids: Vec<_> = description.list_nodes().map(|node| node.id.clone()).collect();
        ids.push(CLIENTS.to_owned());
        let mut sides = match isolated_id {
            Some(isolated_id) => {
                let is_coordinator =
                    |id: &str| description.coordinators.iter().any(|it| it.id == id);
                ids.retain(|id| *id != isolated_id && (is_coordinator(id) || rng.random_bool(0.3)));
                [vec![isolated_id], ids]
            }
            None => {
                ids.shuffle(rng);
                let mut others = ids.split_off(rng.random_range(1..=ids.len() / 2));
                // A node on neither side reaches both.
                others.truncate(rng.random_range(1..=ids.len() + others.len()));
                [ids, others]
            }
        };
        sides.shuffle(rng);
        let [senders, receivers] = sides;
        let is_two_way = match self.fault.kind {
            FaultKind::PartitionTwoWay => true,
            FaultKind::PartitionOneWay => false,
            _ => rng.random(),
        };
        use PartitionMode::{Delay, Drop, Reset};
        let mode = *[Delay, Delay, Drop, Drop, Reset].choose(rng).expect("there are five entries");
        Partition { senders, receivers, is_two_way, mode }
    }
}
