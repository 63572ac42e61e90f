//! Clients whose sessions expire, and whose calls race their timeouts (R42). The monitor checks each deletion.

use std::time::Duration;

use futures::future::join_all;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sandplane_client::{Client, ClientConfig, ClientError};
use sandplane_lifecycle::{DeadReason, HostState, SessionId, SessionState};
use sandplane_protocol::api::{CreateSession, Expiry, ForkSession, ResumeSession, Session};
use sandplane_protocol::guest::Device;

use super::Plan;
use super::restore::set_archive_stalled;
use super::settings::Draw;
use crate::Cluster;
use crate::monitor::require;

/// Each uses one session at a time.
pub(super) const CLIENT_COUNT: usize = 3;
/// The stream of random numbers for expiry, so that the other settings of a seed do not depend on it.
const EXPIRY_STREAM: u64 = 42_000;
const ID_PREFIX: &str = "expiring-";
/// Limit on the random timeouts and retentions. It is the limit on the cluster's idle timeout too.
const MAX_PERIOD_SECONDS: u64 = 16;
/// A timeout that no run outlasts.
const LONG_TIMEOUT_SECONDS: u64 = 3600;
const RETRY_DELAY: Duration = Duration::from_millis(500);
const TAIL_TIMEOUT: Duration = Duration::from_secs(1);

impl Plan {
    /// Adds expiring sessions to some plans. In most of those they have no slots of their own.
    pub(super) fn add_expiry(mut self) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(self.seed);
        rng.set_stream(EXPIRY_STREAM);
        self.has_expiry = rng.random_bool(0.3);
        if self.has_expiry && rng.random_bool(0.8) {
            self.cluster.pressure_idle_time = rng.draw_millis(100..=2000);
        } else if self.has_expiry {
            self.cluster.capacity.max_vms += CLIENT_COUNT as u32;
        }
        self
    }

    pub(super) async fn use_expiring_sessions(&self, cluster: &Cluster) {
        if !self.has_expiry {
            return;
        }
        let runtime = cluster.client_runtime();
        let run_client = async |_| {
            let (client, mut rng) = (self.create_expiry_client(cluster), runtime.create_rng());
            loop {
                if self.use_session(cluster, &client, &mut rng).await.is_err() {
                    runtime.sleep(RETRY_DELAY).await;
                }
            }
        };
        runtime.timeout(self.duration, join_all((0..CLIENT_COUNT).map(run_client))).await.ok();
    }

    fn create_expiry_client(&self, cluster: &Cluster) -> Client {
        let timeout = self.client_timeout;
        let config = ClientConfig {
            timeout,
            transfer_timeout: timeout,
            guest_timeout: timeout,
            ..cluster.create_client_config()
        };
        Client::new(cluster.client_runtime(), config).expect("the URLs are valid")
    }

    /// Creates a session, and uses it until it is dead.
    async fn use_session(
        &self,
        cluster: &Cluster,
        client: &Client,
        rng: &mut impl Draw,
    ) -> Result<(), ClientError> {
        let id = create_session_id(rng);
        let request = CreateSession {
            memory_bytes: Some(self.load.size.memory_bytes),
            disk_bytes: Some(self.load.size.disk_bytes),
            ..CreateSession::new(id.clone())
        };
        while client.create_session(&request).await.is_err() {
            cluster.world().sleep(RETRY_DELAY).await;
        }
        loop {
            let Ok(session) = client.get_session(&id).await else {
                cluster.world().sleep(RETRY_DELAY).await;
                continue;
            };
            if session.state == SessionState::Dead {
                return client.delete_session(&id, None).await;
            }
            let session = send_random_call(cluster, client, &session, rng).await.unwrap_or(session);
            let timeout = session.idle_timeout_seconds.map(Duration::from_secs);
            let timeout = timeout.unwrap_or(self.cluster.timeouts.idle_timeout);
            let delay = timeout.mul_f64(rng.draw_one(&[0.05, 1.0, 2.5]) * rng.random::<f64>());
            let has_timed_out = || {
                let state = cluster.read_committed_state(|it| Some(it.get_session(&id)?.state()));
                let is_evicting = state == Some(SessionState::Evicting);
                if is_evicting && session.state == SessionState::Active { Ok(()) } else { Err(()) }
            };
            if rng.random_bool(0.3) {
                cluster.wait_until(cluster.world().now() + 2 * timeout, has_timed_out).await.ok();
            } else {
                cluster.world().sleep(delay).await;
            }
        }
    }

    /// Extends a timeout while the archive is stalled, directly before the replicas are lost.
    pub(super) async fn extend_timeout_in_tail(&self, cluster: &Cluster) {
        let Some(id) = list_live_ids(cluster).into_iter().find(|id| {
            cluster.read_committed_state(|state| {
                state.get_session(id).is_some_and(|session| session.has_deleting_timeout())
            })
        }) else {
            return;
        };
        let client = self.create_expiry_client(cluster);
        let extend = async {
            let session = client.get_session(&id).await?;
            update_timeout(cluster, &client, &session, LONG_TIMEOUT_SECONDS).await
        };
        set_archive_stalled(cluster, true);
        cluster.client_runtime().timeout(TAIL_TIMEOUT, extend).await.ok();
        set_archive_stalled(cluster, false);
    }

    /// Checks that each session which should expire does, and deletes the others.
    pub(super) async fn audit_expiring_sessions(&self, cluster: &Cluster) {
        if !self.has_expiry {
            return;
        }
        let (min_rate, _) = self.cluster.get_clock_rate_range();
        // The host counts a timeout, and after any doubt a leader does.
        let period = Duration::from_secs(2 * MAX_PERIOD_SECONDS).div_f64(min_rate);
        let bound = self.compute_settling_bound();
        let check = |includes_delayed: bool| {
            let ids = list_live_ids(cluster).into_iter();
            ids.filter(|id| includes_delayed || !has_delayed_retention(cluster, id)).try_for_each(
                |id| check_expired(cluster, &id).map_err(|finding| (Some(id), finding)),
            )
        };
        // A wrong clock can delay a deletion without limit, and so does an upgrade that cannot end.
        if cluster.read_committed_state(|state| state.has_version6_rules())
            && !cluster.monitor().state.lock().expiry.has_stepped_clock()
        {
            let deadline = cluster.world().now() + period + bound;
            cluster.require_by(deadline, || check(false)).await;
            cluster.require_by(deadline + period / 2, || check(true)).await;
        }
        let client = cluster.create_client(cluster.client_runtime());
        let delete = async |id: SessionId| {
            while client.delete_session(&id, None).await.is_err() {
                cluster.world().sleep(RETRY_DELAY).await;
            }
        };
        let deletions = join_all(list_live_ids(cluster).into_iter().map(delete));
        cluster.require_completion("the deletion of the expiring sessions", bound, deletions).await;
    }
}

