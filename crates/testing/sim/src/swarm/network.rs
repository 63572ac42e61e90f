//! A client that keeps changing the network policies of sessions during the faults (rule R37).

use std::time::Duration;

use rand::seq::{IndexedRandom, IteratorRandom};
use sandplane_lifecycle::{Destination, NetworkPolicy, SessionState};
use sandplane_vm_sim::PUBLIC_SERVERS;

use super::Plan;
use crate::Cluster;

const UPDATE_INTERVAL: Duration = Duration::from_secs(2);

impl Plan {
    pub(super) async fn update_network_policies(&self, cluster: &Cluster) {
        if self.cluster.guest_send_interval.is_none() {
            return;
        }
        let runtime = cluster.client_runtime();
        let (client, mut rng) = (cluster.create_client(runtime.clone()), runtime.create_rng());
        let update_policies = async {
            loop {
                runtime.sleep(UPDATE_INTERVAL).await;
                let session = cluster.read_committed_state(|state| {
                    let sessions = state.list_sessions(None, None, None);
                    sessions
                        .filter(|session| session.state() != SessionState::Dead)
                        .choose(&mut rng)
                });
                let Some(session) = session else { continue };
                let denied = PUBLIC_SERVERS
                    .choose(&mut rng)
                    .map(|&address| Destination::Address(address.into()));
                let deny_out = Vec::from_iter(denied).try_into().expect("the list has one entry");
                let policy = NetworkPolicy { deny_out, ..NetworkPolicy::default() };
                if let Ok(reply) = client.set_network_policy(session.id(), &policy).await {
                    cluster.monitor().record_confirmed_policy(&reply.id, reply.network_generation);
                }
            }
        };
        runtime.timeout(self.duration, update_policies).await.unwrap_or(());
    }
}
