//! An operator who keeps migrating sessions during the faults (R33, R34).

use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sandplane_lifecycle::SessionState;
use sandplane_protocol::api::MigrateSession;

use super::Plan;
use super::faults::generate_migration_faults;
use super::settings::Draw;
use crate::Cluster;

/// The stream of random numbers for migrations, so that the other settings of a seed do not depend on it.
const MIGRATION_STREAM: u64 = 33_000;

impl Plan {
    /// Adds migrations, and faults at their steps, to some plans with several hosts.
    pub(super) fn add_migrations(mut self) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(self.seed);
        rng.set_stream(MIGRATION_STREAM);
        if self.cluster.host_count > 1 && rng.random_bool(0.4) {
            self.cluster.migrates_vms = rng.random_bool(0.8);
            self.migration_interval = Some(rng.draw_millis(250..=4000));
            if !self.faults.is_empty() {
                self.faults.extend(generate_migration_faults(rng, &self.cluster, self.duration));
                self.faults.sort_by_key(|fault| fault.start);
            }
        }
        self
    }

    pub(super) async fn migrate_sessions(&self, cluster: &Cluster) {
        let Some(interval) = self.migration_interval else { return };
        let runtime = cluster.client_runtime();
        let (client, mut rng) = (cluster.create_client(runtime.clone()), runtime.create_rng());
        let migrate = async {
            loop {
                runtime.sleep(interval).await;
                let session = cluster.read_committed_state(|state| {
                    state.list_sessions(Some(SessionState::Active), None, None).choose(&mut rng)
                });
                let Some(session) = session else { continue };
                let number = rng.random_range(1..=self.cluster.host_count);
                let host = rng.random_bool(0.3).then(|| cluster.get_host_id(number));
                let request = MigrateSession { epoch: session.epoch(), host };
                runtime
                    .timeout(self.client_timeout, client.migrate_session(session.id(), &request))
                    .await
                    .ok();
            }
        };
        runtime.timeout(self.duration, migrate).await.unwrap_or(());
    }
}
