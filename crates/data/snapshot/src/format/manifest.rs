//! Manifests: where each page of a snapshot is.
//!
//! A page comes from the pack in which it is live. Otherwise it is zero if it is in `zero_pages`,
//! and else it is the template's page.

use std::collections::BTreeMap;
use std::ops::BitOr;
use std::sync::Arc;

use bytes::Bytes;
use roaring::RoaringBitmap;
use sandplane_lifecycle::{
    ManifestDigest, PackLocation, RecordHint, SessionId, SessionLineage, SnapshotId,
    SnapshotOrigin, SnapshotRef,
};
use sandplane_testpoint::is_bug_planted;
use sandplane_vm::{Device, Geometry};
use serde::{Deserialize, Serialize};

use super::address::{is_within, validate_geometry};
use super::history::{AccessHistory, MAX_PERIODS};
use super::pack::Pack;
use super::{FormatError, decode_value, encode_record, ensure, split_header};

pub(crate) const MAGIC: &[u8; 4] = b"SPMF";
/// The version that appends an [`AccessHistory`] to the other fields.
const HISTORY_VERSION: u8 = 3;
/// The version that appends a [`SessionLineage`] to the history.
const LINEAGE_VERSION: u8 = 4;
/// The version that makes the lineage optional, and appends the [`PackOwners`] and the rollback hint.
const OWNER_VERSION: u8 = 5;
pub(crate) const MAX_WORKING_SET_PACKS: usize = ManifestDigest::MAX_WORKING_SET_PACKS;

/// Each other session that owns packs of a manifest, with the indexes of those packs.
type PackOwners = BTreeMap<SessionId, Vec<u32>>;

/// A pack from which a snapshot takes at least one page.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct PackEntry {
    /// The session that wrote the pack, if that is not the manifest's. Encoded in [`PackOwners`].
    #[serde(skip)]
    pub(crate) owner: Option<SessionId>,
    /// The owner's capture that wrote the pack. `None` in a template's manifest.
    pub(crate) writer: Option<SnapshotId>,
    pub(crate) pack: Arc<Pack>,
    /// The pack's pages that are not part of the snapshot. The others are live.
    pub(crate) obsolete_pages: RoaringBitmap,
    /// Whether a restore fetches the whole pack together with the manifest.
    pub(crate) is_working_set: bool,
}

/// The root object of a snapshot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub(crate) geometry: Geometry,
    /// The source of the pages that it does not define. A rewrite has none.
    pub(crate) template: Option<SnapshotRef>,
    /// Pages of the template that are zero in this snapshot.
    pub(crate) zero_pages: RoaringBitmap,
    /// The pages that the guest is predicted to access first after a restore, wherever they are.
    pub(crate) working_set: RoaringBitmap,
    pub(crate) packs: Vec<PackEntry>,
    pub(crate) device_state: Bytes,
    /// Encoded after the other fields. Empty in a manifest of version 2.
    #[serde(skip)]
    pub(crate) history: AccessHistory,
    /// Encoded after the history. A template's manifest has none.
    #[serde(skip)]
    pub(crate) lineage: Option<SessionLineage>,
    /// The rollback that continued on the captured VM. Encoded last.
    #[serde(skip)]
    pub(crate) rollback_hint: Option<Box<RecordHint>>,
}

impl PackEntry {
    pub(crate) fn compute_live_pages(&self) -> RoaringBitmap {
        &self.pack.layout.pages - &self.obsolete_pages
    }

    /// Returns the pack's writer, given the origin of the manifest that holds this entry.
    pub(crate) fn resolve_writer(&self, origin: &SnapshotOrigin) -> SnapshotOrigin {
        match (origin, self.writer) {
            (SnapshotOrigin::Session { session, .. }, Some(id)) => SnapshotOrigin::Session {
                session: self.owner.as_ref().unwrap_or(session).clone(),
                id,
            },
            _ => origin.clone(),
        }
    }
}

impl Manifest {
    /// Uses the lowest version that can represent the manifest.
    pub(crate) fn encode(&self) -> Bytes {
        let mut owners = PackOwners::new();
        for (index, entry) in (0..).zip(&self.packs) {
            if let Some(owner) = &entry.owner {
                owners.entry(owner.clone()).or_default().push(index);
            }
        }
        Bytes::from(match &self.lineage {
            lineage if !owners.is_empty() || self.rollback_hint.is_some() => {
                let fields = (self, &self.history, lineage, owners, &self.rollback_hint);
                encode_record(MAGIC, OWNER_VERSION, &fields)
            }
            Some(lineage) => encode_record(MAGIC, LINEAGE_VERSION, &(self, &self.history, lineage)),
            None => encode_record(MAGIC, HISTORY_VERSION, &(self, &self.history)),
        })
    }

