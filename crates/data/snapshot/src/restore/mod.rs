//! Lazy restore: the working set before the VM starts, and the other pages while it runs.
//!
//! `docs/storage.md#restore` describes the phases and why each is safe.

mod deferral;
mod eager;
mod extraction;
mod faults;
mod install;
mod loader;
mod promotion;
mod salvage;
mod source;
mod template_admission;
mod template_copy;
mod tiers;
mod working_set;

use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{self, BoxFuture, Either};
use sandplane_lifecycle::{SessionLineage, SnapshotRef, VmOrigin};
use sandplane_vm::{Device, Geometry, MissingPages, Pager, Vm, VmError};

pub use self::faults::ServedFault;
pub use self::loader::{LoadScope, PageLoader};
pub use self::source::PageSource;
pub(crate) use self::template_admission::TemplateTable;
pub(crate) use self::tiers::select_predicted_packs;
pub(crate) use self::working_set::WorkingSetFetch;
use crate::format::address::split_page_sets;
use crate::format::manifest::Manifest;
use crate::format::vm_origin::{decode_vm_origin, encode_vm_origin};
use crate::io::IoClass;
use crate::stats::GaugeGuard;
use crate::store::requests::Operation;
use crate::{Peer, RestoreError, SnapshotEngine};

/// A snapshot whose manifest has been read, and whose working set is on its way.
pub struct OpenSnapshot {
    engine: SnapshotEngine,
    manifest: Manifest,
    manifest_copy: Option<Bytes>,
    source: PageSource,
    /// Empty with a peer, which starts its own.
    fetch: WorkingSetFetch,
    peer: Option<Arc<Peer>>,
    lineage: Option<SessionLineage>,
}

/// Makes a new VM that is restored eagerly keep `lineage`.
pub async fn write_vm_lineage(vm: &dyn Vm, lineage: SessionLineage) -> Result<(), VmError> {
    vm.set_page_source(encode_vm_origin(&VmOrigin { base: None, lineage: Some(lineage) })).await
}

/// Returns what a VM that an earlier agent created keeps about its creation.
pub async fn read_vm_origin(vm: &dyn Vm) -> Result<VmOrigin, VmError> {
    let Some(pager) = vm.get_pager() else { return Ok(VmOrigin::default()) };
    // No page can be loaded from a source that is invalid, so it protects no object.
    Ok(decode_vm_origin(&pager.get_missing_pages().await?.source).unwrap_or_default())
}

impl SnapshotEngine {
    /// Requests the manifest and the working set of `snapshot` at once, and returns when the
    /// manifest has arrived. `expected_template` is read in the same round, and ignored if the
    /// manifest names another.
    pub async fn open_snapshot(
        &self,
        snapshot: &SnapshotRef,
        expected_template: Option<&SnapshotRef>,
    ) -> Result<OpenSnapshot, RestoreError> {
        self.open_snapshot_with_peer(snapshot, expected_template, None).await
    }

    /// Like [`Self::open_snapshot`], but the restore reads from `peer` what that has. The working set then
    /// follows the manifest, and is requested from the store once any of its reads turns there.
    pub async fn open_snapshot_with_peer(
        &self,
        snapshot: &SnapshotRef,
        expected_template: Option<&SnapshotRef>,
        peer: Option<Arc<Peer>>,
    ) -> Result<OpenSnapshot, RestoreError> {
        let _gauge = GaugeGuard::new(&self.shared.stats, |stats| &mut stats.restores_in_flight);
        let operation =
            Operation::for_class(&self.shared, IoClass::WorkingSet).with_peer(peer.clone());
        let mut fetch = WorkingSetFetch::default();
        match &peer {
            Some(peer) => {
                let (shared, snapshot) = (self.shared.clone(), snapshot.clone());
                peer.set_store_fetch(move || WorkingSetFetch::start(&shared, &snapshot));
            }
            None => fetch = WorkingSetFetch::start(&self.shared, snapshot),
        }
        let manifest = Box::pin(operation.read_source_manifest(snapshot, None));
        let template = pin!(operation.read_template(expected_template, None));
        let (manifest, manifest_copy) = match future::select(manifest, template).await {
            Either::Left((manifest, template)) => {
                let (manifest, copy) = manifest?;
                if manifest.template.as_ref() == expected_template {
                    template.await?;
                }
                (manifest, copy)
            }
            Either::Right((_, manifest)) => manifest.await?,
        };
        let source = operation.create_page_source(snapshot, &manifest, None).await?;
        source.get_template().inspect(|it| self.shared.templates.lock().record_restore(it));
        Ok(OpenSnapshot {
            engine: self.clone(),
            manifest,
            manifest_copy,
            source,
            fetch,
            peer,
            lineage: None,
        })
    }

    /// Continues the restore of a VM that an earlier agent started, from the snapshot that the VM
    /// names. Returns `None` if no page is missing. `manifest_copy` is that of [`OpenSnapshot`], and is
    /// ignored unless it is intact.
    pub async fn continue_restore(
        &self,
        pager: Arc<dyn Pager>,
        geometry: Geometry,
        manifest_copy: Option<Bytes>,
    ) -> Result<Option<PageLoader>, RestoreError> {
        let missing = pager.get_missing_pages().await.map_err(RestoreError::Writer)?;
        if missing.pages.iter().all(|pages| pages.is_empty()) {
            return Ok(None);
        }
        let base = decode_vm_origin(&missing.source).map_err(|error| error.0);
        let base = base.and_then(|origin| origin.base.ok_or("it names no snapshot".to_owned()));
        let snapshot = base.map_err(|error| {
            RestoreError::Incompatible(format!("the VM's page source is invalid: {error}"))
        })?;
        let source = self.read_page_source(&snapshot, manifest_copy).await?;
        self.attach_loader(source, pager, geometry).await.map(Some)
    }