fn create_session_id(rng: &mut impl Draw) -> SessionId {
    format!("{ID_PREFIX}{:08x}", rng.random::<u32>()).parse().expect("the id is valid")
}

fn list_live_ids(cluster: &Cluster) -> Vec<SessionId> {
    cluster.read_committed_state(|state| {
        let sessions = state.list_sessions(None, None, None).filter(|session| {
            session.id().as_str().starts_with(ID_PREFIX)
                && session.dead_reason() != Some(DeadReason::Deleted)
        });
        sessions.map(|session| session.id().clone()).collect()
    })
}

/// Returns whether the retention of session `id` follows a timeout that a leader may count again.
fn has_delayed_retention(cluster: &Cluster, id: &SessionId) -> bool {
    let session = cluster.read_committed_state(|state| state.get_session(id));
    session.is_some_and(|session| session.has_running_timeout() && !session.has_deleting_timeout())
}

fn check_expired(cluster: &Cluster, id: &SessionId) -> Result<(), crate::monitor::Finding> {
    let Some(session) = cluster.read_committed_state(|state| state.get_session(id)) else {
        return Ok(());
    };
    let has_short_timeout = session.idle_timeout() <= Some(Duration::from_secs(MAX_PERIOD_SECONDS));
    let has_end = session.has_deleting_timeout() || session.expiry_policy().retention.is_some();
    // The hosts that never return can be all but the drained ones. No resume can then succeed (R42).
    let has_ready_host = cluster
        .read_committed_state(|state| state.hosts().any(|it| it.state() == HostState::Ready));
    let is_kept =
        session.is_rollback_required() || session.state() == SessionState::Dead || !has_ready_host;
    require!(
        !(has_short_timeout && has_end) || is_kept,
        P4,
        "session_not_expired",
        "the unused session is still {} under {:?}",
        session.state(),
        session.expiry_policy()
    );
    Ok(())
}

async fn update_timeout(
    cluster: &Cluster,
    client: &Client,
    session: &Session,
    seconds: u64,
) -> Result<Session, ClientError> {
    let (id, generation) = (&session.id, session.idle_timeout_generation);
    let reply = client.replace_idle_timeout(id, generation, Some(seconds)).await?;
    cluster.monitor().state.lock().expiry.record_timeout_update(
        id,
        generation,
        Duration::from_secs(seconds),
    );
    Ok(reply)
}

async fn send_random_call(
    cluster: &Cluster,
    client: &Client,
    session: &Session,
    rng: &mut impl Draw,
) -> Result<Session, ClientError> {
    let (id, epoch) = (&session.id, session.epoch);
    let seconds = rng.draw_magnitude(1..=MAX_PERIOD_SECONDS);
    match if session.expiry == Expiry::default() { 0 } else { rng.random_range(0..12) } {
        0 => {
            let policy = Expiry {
                delete_on_timeout: rng.random_bool(0.7),
                retention_seconds: rng.random_bool(0.3).then_some(seconds),
            };
            let reply = client.set_expiry(session, policy).await?;
            let truth = &mut cluster.monitor().state.lock().expiry;
            truth.record_policy_update(id, session.expiry_generation, policy);
            Ok(reply)
        }
        1..=3 => update_timeout(cluster, client, session, seconds).await,
        4 => {
            let start_time = cluster.world().now();
            let reply = client.evict_session(id, epoch).await?;
            cluster.monitor().state.lock().expiry.record_eviction(id, start_time);
            Ok(reply)
        }
        5 => client.checkpoint_session(id, epoch).await,
        6 => {
            let request =
                ForkSession { ids: vec![create_session_id(rng)], idle: true, ..Default::default() };
            client.fork_session(id, &request).await.map(|_| session.clone())
        }
        7 | 8 => client.resume_session(id, &ResumeSession::default()).await,
        _ => {
            client.open_guest(id).write(Device::Disk, 0, vec![rng.random(); 10].into()).await?;
            client.get_session(id).await
        }
    }
}
