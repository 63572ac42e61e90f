//! Eager restore and verification.

use std::sync::Arc;

use bytes::Bytes;
use sandplane_lifecycle::{SnapshotOrigin, SnapshotRef};
use sandplane_testpoint::is_bug_planted;
use sandplane_vm::{Geometry, PageWriter};

use crate::format::address::split_devices;
use crate::format::manifest::Manifest;
use crate::format::pack::FrameRead;
use crate::io::{IoClass, hold_during_install};
use crate::stats::GaugeGuard;
use crate::store::reader::PackPages;
use crate::store::requests::Operation;
use crate::{RestoreError, SnapshotEngine};

impl SnapshotEngine {
    /// Writes each non-zero page of `snapshot` to `writer` once, and returns the device state.
    ///
    /// The devices of `geometry` may be larger than the snapshot's. After an error, `writer` holds
    /// a subset of the correct pages.
    pub async fn restore(
        &self,
        snapshot: &SnapshotRef,
        geometry: Geometry,
        writer: Arc<dyn PageWriter>,
    ) -> Result<Bytes, RestoreError> {
        let _gauge = GaugeGuard::new(&self.shared.stats, |stats| &mut stats.restores_in_flight);
        let operation = Operation::for_class(&self.shared, IoClass::WorkingSet);
        let manifest = operation.read_manifest(snapshot, Some(geometry)).await?;
        operation.copy_snapshot(snapshot, &manifest, Some(&*writer)).await?;
        Ok(manifest.device_state)
    }

    /// Reads and checks everything that a restore of `snapshot` needs, template data included.
    pub async fn verify(&self, snapshot: &SnapshotRef) -> Result<(), RestoreError> {
        Operation::new(&self.shared).verify_snapshot(snapshot).await
    }

    /// Like [`Self::verify`], but it pins a template's pack instead of reading it if the cache has it whole.
    pub async fn verify_with_cached_template(
        &self,
        snapshot: &SnapshotRef,
    ) -> Result<(), RestoreError> {
        let operation = &Operation::new(&self.shared);
        let manifest = operation.read_manifest(snapshot, None).await?;
        let sources = operation.list_page_sources(snapshot, &manifest).await?;
        let select_unpinned = |source: PackPages| async move {
            let is_protected = match source.writer {
                _ if source.pages.is_empty() => true,
                SnapshotOrigin::Session { .. } => false,
                _ if is_bug_planted("r30_rollback_pins_no_template") => {
                    let cached = Operation::new(&self.shared).with_cache();
                    cached.copy_sources(std::slice::from_ref(&source), None).await.is_ok()
                }
                SnapshotOrigin::Template { .. } => operation.pin_pack(&source, 0).await?,
            };
            Ok::<_, RestoreError>((!is_protected).then_some(source))
        };
        let sources = operation.run_concurrently(sources.into_iter().map(select_unpinned)).await?;
        operation.copy_sources(&Vec::from_iter(sources.into_iter().flatten()), None).await
    }

    /// Like [`Self::verify`], but waits during a store outage, and reports an object that stays
    /// unreadable while the store answers as corrupt.
    pub async fn verify_readable(&self, snapshot: &SnapshotRef) -> Result<(), RestoreError> {
        let operation = Operation::new(&self.shared).with_unreadable_objects_rejected();
        operation.verify_snapshot(snapshot).await
    }
}

impl Operation<'_> {
    async fn verify_snapshot(&self, snapshot: &SnapshotRef) -> Result<(), RestoreError> {
        let manifest = self.read_manifest(snapshot, None).await?;
        self.copy_snapshot(snapshot, &manifest, None).await
    }

    async fn copy_snapshot(
        &self,
        snapshot: &SnapshotRef,
        manifest: &Manifest,
        writer: Option<&dyn PageWriter>,
    ) -> Result<(), RestoreError> {
        self.copy_sources(&self.list_page_sources(snapshot, manifest).await?, writer).await
    }

    async fn copy_sources(
        &self,
        sources: &[PackPages],
        writer: Option<&dyn PageWriter>,
    ) -> Result<(), RestoreError> {
        let copy_range =
            |(source, read)| self.copy_range(source, self.extend_to_index(read), writer);
        let copies = self.run_concurrently(self.plan_reads(sources).map(copy_range));
        copies.await.map(drop)
    }

    async fn copy_range(
        &self,
        source: &PackPages,
        read: FrameRead,
        writer: Option<&dyn PageWriter>,
    ) -> Result<(), RestoreError> {
        let (mut data, reservation) = match self.read_pages(source, &read).await {
            Err(_) if is_bug_planted("r15_unreadable_frame_reads_as_zeros") => return Ok(()),
            result => result?,
        };
        let Some(writer) = writer else { return Ok(()) };
        let write_pages = async {
            for (device, pages) in split_devices(&read.pages) {
                let length = pages.len() * u64::from(source.pack.layout.page_bytes);
                writer.write_pages(device, &pages, data.split_to(length as usize)).await?;
                self.engine.stats.lock().restored_bytes += length;
            }
            Ok(())
        };
        let result = hold_during_install(&self.engine.runtime, reservation, write_pages).await;
        result.map_err(RestoreError::Writer)
    }
}