    /// Returns a loader that reads the VM's missing pages from `snapshot`, which is the snapshot
    /// from which the VM was restored or one that this VM saved. A missing page was never written,
    /// so it is the same in all of those.
    pub async fn create_loader(
        &self,
        snapshot: &SnapshotRef,
        pager: Arc<dyn Pager>,
        geometry: Geometry,
    ) -> Result<PageLoader, RestoreError> {
        self.attach_loader(self.open_page_source(snapshot).await?, pager, geometry).await
    }

    async fn attach_loader(
        &self,
        source: Arc<PageSource>,
        pager: Arc<dyn Pager>,
        geometry: Geometry,
    ) -> Result<PageLoader, RestoreError> {
        let loader = PageLoader::new(self.shared.clone(), source, pager, geometry);
        loader.refresh_missing_pages().await?;
        Ok(loader)
    }

    /// Reads where the pages of `snapshot` are stored.
    pub async fn open_page_source(
        &self,
        snapshot: &SnapshotRef,
    ) -> Result<Arc<PageSource>, RestoreError> {
        self.read_page_source(snapshot, None).await
    }

    /// Like [`Self::open_page_source`], for an upload: it waits for a store outage, and not for a stalled cache.
    /// The manifest is not read if `manifest_copy` matches its hash.
    pub async fn open_rewrite_source(
        &self,
        snapshot: &SnapshotRef,
        manifest_copy: Option<Bytes>,
    ) -> Result<Arc<PageSource>, RestoreError> {
        let operation = Operation::for_upload(&self.shared).with_cache();
        let (manifest, _) = operation.read_source_manifest(snapshot, manifest_copy).await?;
        operation.create_page_source(snapshot, &manifest, None).await.map(Arc::new)
    }

    async fn read_page_source(
        &self,
        snapshot: &SnapshotRef,
        manifest_copy: Option<Bytes>,
    ) -> Result<Arc<PageSource>, RestoreError> {
        let operation = Operation::for_class(&self.shared, IoClass::WorkingSet);
        let mut template_copy = manifest_copy.unwrap_or_default();
        let own_copy =
            template_copy.split_to(template_copy.len().min(snapshot.manifest.length as usize));
        let (manifest, _) = operation.read_source_manifest(snapshot, Some(own_copy)).await?;
        operation.create_page_source(snapshot, &manifest, Some(template_copy)).await.map(Arc::new)
    }
}

impl OpenSnapshot {
    /// Returns the bytes of a session's manifest followed by those of the template's, with which a
    /// later agent can continue the restore.
    pub fn get_manifest_copy(&self) -> Option<Bytes> {
        let template = self.source.template.as_ref().map(|it| it.encoded_manifest.clone());
        match (self.manifest_copy.clone(), template) {
            (Some(own), Some(template)) => Some([own, template].concat().into()),
            (own, template) => own.or(template),
        }
    }

    /// Returns the size of the session's own disk pages, without those of its template. Memory takes no disk space.
    pub fn count_own_disk_bytes(&self) -> u64 {
        split_page_sets(&self.source.own_pages)[Device::Disk as usize].len()
            * u64::from(self.manifest.geometry.page_bytes)
    }

    /// Makes the new VM keep `lineage`.
    #[must_use]
    pub fn with_lineage(self, lineage: SessionLineage) -> Self {
        Self { lineage: Some(lineage), ..self }
    }

    /// Marks the snapshot's pages as missing in a new VM. Returns their loader, and a future that
    /// installs the working set and yields the device state.
    ///
    /// The loader may run beside that future. It leaves the working set to it.
    pub async fn start_restore(
        self,
        pager: Arc<dyn Pager>,
        geometry: Geometry,
    ) -> Result<(Arc<PageLoader>, BoxFuture<'static, Result<Bytes, RestoreError>>), RestoreError>
    {
        let Self {
            engine: SnapshotEngine { shared }, manifest, source, fetch, peer, lineage, ..
        } = self;
        let _gauge = GaugeGuard::new(&shared.stats, |stats| &mut stats.restores_in_flight);
        manifest.check_fit(geometry).map_err(|cause| {
            let key = shared.keys.format_manifest_key(&source.snapshot);
            RestoreError::Incompatible(format!("manifest {key}: {cause}"))
        })?;
        let origin = VmOrigin { base: Some(source.snapshot.clone()), lineage };
        let pages = split_page_sets(&(&source.own_pages | &source.template_pages));
        let missing = MissingPages { pages, source: encode_vm_origin(&origin) };
        pager.mark_missing(missing).await.map_err(RestoreError::Writer)?;
        let mut loader = PageLoader::new(shared.clone(), source.into(), pager, geometry);
        loader.peer = peer;
        let packs = loader.claim_working_set();
        let loader = Arc::new(loader);
        let installer = loader.clone();
        let install = async move {
            let stats = &installer.engine.stats;
            let _gauge = GaugeGuard::new(stats, |stats| &mut stats.restores_in_flight);
            installer.load_working_set(packs, fetch).await.map(|()| manifest.device_state)
        };
        Ok((loader, install.boxed()))
    }

    /// Like [`Self::start_restore`], but returns once the working set is installed.
    pub async fn install_working_set(
        self,
        pager: Arc<dyn Pager>,
        geometry: Geometry,
    ) -> Result<(Arc<PageLoader>, Bytes), RestoreError> {
        let (loader, install) = self.start_restore(pager, geometry).await?;
        Ok((loader, install.await?))
    }
}
