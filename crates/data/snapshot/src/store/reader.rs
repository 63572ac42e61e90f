//! Reads of manifests, pack indexes and pages.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use roaring::RoaringBitmap;
use sandplane_lifecycle::{SnapshotOrigin, SnapshotRef};
use sandplane_runtime::CpuWork;
use sandplane_vm::Geometry;

use crate::format::manifest::{Manifest, PackEntry};
use crate::format::pack::{FrameRead, Pack};
use crate::format::{FormatError, MAX_MANIFEST_BYTES, ensure};
use crate::io::Reservation;
use crate::read::ReadTarget;
use crate::store::page_hashes::{HashSlot, create_page_decoder};
use crate::store::requests::Operation;
use crate::{RestoreError, StallError};

/// Unneeded frames between two needed ones are read too, up to this many times `frame_bytes`.
const MAX_GAP_FRAMES: u64 = 16;

/// Some of the pages of a stored pack.
#[derive(Clone)]
pub(crate) struct PackPages {
    pub(crate) writer: SnapshotOrigin,
    pub(crate) pack: Arc<Pack>,
    pub(crate) pages: RoaringBitmap,
    /// See [`PackEntry::is_working_set`].
    pub(crate) is_working_set: bool,
    pub(crate) hash_slot: Arc<HashSlot>,
}

impl PackPages {
    /// Returns all pages of `pack`.
    pub(crate) fn from_pack(writer: SnapshotOrigin, pack: Pack) -> Self {
        let (pages, pack) = (pack.layout.pages.clone(), Arc::new(pack));
        Self { writer, pack, pages, is_working_set: false, hash_slot: Arc::default() }
    }

    /// Returns the live pages of each pack of `manifest`, which `owner` wrote.
    pub(crate) fn from_manifest(manifest: &Manifest, owner: &SnapshotOrigin) -> Vec<Self> {
        let convert_entry = |entry: &PackEntry| Self {
            writer: entry.resolve_writer(owner),
            pack: entry.pack.clone(),
            pages: entry.compute_live_pages(),
            is_working_set: entry.is_working_set,
            hash_slot: Arc::default(),
        };
        manifest.packs.iter().map(convert_entry).collect()
    }

    /// Returns those of these pages that are in `pages`, if there are any.
    pub(crate) fn select_pages(&self, pages: &RoaringBitmap) -> Option<Self> {
        let pages = Some(&self.pages & pages).filter(|pages| !pages.is_empty())?;
        let (writer, pack) = (self.writer.clone(), self.pack.clone());
        Some(Self { pages, writer, pack, hash_slot: self.hash_slot.clone(), ..*self })
    }

    /// Estimates the stored size of these pages, assuming that a pack's pages compress equally.
    pub(crate) fn estimate_stored_bytes(&self) -> u64 {
        self.pack.length() * self.pages.len() / self.pack.layout.pages.len()
    }

    /// Returns the entry of `origin`'s manifest in which exactly these pages are live.
    pub(crate) fn to_entry(&self, origin: &SnapshotOrigin) -> PackEntry {
        let owner = self.writer.get_session().filter(|owner| Some(*owner) != origin.get_session());
        let writer = match self.writer {
            SnapshotOrigin::Session { id, .. } => Some(id),
            SnapshotOrigin::Template { .. } => None,
        };
        let mut obsolete_pages = &self.pack.layout.pages - &self.pages;
        obsolete_pages.optimize();
        PackEntry {
            owner: owner.cloned(),
            writer,
            pack: self.pack.clone(),
            obsolete_pages,
            is_working_set: self.is_working_set,
        }
    }
}

