//! An operator who keeps migrating sessions during the faults.

use std::time::Duration;

use rand::seq::IndexedRandom;
use sandplane_client::Client;
use sandplane_lifecycle::SessionState;
use sandplane_protocol::api::{ListSessions, MigrateSession};
use sandplane_runtime::Runtime;

const MIGRATION_INTERVAL: Duration = Duration::from_millis(300);

/// Migrates one active session after another for `duration`.
pub(crate) async fn migrate_sessions(runtime: &Runtime, client: &Client, duration: Duration) {
    let query = ListSessions { state: Some(SessionState::Active), ..ListSessions::default() };
    let (mut rng, mut migration_count) = (runtime.create_rng(), 0);
    let migrate = async {
        loop {
            runtime.sleep(MIGRATION_INTERVAL).await;
            let sessions = client.list_all_sessions(&query).await.unwrap_or_default();
            if let Some(session) = sessions.choose(&mut rng) {
                let request = MigrateSession { epoch: session.epoch, host: None };
                migration_count +=
                    u64::from(client.migrate_session(&session.id, &request).await.is_ok());
            }
        }
    };
    runtime.timeout(duration, migrate).await.unwrap_or(());
    tracing::info!(migration_count, "the round's migrations have ended");
}
