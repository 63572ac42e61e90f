//! The initial state of a cluster, built outside the simulated world.
//!
//! The real engine stores each session's snapshot, and real commands take each session through a
//! create and a final snapshot. The replicas then start from disks that hold the resulting state.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::executor::block_on;
use futures::future::try_join_all;
use sandplane_consensus::{Backup, Replica, ReplicaConfig, StateMachine};
use sandplane_lifecycle::{
    BindingBasis, CatalogCommand, ClusterId, ClusterState, Command, Effect, Epoch, HostCommand,
    HostId, Incarnation, LogIndex, ManifestDigest, NewSession, Outcome, Registration,
    ResumeOptions, SessionCommand, SessionId, SnapshotBasis, SnapshotId, SnapshotOrigin,
    SnapshotPurpose, SnapshotRef, StoreCommand, StoreId, StoredSnapshot, Template, Term, VmEvent,
    VmId, VmReport,
};
use sandplane_protocol::guest::ByteRange;
use sandplane_runtime::Runtime;
use sandplane_runtime_sim::SimStore;
use sandplane_snapshot::{
    AccessLog, EngineConfig, SnapshotEngine, UploadOptions, UploadRequest, VmStart, WorkingSetHint,
    format_session_prefix,
};
use sandplane_vm::{AccessedPages, PageSets};
use sandplane_workload::{
    EnvironmentError, GeneratedCapture, InitialPeriod, InitialSession, Population, TemplateImage,
};
use serde::{Deserialize, Serialize};

use super::scale::Scale;
use crate::monitor::create_inline_runtime;
use crate::testpoints::suspend_testpoints;
use crate::{Cluster, Node};

const TERM: Term = Term(1);
const FORMATION_TIMEOUT: Duration = Duration::from_secs(60);
const INCARNATION: Incarnation = Incarnation(1);

/// Returns the id of the only snapshot of a session's VM. VMs are numbered from 1.
fn get_snapshot_id(vm_number: u64) -> SnapshotId {
    SnapshotId { vm: VmId(vm_number), incarnation: INCARNATION, sequence: 1 }
}

/// Has the stored form of the coordinator's state. A coordinator would treat a backup as possibly
/// outdated and recover it, so replicas of this type write the initial disks instead.
#[derive(Clone, Default, Serialize, Deserialize)]
struct InitialState(ClusterState);

impl StateMachine for InitialState {
    type Command = Command;
    type Output = Outcome;
    type Effect = Effect;

    fn apply(&mut self, term: Term, index: LogIndex, command: Command) -> (Outcome, Effect) {
        self.0.apply(term, index, command)
    }
}

struct SharedSnapshot {
    /// Number of VMs that the session has had. The last one wrote this snapshot.
    vm_count: u64,
    manifest: ManifestDigest,
    /// By their keys without the session's prefix.
    objects: Vec<(String, Bytes)>,
}

/// Adds templates and idle sessions to a cluster whose nodes have not started.
pub(super) struct Preloader {
    state: ClusterState,
    index: LogIndex,
    runtime: Runtime,
    engine: SnapshotEngine,
    template_engine: SnapshotEngine,
    store: SimStore,
    engine_config: EngineConfig,
    /// By the sessions' class and version, and whether they have data of their own.
    snapshots: BTreeMap<(String, u64, bool), SharedSnapshot>,
    /// The only registered host, on which every session is created.
    host: HostId,
}

impl Preloader {
    pub(super) fn new(cluster: &Cluster, scale: Scale<'_>) -> Result<Self, EnvironmentError> {
        let id: ClusterId = format!("{:016x}", cluster.world().seed()).parse()?;
        let (runtime, config) = (create_inline_runtime(), cluster.config());
        let store = Arc::new(cluster.store().clone());
        let create_engine =
            |config| SnapshotEngine::new(runtime.clone(), store.clone(), id.clone(), config);
        let engine = create_engine(config.engine.clone());
        let template_engine = create_engine(scale.create_template_config());
        block_on(engine.write_cluster_marker(StoreId::FIRST))?;
        [&engine, &template_engine].iter().for_each(|it| it.set_store_id(StoreId::FIRST));
        let (state, index, host) = (Default::default(), LogIndex(0), cluster.get_host_id(1));
        let mut preloader = Self {
            state,
            index,
            runtime,
            engine,
            template_engine,
            store: cluster.store().clone(),
            engine_config: config.engine.clone(),
            snapshots: BTreeMap::new(),
            host: host.clone(),
        };
        preloader.apply(Command::Initialize(id))?;
        preloader.apply(Command::Store(StoreCommand::OpenTimeline {
            former: None,
            timeline: StoreId::FIRST,
            addresses: Default::default(),
            basis: BindingBasis::Contents,
        }))?;
        preloader.apply(Command::Host(HostCommand::Register(Registration {
            host,
            previous_incarnation: Incarnation::default(),
            start_nonce: 0,
            url: Node::Host(1).to_url(),
            capacity: config.capacity,
            platform: None,
            lease_duration: config.timeouts.lease_duration,
            has_unassigned_vms: false,
            is_disk_full: false,
            supported_rules: sandplane_lifecycle::RulesVersion::LATEST.to_number(),
            zone: config.get_zone(Node::Host(1)),
        })))?;
        Ok(preloader)
    }