    /// Like [`Self::encode`], but drops the history, which is only a hint, if the result would exceed
    /// `max_bytes`.
    pub(crate) fn encode_within(&mut self, max_bytes: u64) -> Bytes {
        let data = self.encode();
        if data.len() as u64 <= max_bytes {
            return data;
        }
        drop(data);
        self.history = AccessHistory::default();
        self.encode()
    }

    /// Returns the digest of this manifest, whose encoding is `data`.
    pub(crate) fn create_digest(&self, data: &[u8]) -> ManifestDigest {
        let locate_pack = |entry: &PackEntry| {
            let (start, end) = (entry.pack.index_length, entry.pack.length().try_into().ok()?);
            Some(PackLocation { writer: entry.writer?, id: entry.pack.id, start, end })
        };
        let entries =
            self.packs.iter().filter(|entry| entry.is_working_set && entry.owner.is_none());
        ManifestDigest {
            length: data.len() as u64,
            hash: blake3::hash(data).into(),
            working_set: entries.filter_map(locate_pack).take(MAX_WORKING_SET_PACKS).collect(),
        }
    }

    pub(crate) fn decode(data: &[u8]) -> Result<Self, FormatError> {
        let (version, body) = split_header(MAGIC, OWNER_VERSION, data)?;
        let (mut manifest, mut rest) = decode_value::<Self>(body)?;
        if version >= HISTORY_VERSION {
            (manifest.history, rest) = decode_value(rest)?;
        }
        if version == LINEAGE_VERSION {
            (manifest.lineage, rest) =
                decode_value(rest).map(|(lineage, rest)| (Some(lineage), rest))?;
        }
        if version >= OWNER_VERSION {
            let owners;
            ((manifest.lineage, owners, manifest.rollback_hint), rest) = decode_value(rest)?;
            manifest.assign_owners(owners)?;
        }
        ensure!(rest.is_empty(), "{} bytes follow the manifest", rest.len());
        manifest.validate()?;
        Ok(manifest)
    }

    fn assign_owners(&mut self, owners: PackOwners) -> Result<(), FormatError> {
        for (owner, indexes) in owners {
            for index in indexes {
                let entry = self.packs.get_mut(index as usize);
                ensure!(
                    entry.is_some_and(|entry| {
                        entry.writer.is_some() && entry.owner.replace(owner.clone()).is_none()
                    }),
                    "pack {index} of session {owner} is missing, has no writer or has two owners"
                );
            }
        }
        Ok(())
    }

    fn validate(&self) -> Result<(), FormatError> {
        validate_geometry(self.geometry)?;
        let period_count = self.history.periods.len();
        ensure!(period_count <= MAX_PERIODS, "{period_count} periods; the limit is {MAX_PERIODS}");
        let session_template = self.lineage.as_ref().and_then(|it| it.template.as_ref());
        ensure!(
            self.template.iter().chain(session_template).all(|it| it.snapshot_id().is_none()),
            "the template reference names a session's snapshot"
        );
        let mut definition_count = self.zero_pages.len();
        for (index, entry) in self.packs.iter().enumerate() {
            entry.pack.validate()?;
            let layout = &entry.pack.layout;
            let page_bytes = self.geometry.page_bytes;
            ensure!(layout.page_bytes == page_bytes, "pack {index} has another page size");
            definition_count += layout.pages.difference_len(&entry.obsolete_pages);
        }
        let defined_pages = self.compute_stored_pages() | &self.zero_pages;
        ensure!(defined_pages.len() == definition_count, "a page is defined twice");
        ensure!(is_within(&defined_pages, self.geometry), "a page is beyond the end of its device");
        Ok(())
    }

    /// Returns the pages that are live in any pack.
    pub(crate) fn compute_stored_pages(&self) -> RoaringBitmap {
        // `MultiOps::union` would allocate 8 KiB for each container that two packs share.
        self.packs
            .iter()
            .map(PackEntry::compute_live_pages)
            .fold(RoaringBitmap::new(), BitOr::bitor)
    }

    /// Returns the pages that do not come from the template, given those that are live in a pack.
    pub(crate) fn compute_overridden_pages(&self, stored_pages: &RoaringBitmap) -> RoaringBitmap {
        match is_bug_planted("r15_zero_page_reads_template") {
            true => stored_pages.clone(),
            false => stored_pages | &self.zero_pages,
        }
    }

    /// Checks that the snapshot can be the contents of a VM with `geometry`, whose devices may be
    /// larger.
    pub(crate) fn check_fit(&self, geometry: Geometry) -> Result<(), FormatError> {
        let own = self.geometry;
        let is_large_enough = |device| own.device_bytes(device) <= geometry.device_bytes(device);
        ensure!(
            own.page_bytes == geometry.page_bytes && Device::ALL.into_iter().all(is_large_enough),
            "the snapshot's {own:?} does not fit the VM's {geometry:?}"
        );
        Ok(())
    }
}