impl Operation<'_> {
    pub(crate) fn format_pack_key(&self, source: &PackPages) -> String {
        self.engine.keys.format_pack_key(&source.writer, &source.pack.id)
    }

    /// Returns the length of each object of the sessions or templates of `writers`, by key.
    pub(crate) async fn list_owner_objects(
        &self,
        writers: impl Iterator<Item = &SnapshotOrigin>,
    ) -> Result<BTreeMap<String, u64>, StallError> {
        let prefixes: BTreeSet<_> =
            writers.map(|writer| self.engine.keys.format_owner_prefix(writer)).collect();
        let jobs =
            prefixes.into_iter().map(|prefix| async move { self.list_objects(&prefix).await });
        Ok(self.run_concurrently(jobs).await?.into_iter().flatten().collect())
    }

    /// Reads a manifest, and checks that it fits `geometry` if that is given.
    pub(crate) async fn read_manifest(
        &self,
        snapshot: &SnapshotRef,
        geometry: Option<Geometry>,
    ) -> Result<Manifest, RestoreError> {
        Ok(self.read_encoded_manifest(snapshot, geometry, None).await?.0)
    }

    /// Like [`Self::read_manifest`], and also returns the manifest's bytes. It uses `copy`, an earlier
    /// result, if that is intact.
    pub(crate) async fn read_encoded_manifest(
        &self,
        snapshot: &SnapshotRef,
        geometry: Option<Geometry>,
        copy: Option<Bytes>,
    ) -> Result<(Manifest, Bytes), RestoreError> {
        // A damaged copy is no invalid read of the store.
        let copy = copy.filter(|it| snapshot.manifest.matches_hash(blake3::hash(it).as_bytes()));
        let key = self.engine.keys.format_manifest_key(snapshot);
        let reject = |cause| RestoreError::Incompatible(format!("manifest {key}: {cause}"));
        let (length, digest) = (snapshot.manifest.length, snapshot.manifest.clone());
        if !(1..=MAX_MANIFEST_BYTES).contains(&length) {
            return Err(reject(format!("length is {length}; expected 1 to {MAX_MANIFEST_BYTES}")));
        }
        let target = ReadTarget {
            writer: snapshot.origin.clone(),
            key: key.clone(),
            range: 0..length,
            output_bytes: length,
            work: CpuWork::Serialize(length),
        };
        // Bytes that match the hash are what the writer stored, so failing to decode them is not
        // corruption: a later version of the program may have written them.
        let decode = move |data: &[u8]| {
            ensure!(
                digest.matches_hash(blake3::hash(data).as_bytes()),
                "the manifest does not match its recorded hash"
            );
            Ok(Manifest::decode(data).and_then(|manifest| {
                geometry.map_or(Ok(()), |geometry| manifest.check_fit(geometry))?;
                Ok((manifest, Bytes::copy_from_slice(data)))
            }))
        };
        let (manifest, _) = self.read_fetched(target, copy, decode).await?;
        manifest.map_err(|FormatError(cause)| reject(cause))
    }

    /// Returns the packs of `template` for a VM with `geometry`.
    pub(crate) async fn read_template_packs(
        &self,
        template: Option<&SnapshotRef>,
        geometry: Geometry,
    ) -> Result<Vec<PackPages>, RestoreError> {
        let Some(template) = template else { return Ok(Vec::new()) };
        let (manifest, _) = self.read_template_manifest(template, Some(geometry), None).await?;
        Ok(PackPages::from_manifest(&manifest, &template.origin))
    }

    /// Like [`Self::read_encoded_manifest`], for a template.
    pub(crate) async fn read_template_manifest(
        &self,
        template: &SnapshotRef,
        geometry: Option<Geometry>,
        copy: Option<Bytes>,
    ) -> Result<(Manifest, Bytes), RestoreError> {
        let (manifest, data) = self.read_encoded_manifest(template, geometry, copy).await?;
        if manifest.template.is_some() {
            let key = self.engine.keys.format_manifest_key(template);
            return Err(RestoreError::Incompatible(format!("template {key} has a template")));
        }
        Ok((manifest, data))
    }

    /// Plans, one pack at a time, the range reads that fetch the pages of `sources`.
    pub(crate) fn plan_reads<'a>(
        &self,
        sources: &'a [PackPages],
    ) -> impl Iterator<Item = (&'a PackPages, FrameRead)> + Send + use<'a> {
        let max_gap_bytes = MAX_GAP_FRAMES * u64::from(self.engine.config.frame_bytes);
        sources.iter().flat_map(move |source| {
            let reads = source.pack.plan_reads(&source.pages, max_gap_bytes);
            std::iter::repeat(source).zip(reads)
        })
    }

    /// Returns the contents of `read.pages`, concatenated.
    pub(crate) async fn read_pages(
        &self,
        source: &PackPages,
        read: &FrameRead,
    ) -> Result<(Bytes, Reservation), RestoreError> {
        self.read_fetched_pages(source, read, None).await
    }

    /// Like [`Self::read_pages`], but returns `None` unless the cache, or a download that waits for
    /// its install, holds the range intact.
    pub(crate) async fn read_cached_pages(
        &self,
        source: &PackPages,
        read: &FrameRead,
    ) -> Option<(Bytes, Reservation)> {
        let target = self.create_read_target(source, read);
        let hashes = self.load_cached_page_hashes(source).await?;
        let decode = Arc::new(create_page_decoder(source, read, Some(hashes)));
        let download = self.engine.io.downloads.find_range(&target.key, &target.range);
        self.read_local_copy(&target, download, &decode).await
    }

    pub(crate) fn create_read_target(&self, source: &PackPages, read: &FrameRead) -> ReadTarget {
        let output_bytes = read.pages.len() * u64::from(source.pack.layout.page_bytes);
        ReadTarget {
            writer: source.writer.clone(),
            key: self.format_pack_key(source),
            range: read.byte_range.clone(),
            output_bytes,
            work: CpuWork::Decompress(output_bytes),
        }
    }
}