    fn apply(&mut self, command: impl Into<Command>) -> Result<(), EnvironmentError> {
        self.index = self.index.next();
        suspend_testpoints(|| self.state.apply(TERM, self.index, command.into())).0?;
        Ok(())
    }

    fn upload(
        &self,
        origin: SnapshotOrigin,
        capture: GeneratedCapture,
        (template, parent): (Option<&SnapshotRef>, Option<SnapshotRef>),
        working_set: WorkingSetHint,
    ) -> Result<SnapshotRef, EnvironmentError> {
        let engine = match origin {
            SnapshotOrigin::Template { .. } => &self.template_engine,
            SnapshotOrigin::Session { .. } => &self.engine,
        };
        let request = UploadRequest {
            origin,
            capture: Arc::new(capture),
            parent: parent.or(template.cloned()),
            template: template.cloned(),
            reuse_stored_packs: false,
        };
        let options = UploadOptions { working_set, ..UploadOptions::default() };
        Ok(suspend_testpoints(|| block_on(engine.upload_with_options(request, options)))?)
    }

    pub(super) fn add_template(&mut self, image: &TemplateImage) -> Result<(), EnvironmentError> {
        let TemplateImage { name, geometry, extents, working_set } = image;
        let origin = SnapshotOrigin::Template { name: name.clone(), upload_id: 0, platform: None };
        let capture = GeneratedCapture::new(self.runtime.clone(), *geometry, extents);
        let hint = WorkingSetHint { expected_pages: working_set.clone(), ..Default::default() };
        let snapshot = self.upload(origin, capture, (None, None), hint)?;
        self.apply(CatalogCommand::AddTemplate(Template {
            name: name.clone(),
            size: geometry.size,
            snapshot,
        }))
    }

    pub(super) fn add_session(
        &mut self,
        population: &Population,
        index: u32,
        class_name: &str,
        has_data: bool,
    ) -> Result<(), EnvironmentError> {
        let session = population.describe_session(index);
        let (id, size) = (&session.id, session.geometry.size);
        self.apply(SessionCommand::Create(
            NewSession {
                priority: Default::default(),
                snapshot: None,
                tag: None,
                max_unsaved_age: None,
                rollback_policy: None,
                network: Default::default(),
                id: id.clone(),
                template: session.template.as_ref().map(|template| template.name.clone()),
                memory_bytes: Some(size.memory_bytes),
                disk_bytes: Some(size.disk_bytes),
                metadata: Default::default(),
                candidates: Vec::new(),
            },
            None,
        ))?;
        let prefix = format_session_prefix(self.state.id().ok_or("the cluster has no id")?, id);
        // No object names its session, so sessions with equal contents get copies of one upload.
        let key = (class_name.to_owned(), session.version, has_data);
        if !self.snapshots.contains_key(&key) {
            let snapshot = self.upload_periods(population, index, has_data, &prefix)?;
            self.snapshots.insert(key.clone(), snapshot);
        }
        let SharedSnapshot { vm_count, manifest, objects } = &self.snapshots[&key];
        for (name, data) in objects {
            self.store.insert_object(&[prefix.as_str(), name].concat(), data.clone());
        }
        // The record keeps only the last manifest.
        let manifest = manifest.clone();
        for vm_number in 1..=*vm_count {
            if vm_number > 1 {
                self.apply(SessionCommand::Resume(id.clone(), ResumeOptions::default(), None))?;
            }
            self.report_final_snapshot(id, vm_number, manifest.clone())?;
        }
        Ok(())
    }

    fn report_final_snapshot(
        &mut self,
        id: &SessionId,
        vm_number: u64,
        manifest: ManifestDigest,
    ) -> Result<(), EnvironmentError> {
        let stored = StoredSnapshot {
            id: get_snapshot_id(vm_number),
            manifest,
            parent: (vm_number > 1).then(|| get_snapshot_id(vm_number - 1)),
            basis: SnapshotBasis::Incremental,
            checkpoint: None,
            purpose: SnapshotPurpose::Exit,
        };
        let events = [
            VmEvent::Restored,
            VmEvent::SnapshotStored(stored),
            VmEvent::Destroyed { was_found: true },
        ];
        let (vm, epoch) = (VmId(vm_number), Epoch(vm_number));
        self.apply(HostCommand::Report {
            host: self.host.clone(),
            incarnation: INCARNATION,
            unix_millis: 0,
            reports: events.map(|event| VmReport { session: id.clone(), vm, epoch, event }).into(),
            candidates: Default::default(),
        })
    }

