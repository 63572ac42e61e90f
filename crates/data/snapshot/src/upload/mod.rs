//! Uploads: packs, then the manifest, then a check that the store holds everything it names.

mod access_log;
mod backlog;
mod base;
mod batch;
mod compaction;
mod handle;
mod prediction;
mod rewrite;
mod scheduler;
mod window;
mod working_set;

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Either, select, try_join};
use roaring::RoaringBitmap;
use sandplane_lifecycle::{
    RecordHint, SessionLineage, SnapshotOrigin, SnapshotRef, UploadPriority,
};
use sandplane_runtime::CpuWork;
use sandplane_testpoint::{is_bug_planted, record_coverage};
use sandplane_vm::{Capture, Geometry};

pub use self::access_log::{AccessLog, VmStart, WorkingSetHint};
use self::base::Base;
use self::batch::Purpose;
pub(crate) use self::compaction::predict_victim_pages;
pub use self::handle::{UploadHandle, UploadStatus};
pub use self::rewrite::Rewrite;
use self::scheduler::QueuedUpload;
pub(crate) use self::scheduler::UploadScheduler;
use crate::format::MAX_MANIFEST_BYTES;
use crate::format::address::{join_devices, split_batches};
use crate::format::manifest::Manifest;
use crate::marker::MISSING_MARKER;
use crate::stats::GaugeGuard;
use crate::store::reader::PackPages;
use crate::store::requests::Operation;
use crate::{RestoreError, SnapshotEngine, StallError, UploadError};

/// How long an upload waits for the indexes that show which captured pages are unchanged. One round of
/// reads fits, and a store that refuses reads delays no save by more.
const INDEX_TIMEOUT: Duration = Duration::from_millis(200);

/// What to upload. A VM has at most one upload at a time.
#[derive(Clone)]
pub struct UploadRequest {
    /// The new snapshot's writer.
    pub origin: SnapshotOrigin,
    /// The contents.
    pub capture: Arc<dyn Capture>,
    /// The session's saved snapshot, or its template before the first save. A full capture takes
    /// only its template from it.
    pub parent: Option<SnapshotRef>,
    /// The session's template. Pages equal to its pages are not stored again.
    pub template: Option<SnapshotRef>,
    /// Whether to look for packs that an interrupted upload of the same VM has already stored.
    pub reuse_stored_packs: bool,
}

/// How to upload. No option changes the snapshot's contents.
#[derive(Clone, Debug, Default)]
pub struct UploadOptions {
    /// The accesses from which the next resume is predicted.
    pub working_set: WorkingSetHint,
    /// Carries the upload's priority and progress.
    pub handle: UploadHandle,
    /// Set if the parent or the template may be damaged. The capture must then hold every page
    /// that its VM holds.
    pub rewrite: Option<Rewrite>,
    /// What the manifest says about the session, for a recovery from a backup.
    pub lineage: Option<SessionLineage>,
    /// Shows such a recovery that the captured VM has replaced VMs with higher ids.
    pub rollback_hint: Option<Box<RecordHint>>,
}

/// Why one attempt at an upload ended.
enum AttemptError {
    Fatal(UploadError),
    /// An object that the new snapshot would depend on is unusable.
    Dependency(RestoreError),
    /// The store acknowledged objects and may not hold them.
    Unconfirmed(String),
}

impl From<RestoreError> for AttemptError {
    fn from(error: RestoreError) -> Self {
        Self::Dependency(error)
    }
}

impl From<StallError> for AttemptError {
    fn from(error: StallError) -> Self {
        Self::Unconfirmed(error.to_string())
    }
}

struct Upload<'a> {
    operation: Operation<'a>,
    /// Reads manifests and pack indexes through the cache.
    cached_operation: Operation<'a>,
    request: UploadRequest,
    geometry: Geometry,
    /// Addresses of the captured pages.
    pages: RoaringBitmap,
    /// Those, and the addresses of the clean pages that the capture can read.
    readable_pages: RoaringBitmap,
    working_set_hint: WorkingSetHint,
    rewrite: Option<Rewrite>,
    lineage: Option<SessionLineage>,
    rollback_hint: Option<Box<RecordHint>>,
    /// Whether an earlier attempt could not read an object that it would have depended on.
    has_unusable_dependency: bool,
    queued: QueuedUpload,
    /// Held while a batch waits for memory and reads its pages, so that only one batch waits for a
    /// capture that does not answer.
    admission: tokio::sync::Mutex<()>,
}

