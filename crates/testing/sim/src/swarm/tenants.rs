//! Two tenants that choose the same names, probe each other's, exhaust their quotas and replace their keys
//! during the faults (R41).

use std::convert::Infallible;
use std::time::Duration;

use futures::future::{join, join_all};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sandplane_client::{Client, ClientConfig, ClientError};
use sandplane_lifecycle::{
    KeyHash, PriorityClass, ScopedName, SessionId, SnapshotName, TenantName,
};
use sandplane_protocol::api::{
    CreateSession, CreateSnapshot, ForkSession, KeySettings, ListSessions, Quotas, ResumeSession,
    Session, SetTenant, hash_api_key,
};
use sandplane_protocol::guest::Device;
use sandplane_protocol::{ErrorCode, Token};
use sandplane_testpoint::record_coverage;

use super::Plan;
use crate::{Cluster, Invariant, Node};

/// Their names have equal lengths, because a guest stores its owner's.
const TENANTS: [&str; 2] = ["north", "south"];
/// The owner of the family of a seed that has tenants.
pub(super) const FAMILY_TENANT: &str = "east";
/// Room for the tenants' running sessions, their rollbacks and their retired VMs.
pub(super) const MAX_VM_COUNT: usize = 3 * MAX_RUNNING_SESSIONS;
pub(super) const MAX_RUNNING_SESSIONS: usize = 2 * TENANTS.len();
const QUOTAS: Quotas =
    Quotas { sessions: Some(4), running_sessions: Some(2), memory_bytes: None, snapshots: Some(1) };
const OWNER_LABEL: &str = "owner";
const MAX_THINK_TIME: Duration = Duration::from_millis(600);
const REVOKED_KEY_TIMEOUT: Duration = Duration::from_millis(300);
const LOAD_STREAM: u64 = 41_001;

fn parse_name<T: std::str::FromStr<Err: std::fmt::Debug>>(text: &str) -> T {
    text.parse().expect("the name is valid")
}

struct TenantLoad<'a> {
    plan: &'a Plan,
    cluster: &'a Cluster,
    name: TenantName,
    other_name: TenantName,
}

impl Plan {
    pub(super) async fn create_missing_tenants(
        &self,
        cluster: &Cluster,
    ) -> Result<(), ClientError> {
        if !self.has_tenants {
            return Ok(());
        }
        let operator = cluster.create_client(cluster.operator_runtime());
        let tenants = TENANTS.map(|name| (name, QUOTAS));
        for (name, quotas) in tenants.into_iter().chain([(FAMILY_TENANT, Quotas::default())]) {
            let name = parse_name(name);
            if cluster.read_committed_state(|state| state.require_tenant(&name).is_err()) {
                operator.set_tenant(&name, SetTenant { quotas, generation: None }).await?;
            }
        }
        Ok(())
    }

    pub(super) async fn run_tenants(&self, cluster: &Cluster) {
        if !self.has_tenants {
            return;
        }
        let loads = [0, 1].map(async |index| {
            let (name, other_name) = (parse_name(TENANTS[index]), parse_name(TENANTS[1 - index]));
            let load = TenantLoad { plan: self, cluster, name, other_name };
            let create_rng = |offset| {
                let mut rng = ChaCha8Rng::seed_from_u64(self.seed);
                rng.set_stream(LOAD_STREAM + 2 * index as u64 + offset);
                rng
            };
            join(load.use_sessions(&mut create_rng(0)), load.replace_keys(&mut create_rng(1))).await
        });
        cluster.client_runtime().timeout(self.duration, join_all(loads)).await.ok();
    }
}

