//! A load on one family of sessions: forks of forks, named snapshots, builds of its template, writes
//! and deletes in any order.
//!
//! It runs beside the ordinary load. The monitor checks the stored objects meanwhile (R35).

mod audit;
mod model;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sandplane_client::{Client, ClientConfig, ClientError};
use sandplane_lifecycle::{ScopedName, SessionId, SnapshotName, TemplateName, VmSize};
use sandplane_protocol::api::{CreateSession, CreateSnapshot, ForkSession, ResumeSession, Session};
use sandplane_protocol::guest::{ByteRange, Device};
use sandplane_testpoint::record_coverage;
use sandplane_workload::{Entropy, Extent, Fill};

use self::model::{Contents, FamilyModel, MAX_WRITE_COUNT, WriteId};
use super::Plan;
use super::tenants::FAMILY_TENANT;
use crate::Cluster;

/// A family creates no session while it has this many.
pub(super) const MAX_LIVE_SESSIONS: usize = 5;
/// Room for its sessions, for those of concurrent requests, and for their rollbacks.
pub(super) const MAX_VM_COUNT: usize = 3 * MAX_LIVE_SESSIONS;
const NAME_PREFIX: &str = "family-";
const MAX_SNAPSHOTS: usize = 3;
const CLIENT_COUNT: u64 = 2;
const BUILD_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_THINK_TIME: Duration = Duration::from_millis(400);

#[derive(Clone, Copy)]
enum Action {
    Write,
    Read,
    Evict,
    Checkpoint,
    Fork,
    CreateSnapshot,
    StartFromSnapshot,
    DeleteSnapshot,
    Delete,
    CreateRoot,
    BuildTemplate,
    DeleteTemplate,
}

const ACTION_WEIGHTS: [(Action, u32); 12] = [
    (Action::Write, 12),
    (Action::Read, 5),
    (Action::Evict, 3),
    (Action::Checkpoint, 2),
    (Action::Fork, 4),
    (Action::CreateSnapshot, 2),
    (Action::StartFromSnapshot, 2),
    (Action::DeleteSnapshot, 1),
    (Action::Delete, 5),
    (Action::CreateRoot, 1),
    (Action::BuildTemplate, 1),
    (Action::DeleteTemplate, 1),
];

pub(super) struct Family<'a> {
    cluster: &'a Cluster,
    client: Client,
    seed: u64,
    size: VmSize,
    /// Starts each of its names: empty, or a tenant and the separator.
    qualifier: String,
    /// Clients build and delete it at any time.
    template: TemplateName,
    /// `false`: the seed has no family.
    is_enabled: bool,
    model: Mutex<FamilyModel>,
}

impl<'a> Family<'a> {
    pub(super) fn new(plan: &Plan, cluster: &'a Cluster) -> Self {
        let timeout = plan.client_timeout;
        let config = ClientConfig {
            timeout,
            transfer_timeout: timeout,
            guest_timeout: timeout,
            ..cluster.create_client_config()
        };
        // A client draws a random number, which would change the seeds without a family.
        let runtime = match plan.has_family {
            true => cluster.client_runtime(),
            false => crate::monitor::create_inline_runtime(),
        };
        let qualifier = if plan.has_tenants { format!("{FAMILY_TENANT}~") } else { String::new() };
        Self {
            cluster,
            client: Client::new(runtime, config).expect("the URLs are valid"),
            seed: plan.seed,
            size: plan.load.size,
            template: format!("{qualifier}family").parse().expect("the name is valid"),
            qualifier,
            is_enabled: plan.has_family,
            model: Mutex::default(),
        }
    }

    /// Returns whether `id` is that of a family's session, which only the family may delete.
    pub(super) fn is_member(id: &SessionId) -> bool {
        id.to_unqualified().as_str().starts_with(NAME_PREFIX)
    }

    /// Runs its clients for `duration`, and then cancels their requests.
    pub(super) async fn run(&self, duration: Duration) {
        if self.is_enabled {
            let clients = join_all((0..CLIENT_COUNT).map(|index| self.run_client(index)));
            self.cluster.client_runtime().timeout(duration, clients).await.ok();
        }
    }

    async fn run_client(&self, index: u64) -> Infallible {
        let rng = &mut ChaCha8Rng::seed_from_u64(self.seed);
        rng.set_stream(self.model.lock().name_count * CLIENT_COUNT + index + 1);
        if rng.random() {
            self.build_template(rng.random()).await;
        }
        loop {
            self.cluster.world().sleep(MAX_THINK_TIME.mul_f64(rng.random())).await;
            let id = self.model.lock().live_ids.choose(rng).cloned();
            let (action, _) = ACTION_WEIGHTS
                .choose_weighted(rng, |(_, weight)| *weight)
                .expect("the weights are positive");
            // A failed request leaves the model with what it may have done.
            _ = match id {
                Some(id) => self.perform_action(*action, &id, rng).await,
                None => self.create_root().await,
            };
        }
    }