impl SnapshotEngine {
    /// Stores a capture, and returns once an empty host could restore it.
    ///
    /// Store failures and transient failures of a session's capture are retried without limit.
    /// Dropping the future stops the upload, though a PUT already sent may still be applied.
    pub async fn upload(&self, request: UploadRequest) -> Result<SnapshotRef, UploadError> {
        self.upload_with_options(request, UploadOptions::default()).await
    }

    /// Sets the priority of the upload that has, or will be given, `handle`.
    pub fn set_upload_priority(&self, handle: &UploadHandle, priority: UploadPriority) {
        self.shared.upload_scheduler.set_priority(handle, priority);
    }

    /// Sets whether the upload that has, or will be given, `handle` may use the share that is reserved for deadlines.
    pub fn set_upload_has_deadline(&self, handle: &UploadHandle, has_deadline: bool) {
        self.shared.upload_scheduler.set_has_deadline(handle, has_deadline);
    }

    /// Returns how many packs of ordinary priority the engine currently uploads at a time.
    pub fn get_upload_window(&self) -> u32 {
        self.shared.upload_scheduler.get_window_size()
    }

    /// Like [`upload`](Self::upload), with a working set and a handle.
    pub async fn upload_with_options(
        &self,
        request: UploadRequest,
        options: UploadOptions,
    ) -> Result<SnapshotRef, UploadError> {
        let _gauge = GaugeGuard::new(&self.shared.stats, |stats| &mut stats.uploads_in_flight);
        validate_lineage(&request).map_err(|cause| UploadError::Invalid(cause.to_owned()))?;
        let info = request.capture.info();
        let to_addresses = |pages| {
            join_devices(pages, info.geometry)
                .map_err(|error| UploadError::Invalid(error.to_string()))
        };
        let pages = to_addresses(&info.pages)?;
        let readable_pages = to_addresses(&info.clean_pages)? | &pages;
        let upload = Upload {
            operation: Operation::for_upload(&self.shared),
            cached_operation: Operation::for_upload(&self.shared).with_cache(),
            geometry: info.geometry,
            pages,
            readable_pages,
            request,
            working_set_hint: options.working_set,
            rewrite: options.rewrite,
            lineage: options.lineage,
            rollback_hint: options.rollback_hint,
            has_unusable_dependency: false,
            queued: self.shared.upload_scheduler.add_upload(options.handle),
            admission: tokio::sync::Mutex::new(()),
        };
        upload.run().await
    }
}

/// Checks that the snapshot would refer only to sessions and to a template.
fn validate_lineage(request: &UploadRequest) -> Result<(), &'static str> {
    if request.template.as_ref().is_some_and(|template| template.snapshot_id().is_some()) {
        return Err("template is a session's snapshot");
    }
    let has_parent = request.parent.is_some() || request.template.is_some();
    if has_parent && request.origin.get_session().is_none() {
        return Err("a template cannot have a parent or a template");
    }
    Ok(())
}