impl TenantLoad<'_> {
    fn report_violation(&self, rule: &'static str, details: impl std::fmt::Debug) {
        let message = format!("tenant {} received {details:?}", self.name);
        self.cluster.report_violation(Invariant::Isolation, rule, None, message);
    }

    fn create_client(&self, api_token: Token, urls: Vec<String>, timeout: Duration) -> Client {
        let config = ClientConfig {
            timeout,
            transfer_timeout: timeout,
            guest_timeout: timeout,
            ..ClientConfig::new(urls, api_token)
        };
        Client::new(self.cluster.client_runtime(), config).expect("the URLs are valid")
    }

    async fn add_key(&self, operator: &Client, rng: &mut ChaCha8Rng) -> (Token, KeyHash) {
        let secret = format!("{:040x}", rng.random::<u128>());
        let hash = hash_api_key(&secret).expect("the secret has 40 digits");
        let priority = *PriorityClass::ALL.choose(rng).expect("there are classes");
        let settings = KeySettings { priority, ..KeySettings::default() };
        while operator.add_key(&self.name, &hash, &settings).await.is_err() {
            self.cluster.world().sleep(MAX_THINK_TIME).await;
        }
        (parse_name(&secret), hash)
    }

    /// Checks on each replica that a key works once it is added, and no longer once it is revoked.
    async fn replace_keys(&self, rng: &mut ChaCha8Rng) -> Infallible {
        let operator = self.cluster.create_client(self.cluster.operator_runtime());
        loop {
            let (key, hash) = self.add_key(&operator, rng).await;
            let call_replicas = || {
                // The answer needs no quorum by itself.
                join_all(self.cluster.list_replicas().map(async |replica: Node| {
                    let urls = vec![replica.to_url()];
                    self.create_client(key.clone(), urls, REVOKED_KEY_TIMEOUT).get_cluster().await
                }))
            };
            for error in call_replicas().await.into_iter().filter_map(Result::err) {
                if error.code() == Some(ErrorCode::Unauthenticated) {
                    self.report_violation("added_key_refused", error);
                }
            }
            self.cluster.world().sleep(8 * MAX_THINK_TIME.mul_f64(rng.random())).await;
            if operator.revoke_key(&self.name, &hash).await.is_ok() {
                record_coverage("key_revoked");
                if let Some(answer) = call_replicas().await.into_iter().find_map(Result::ok) {
                    self.report_violation("revoked_key_accepted", answer);
                }
            }
        }
    }

    async fn use_sessions(&self, rng: &mut ChaCha8Rng) -> Infallible {
        let operator = self.cluster.create_client(self.cluster.operator_runtime());
        let (key, _) = self.add_key(&operator, rng).await;
        let urls = self.cluster.create_client_config().coordinator_urls;
        let client = self.create_client(key, urls, self.plan.client_timeout);
        let mut deleted_count = 0;
        loop {
            self.cluster.world().sleep(MAX_THINK_TIME.mul_f64(rng.random())).await;
            // Both tenants draw from nearly the same ids.
            let id = parse_name(&format!("tenant-{}", deleted_count + rng.random_range(0..5)));
            match rng.random_range(0..12) {
                0 => {
                    let oldest_id = parse_name(&format!("tenant-{deleted_count}"));
                    let result = client.delete_session(&oldest_id, None).await;
                    deleted_count += u32::from(!result.is_err_and(|error| error.is_transient()));
                }
                1..=3 => self.probe_other_tenant(&client, &id, rng).await,
                _ => _ = self.use_session(&client, id, rng).await,
            }
        }
    }

    fn check_owner(&self, session: &Session) {
        // A deleted session has no labels.
        let owner = session.metadata.get(OWNER_LABEL).map(String::as_str);
        let is_own =
            owner.map_or(session.dead_reason.is_some(), |owner| owner == self.name.as_str());
        if !is_own || session.id != session.id.to_unqualified() {
            self.report_violation("foreign_session_visible", session);
        }
    }

    fn create_request(&self, id: SessionId) -> CreateSession {
        CreateSession {
            memory_bytes: Some(self.plan.load.size.memory_bytes),
            disk_bytes: Some(self.plan.load.size.disk_bytes),
            metadata: Some([(OWNER_LABEL.to_owned(), self.name.to_string())].into()),
            ..CreateSession::new(id)
        }
    }

    async fn use_session(
        &self,
        client: &Client,
        id: SessionId,
        rng: &mut ChaCha8Rng,
    ) -> Result<(), ClientError> {
        let snapshot: SnapshotName = parse_name("shared");
        let session = match client.get_session(&id).await {
            Err(error) if error.code() == Some(ErrorCode::NotFound) => {
                let snapshot = rng.random_bool(0.3).then_some(snapshot);
                let request = CreateSession { snapshot, ..self.create_request(id) };
                return client.create_session(&request).await.map(|new| self.check_owner(&new));
            }
            result => result?,
        };
        self.check_owner(&session);
        match rng.random_range(0..8) {
            0 | 1 => _ = client.evict_session(&id, session.epoch).await?,
            2 => {
                let request = CreateSnapshot { replace: true, ..CreateSnapshot::new(snapshot) };
                client.create_snapshot(&id, request).await?;
            }
            3 => {
                let ids = vec![parse_name(&format!("{id}0"))];
                let forks =
                    client.fork_session(&id, &ForkSession { ids, ..Default::default() }).await?;
                forks.sessions.iter().for_each(|fork| self.check_owner(fork));
                client.delete_session(&forks.sessions[0].id, None).await?;
            }
            4 => {
                let query = ListSessions { limit: Some(3), ..ListSessions::default() };
                client
                    .list_all_sessions(&query)
                    .await?
                    .iter()
                    .for_each(|own| self.check_owner(own));
            }
            _ => {
                let epoch = session.rollback_required.then_some(session.epoch);
                let request =
                    ResumeSession { allow_rollback: epoch.is_some(), epoch, ..Default::default() };
                let session = client.resume_session(&id, &request).await?;
                let guest =
                    client.open_watched_guest(&session).expect("a resume returns a binding");
                let marker = self.name.to_string().into_bytes();
                let data = guest.read(Device::Memory, 0, marker.len() as u64).await?.data;
                if data != marker && data.iter().any(|&byte| byte != 0) {
                    self.report_violation("foreign_data_read", data);
                }
                guest.write(Device::Memory, 0, marker.into()).await?;
                record_coverage("tenant_contents_verified");
            }
        }
        Ok(())
    }

    /// Names the other tenant's session or snapshot in its stored form.
    async fn probe_other_tenant(&self, client: &Client, own_id: &SessionId, rng: &mut ChaCha8Rng) {
        let id = own_id.qualify(&self.other_name).expect("the id is short");
        let snapshot: SnapshotName = parse_name(&format!("{}~shared", self.other_name));
        let result = match rng.random_range(0..7) {
            0 => client.get_session(&id).await.map(drop),
            1 => client.resume_session(&id, &ResumeSession::default()).await.map(drop),
            2 => client.delete_session(&id, None).await,
            3 => client.get_snapshot(&snapshot).await.map(drop),
            4 => client.create_session(&self.create_request(id)).await.map(drop),
            5 => {
                let request = ForkSession { ids: vec![id], ..ForkSession::default() };
                client.fork_session(own_id, &request).await.map(drop)
            }
            _ => {
                let request = self.create_request(parse_name("foreign-copy"));
                let request = CreateSession { snapshot: Some(snapshot), ..request };
                client.create_session(&request).await.map(drop)
            }
        };
        match result {
            Err(error) if error.code() == Some(ErrorCode::NotFound) => {
                record_coverage("foreign_name_refused");
            }
            Err(error) if error.is_transient() => {}
            result => self.report_violation("foreign_name_resolved", result),
        }
    }
}