    async fn perform_action(
        &self,
        action: Action,
        id: &SessionId,
        rng: &mut ChaCha8Rng,
    ) -> Result<(), ClientError> {
        let client = &self.client;
        let (live_count, snapshot_count, name) = {
            let model = self.model.lock();
            (
                model.live_ids.len(),
                model.snapshots.len(),
                model.snapshots.keys().choose(rng).cloned(),
            )
        };
        let free_count = MAX_LIVE_SESSIONS.saturating_sub(live_count);
        match (action, name) {
            (Action::Read, _) => self.check_contents(id).await,
            (Action::Evict, _) => {
                client.evict_session(id, client.get_session(id).await?.epoch).await.map(drop)
            }
            (Action::Checkpoint, _) => {
                client.checkpoint_session(id, client.get_session(id).await?.epoch).await.map(drop)
            }
            (Action::Fork, _) if free_count > 0 => {
                self.fork_session(id, rng.random_range(1..=free_count.min(3)), rng).await
            }
            (Action::CreateSnapshot, _) if snapshot_count < MAX_SNAPSHOTS => {
                self.create_snapshot(id).await
            }
            (Action::StartFromSnapshot, Some(name)) if free_count > 0 => {
                self.start_from_snapshot(&name, self.generate_name()).await
            }
            (Action::DeleteSnapshot, Some(name)) => {
                self.model.lock().snapshots.remove(&name);
                client.delete_snapshot(&name).await.map(drop)
            }
            (Action::Delete, _) if live_count > 1 => {
                self.model.lock().live_ids.retain(|live_id| live_id != id);
                self.repeat_call(|| client.delete_session(id, None)).await
            }
            (Action::CreateRoot, _) if free_count > 0 => self.create_root().await,
            (Action::BuildTemplate, _) => {
                self.build_template(rng.random()).await;
                Ok(())
            }
            (Action::DeleteTemplate, _) => {
                client.delete_template(&self.template, None).await.map(drop)
            }
            _ => self.write_cell(id).await,
        }
    }

    fn generate_name<T: std::str::FromStr<Err: std::fmt::Debug>>(&self) -> T {
        let mut model = self.model.lock();
        model.name_count += 1;
        format!("{}{NAME_PREFIX}{}", self.qualifier, model.name_count)
            .parse()
            .expect("the name is valid")
    }