    /// Uploads the snapshot of each VM that the session has had, and takes the objects of the last
    /// one out of the store.
    fn upload_periods(
        &self,
        population: &Population,
        index: u32,
        has_data: bool,
        prefix: &str,
    ) -> Result<SharedSnapshot, EnvironmentError> {
        let InitialSession { id: session, geometry, mut extents, .. } =
            population.describe_session(index);
        let template = self.state.require_session(&session)?.spec().template.clone();
        let template = template.as_ref().map(|template| &template.snapshot);
        let working_set = population.get_initial_working_set(index);
        let create_hint = |period: &InitialPeriod| {
            create_hint(&self.engine_config, geometry.page_bytes, &working_set, period)
        };
        let periods = population.list_initial_periods(index);
        let mut periods = periods.into_iter().filter(|_| has_data).peekable();
        extents.retain(|_| has_data);
        let initial_work = periods.next_if(|period| !period.is_resume);
        extents.extend(initial_work.iter().flat_map(|period| &period.writes));

        let upload_capture = |vm_number, capture, parent, hint| {
            let id = get_snapshot_id(vm_number);
            let origin = SnapshotOrigin::Session { session: session.clone(), id };
            self.upload(origin, capture, (template, parent), hint)
        };
        let capture_writes = |extents: &[_], writes: &[_]| {
            GeneratedCapture::new(self.runtime.clone(), geometry, extents).into_incremental(writes)
        };
        let (mut vm_count, hint) = (1, initial_work.as_ref().map(create_hint).unwrap_or_default());
        let mut snapshot =
            upload_capture(vm_count, capture_writes(&extents, &extents), None, hint)?;
        for period in periods {
            vm_count += 1;
            extents.extend(&period.writes);
            let capture = capture_writes(&extents, &period.writes);
            snapshot = upload_capture(vm_count, capture, Some(snapshot), create_hint(&period))?;
        }

        let references = block_on(self.engine.read_references(&snapshot))?;
        let objects = references.iter().filter_map(|key| {
            Some((key.strip_prefix(prefix)?.to_owned(), self.store.get_object(key)?))
        });
        let objects = objects.collect();
        for object in block_on(self.engine.list_session_objects(&session))? {
            self.store.remove_object(&object.key);
        }
        Ok(SharedSnapshot { vm_count, manifest: snapshot.manifest, objects })
    }

    /// Writes the state to the disk of every replica, and gives it to the monitor.
    pub(super) async fn write_disks(self, cluster: &Cluster) -> Result<(), EnvironmentError> {
        let state = InitialState(self.state.clone());
        let backup = Backup { term: TERM, index: self.index, state }.encode();
        cluster.monitor().state.lock().committed = self.state;
        let start_replica = async |node| {
            let process = cluster.get_machine(node).start_process();
            let config = ReplicaConfig {
                backup: Some(backup.clone()),
                ..cluster.create_replica_config(node)
            };
            let (disk, on_apply) = (Arc::new(process.machine().disk()), Box::new(drop));
            let replica =
                Replica::<InitialState>::start(config, process.runtime(), disk, on_apply).await?;
            process.serve(&node.to_url(), replica.router());
            Ok::<_, EnvironmentError>((process, replica))
        };
        let replicas = try_join_all(cluster.list_replicas().map(start_replica)).await?;
        let check_ready = || match replicas.iter().all(|(_, replica)| replica.is_ready()) {
            true => Ok(()),
            false => Err("the replicas did not load the initial state"),
        };
        cluster.wait_until(cluster.world().now() + FORMATION_TIMEOUT, check_ready).await?;
        replicas.iter().for_each(|(process, _)| process.kill());
        Ok(())
    }
}

/// Returns the hint that a host would have made from the accesses of `period`.
fn create_hint(
    config: &EngineConfig,
    page_bytes: u32,
    working_set: &[ByteRange],
    period: &InitialPeriod,
) -> WorkingSetHint {
    let to_pages = |ranges: &[ByteRange]| {
        let mut pages = PageSets::default();
        for &ByteRange { device, offset, length } in ranges {
            let [start, end] = [offset, offset + length].map(|it| it / u64::from(page_bytes));
            pages[device as usize].insert_range(start as u32..end as u32);
        }
        pages
    };
    let create_sample = |reads: &[ByteRange], writes: &[ByteRange]| AccessedPages {
        read: to_pages(reads),
        written: to_pages(writes),
        ..AccessedPages::default()
    };
    let mut log =
        AccessLog::new(if period.is_resume { VmStart::Resumed } else { VmStart::Created });
    log.add_sample(create_sample(working_set, &[]), config, page_bytes);
    log.complete_first_answer();
    log.add_sample(create_sample(&period.later_reads, &[]), config, page_bytes);
    for extent in &period.writes {
        log.add_sample(create_sample(&[], &[extent.range]), config, page_bytes);
    }
    let mut hint = log.create_hint();
    if config.working_set_slack_bytes < page_bytes {
        // One coarse page would stand for many times the last writes.
        hint.last_writes = PageSets::default();
    }
    hint
}