impl Upload<'_> {
    async fn run(mut self) -> Result<SnapshotRef, UploadError> {
        let mut backoff = self.operation.engine.create_backoff();
        loop {
            let cause = match self.store_snapshot().await {
                Ok(snapshot) => return Ok(snapshot),
                Err(AttemptError::Fatal(error)) => return Err(error),
                Err(AttemptError::Unconfirmed(cause)) => {
                    self.request.reuse_stored_packs = true;
                    cause
                }
                Err(AttemptError::Dependency(error)) => {
                    if self.request.capture.info().is_incremental && self.rewrite.is_none() {
                        record_coverage("snapshot_parent_corrupt");
                        return Err(UploadError::ParentCorrupt(error.to_string()));
                    }
                    // The capture replaces all that can be replaced, so no object has to be read.
                    record_coverage("snapshot_upload_without_template");
                    self.has_unusable_dependency = true;
                    self.request.reuse_stored_packs = false;
                    error.to_string()
                }
            };
            tracing::warn!(origin = ?self.request.origin, cause, "restarting a snapshot upload");
            backoff.wait(&self.operation.engine.runtime).await;
        }
    }

    async fn store_snapshot(&self) -> Result<SnapshotRef, AttemptError> {
        self.queued.handle.reset_progress(self.pages.len() * u64::from(self.geometry.page_bytes));
        let binding = &self.operation.engine.store_binding;
        if !binding.is_marker_present.load(Ordering::Relaxed) {
            binding.id_signal.wait_until_set().await;
            self.require_marker().await?;
        }
        let base = self.load_base().await?;
        let mut indexes = Box::pin(self.download_indexes(&base).fuse());
        if self.queued.handle.get_status().priority != UploadPriority::Urgent {
            let runtime = &self.operation.engine.runtime;
            runtime.timeout(INDEX_TIMEOUT, &mut indexes).await.unwrap_or(Ok(()))?;
        }
        // The remaining indexes download meanwhile, and the upload does not wait for them.
        let write = pin!(try_join(self.write_objects(&base), self.verify_template_manifest(&base)));
        let (snapshot, ()) = match select(write, indexes).await {
            Either::Left((result, _)) => result?,
            Either::Right((result, write)) => {
                result?;
                write.await?
            }
        };
        if self.rewrite.is_none() {
            self.operation.verify_suspect_packs(base.list_packs()).await?;
        }
        Ok(snapshot)
    }

    /// Stores the packs and the manifest, and confirms that the store holds them.
    async fn write_objects(&self, base: &Base) -> Result<SnapshotRef, AttemptError> {
        let mut prediction = self.predict_accesses(base);
        let groups = [&prediction.working_set];
        let outcomes = self.store_pages(&self.pages, &groups, Purpose::Save, base).await?;
        outcomes.iter().for_each(|outcome| prediction.working_set -= &outcome.zero_pages);
        let template = base.template.clone();
        let (mut zero_pages, mut packs) = base.apply_outcomes(&self.pages, outcomes);
        let is_unreadable =
            |pack: &mut PackPages| self.rewrite.is_some() && !self.is_unrecorded(&pack.writer);
        let unreadable_packs: Vec<_> = packs.extract_if(.., is_unreadable).collect();
        self.compact_packs(&mut packs, &mut prediction).await?;
        packs.extend(unreadable_packs);
        zero_pages.optimize();
        // The order of completion must not change the manifest.
        packs.sort_by_key(|source| (source.writer.clone(), source.pack.layout.pages.min()));

        let manifest = Manifest {
            geometry: self.geometry,
            template,
            zero_pages,
            working_set: prediction.working_set,
            history: prediction.history.clone(),
            lineage: self.lineage.clone(),
            rollback_hint: self.rollback_hint.clone(),
            packs: packs.iter().map(|pack| pack.to_entry(&self.request.origin)).collect(),
            device_state: self.request.capture.info().device_state.clone(),
        };
        // The marker precedes the listing, which could otherwise be that of another volume.
        let (snapshot, ()) = try_join(self.store_manifest(manifest), self.require_marker()).await?;
        if !is_bug_planted("r8_failed_put_counts_as_stored") {
            self.confirm_storage(&snapshot, &packs).await?;
        }
        self.operation.record_cached_snapshot(&snapshot, &packs, &prediction.history);
        Ok(snapshot)
    }

    /// Processes `pages` in batches of one pack each. Pages share a pack only if they are first in
    /// the same of `groups`, or in none.
    async fn store_pages(
        &self,
        pages: &RoaringBitmap,
        groups: &[&RoaringBitmap],
        purpose: Purpose,
        base: &Base,
    ) -> Result<Vec<batch::Outcome>, AttemptError> {
        let batch_size = self.operation.engine.config.pages_per_pack(self.geometry.page_bytes);
        let store_batch = |batch| self.store_batch(batch, purpose, base);
        let mut remaining = pages.clone();
        let take_group = |group: &RoaringBitmap| {
            let taken = &remaining & group;
            remaining -= &taken;
            taken
        };
        let parts: Vec<_> = groups.iter().copied().chain([pages]).map(take_group).collect();
        let batches = parts.into_iter().flat_map(|part| split_batches(part, batch_size));
        let jobs = self.operation.run_concurrently(batches.map(store_batch));
        jobs.await
    }

    async fn store_manifest(&self, mut manifest: Manifest) -> Result<SnapshotRef, AttemptError> {
        let engine = self.operation.engine;
        let frame_count: usize =
            manifest.packs.iter().map(|entry| entry.pack.layout.frame_lengths.len()).sum();
        let work = CpuWork::Serialize((4 * frame_count + manifest.device_state.len()) as u64);
        let encode = move || {
            let data = manifest.encode_within(MAX_MANIFEST_BYTES);
            (manifest.create_digest(&data), data)
        };
        let (digest, data) = self.operation.compute(work, encode).await;
        let length = data.len() as u64;
        if length > MAX_MANIFEST_BYTES {
            let cause = format!("manifest length is {length}; the limit is {MAX_MANIFEST_BYTES}");
            return Err(AttemptError::Fatal(UploadError::Invalid(cause)));
        }
        let is_part = self.rewrite.as_ref().is_some_and(|it| it.first_writer.is_some());
        self.queued.handle.set_part_manifest(is_part.then(|| data.clone()));
        let origin = self.request.origin.clone();
        let snapshot = SnapshotRef { origin, manifest: digest };
        let key = engine.keys.format_manifest_key(&snapshot);
        let put = self.operation.retry(&key, || self.operation.put(&key, data.clone()));
        let hint = self.operation.write_snapshot_hint(&snapshot, self.request.parent.as_ref());
        try_join(put, hint).await?;
        Ok(snapshot)
    }

    async fn require_marker(&self) -> Result<(), AttemptError> {
        if self.operation.read_shared_marker().await? {
            return Ok(());
        }
        Err(AttemptError::Unconfirmed(MISSING_MARKER.to_owned()))
    }

    /// Checks that the cluster's store lists the manifest and every pack at its full length. This
    /// is the last moment at which the VM can still replace a pack that the store has lost.
    async fn confirm_storage(
        &self,
        snapshot: &SnapshotRef,
        packs: &[PackPages],
    ) -> Result<(), AttemptError> {
        let keys = &self.operation.engine.keys;
        let writers = packs.iter().map(|source| &source.writer).chain([&snapshot.origin]);
        let lengths = self.operation.list_owner_objects(writers).await?;
        let is_stored = |key: &str, length| lengths.get(key).is_some_and(|it| *it >= length);
        let report_loss = |key: &str| {
            record_coverage("snapshot_acknowledged_object_lost");
            Err(AttemptError::Unconfirmed(format!("object {key} was stored and is now incomplete")))
        };
        let manifest_key = keys.format_manifest_key(snapshot);
        if !is_stored(&manifest_key, snapshot.manifest.length) {
            return report_loss(&manifest_key);
        }
        for source in packs {
            let key = self.operation.format_pack_key(source);
            if is_stored(&key, source.pack.length()) {
                continue;
            }
            if self.is_unrecorded(&source.writer) {
                return report_loss(&key);
            }
            let error =
                RestoreError::from_corruption(&source.writer, &key, "it is missing or truncated");
            match &self.rewrite {
                None => return Err(error.into()),
                Some(rewrite) if rewrite.has_part(&source.writer) => {
                    return Err(AttemptError::Fatal(UploadError::ParentCorrupt(error.to_string())));
                }
                Some(_) => {}
            }
        }
        Ok(())
    }

    /// Returns whether `writer` is this upload, or an earlier upload of the same VM that is newer
    /// than the saved snapshot. Collection never deletes the objects of such a writer.
    fn is_unrecorded(&self, writer: &SnapshotOrigin) -> bool {
        match (writer, &self.request.origin) {
            (
                SnapshotOrigin::Session { session: owner, id },
                SnapshotOrigin::Session { session, id: own_id },
            ) if owner == session => {
                let saved_id =
                    self.request.parent.as_ref().and_then(|saved| saved.get_id_in(session));
                id == own_id || (id.vm == own_id.vm && Some(*id) > saved_id && id < own_id)
            }
            (writer, own) => writer == own,
        }
    }
}