    /// Repeats an idempotent call until its outcome is known.
    async fn repeat_call<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        call: impl Fn() -> F,
    ) -> Result<T, ClientError> {
        loop {
            match call().await {
                Err(error) if error.is_transient() => {
                    self.cluster.world().sleep(MAX_THINK_TIME).await
                }
                result => return result,
            }
        }
    }

    fn copy_contents(&self, id: &SessionId) -> Contents {
        self.model.lock().sessions[id].clone()
    }

    /// Registers a new build, whose first page depends on `key`, unless a fault prevents that.
    async fn build_template(&self, key: u64) {
        let range = ByteRange { device: Device::Disk, offset: 0, length: VmSize::ALIGNMENT_BYTES };
        let extents = [Extent { range, fill: Fill { key, entropy: Entropy::MAX } }];
        let build = self.cluster.add_template(&self.template, self.size, &extents);
        self.cluster.client_runtime().timeout(BUILD_TIMEOUT, build).await.ok();
    }

    async fn create_root(&self) -> Result<(), ClientError> {
        let has_template =
            self.cluster.read_committed_state(|state| !state.get_tags(&self.template).is_empty());
        let request = CreateSession {
            template: has_template.then(|| self.template.clone()),
            memory_bytes: Some(self.size.memory_bytes),
            disk_bytes: Some(self.size.disk_bytes),
            ..CreateSession::new(self.generate_name())
        };
        self.repeat_call(|| self.client.create_session(&request)).await?;
        self.model.lock().add_session(request.id, Contents::default());
        Ok(())
    }

    /// Returns the active session, after a rollback if it needs one.
    async fn resume_session(&self, id: &SessionId) -> Result<Session, ClientError> {
        let session = self.client.get_session(id).await?;
        if session.dead_reason.is_some() && session.saved_snapshot.is_none() {
            let mut model = self.model.lock();
            // Only a root can die without a snapshot, and the audit checks every other member.
            if session.parent.is_none() {
                model.live_ids.retain(|live_id| live_id != id);
            }
        }
        let epoch = session.rollback_required.then_some(session.epoch);
        let request =
            ResumeSession { allow_rollback: epoch.is_some(), epoch, ..Default::default() };
        self.client.resume_session(id, &request).await
    }

    async fn write_cell(&self, id: &SessionId) -> Result<(), ClientError> {
        let session = self.resume_session(id).await?;
        let write = {
            let mut model = self.model.lock();
            if model.write_count == MAX_WRITE_COUNT {
                return Ok(());
            }
            let write = WriteId(model.write_count);
            model.write_count += 1;
            model.sessions.get_mut(id).map(|contents| contents.sent.insert(write));
            write
        };
        let guest = self.client.open_watched_guest(&session).expect("a resume returns a binding");
        let (device, offset) = write.locate_cell(self.size);
        guest.write(device, offset, write.to_token().to_vec().into()).await?;
        let mut model = self.model.lock();
        model
            .sessions
            .get_mut(id)
            .map(|contents| contents.acknowledged.insert(write, session.rollback_count));
        Ok(())
    }

    /// Reads the whole sandbox, and compares it with its model.
    async fn check_contents(&self, id: &SessionId) -> Result<(), ClientError> {
        let before = self.copy_contents(id);
        let session = self.resume_session(id).await?;
        let guest = self.client.open_watched_guest(&session).expect("a resume returns a binding");
        let memory = guest.read(Device::Memory, 0, self.size.memory_bytes).await?.data;
        let disk = guest.read(Device::Disk, 0, self.size.disk_bytes).await?.data;
        let is_present = |write: &WriteId| {
            let (device, offset) = write.locate_cell(self.size);
            let data = if device == Device::Memory { &memory } else { &disk };
            data[offset as usize..].starts_with(&write.to_token())
        };
        let writes = (0..self.model.lock().write_count).map(WriteId);
        let found: BTreeSet<_> = writes.filter(is_present).collect();
        let result = before.check_read(&self.copy_contents(id), session.rollback_count, &found);
        self.cluster.monitor().report_result(Some(id), result);
        record_coverage("family_contents_verified");
        Ok(())
    }

    /// Awaits the `creation` of an entry of `parent`, and returns the model of the entry.
    async fn model_entry<T>(
        &self,
        parent: &SessionId,
        creation: impl Future<Output = Result<T, ClientError>>,
    ) -> Result<Contents, ClientError> {
        let before = self.copy_contents(parent);
        creation.await?;
        let after = self.copy_contents(parent);
        let rollback_count = self.cluster.read_committed_state(|state| {
            let session = state.get_session(parent).filter(|_| state.recovery_phase().is_none())?;
            Some(session.rollback_count())
        });
        Ok(before.derive_child(&after, rollback_count))
    }

    async fn fork_session(
        &self,
        parent: &SessionId,
        count: usize,
        rng: &mut ChaCha8Rng,
    ) -> Result<(), ClientError> {
        let ids = (0..count).map(|_| self.generate_name()).collect();
        let request = ForkSession { ids, idle: rng.random_bool(0.3), ..ForkSession::default() };
        let fork = || self.client.fork_session(parent, &request);
        let contents = self.model_entry(parent, self.repeat_call(fork)).await?;
        record_coverage("session_forked");
        self.model.lock().fork_ids.extend(request.ids.iter().cloned());
        for id in &request.ids {
            self.model.lock().add_session(id.clone(), contents.clone());
        }
        if rng.random_bool(0.3) {
            // The children must not gain this write.
            self.write_cell(parent).await?;
            fork().await?;
            record_coverage("fork_repeated");
        }
        Ok(())
    }

    async fn create_snapshot(&self, id: &SessionId) -> Result<(), ClientError> {
        let name: SnapshotName = self.generate_name();
        let creation = self.client.create_snapshot(id, CreateSnapshot::new(name.clone()));
        let contents = self.model_entry(id, creation).await?;
        self.model.lock().snapshots.insert(name, contents);
        Ok(())
    }

    async fn start_from_snapshot(
        &self,
        name: &SnapshotName,
        id: SessionId,
    ) -> Result<(), ClientError> {
        let contents = self.model.lock().snapshots[name].clone();
        let request = CreateSession { snapshot: Some(name.clone()), ..CreateSession::new(id) };
        self.repeat_call(|| self.client.create_session(&request)).await?;
        record_coverage("session_started_from_snapshot");
        self.model.lock().add_session(request.id, contents);
        Ok(())
    }
}
