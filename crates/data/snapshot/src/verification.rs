//! Checking stored objects as a whole.

use sandplane_lifecycle::SnapshotRef;
use sandplane_runtime::CpuWork;

use crate::format::pack::verify_pack;
use crate::read::ReadTarget;
use crate::store::reader::PackPages;
use crate::store::requests::Operation;
use crate::{RestoreError, SnapshotEngine};

impl SnapshotEngine {
    /// Checks every byte of `snapshot`'s manifest and packs, and returns their total length.
    ///
    /// Unlike [`Self::verify`] it reads pack indexes and obsolete pages, and not the template,
    /// which many snapshots share.
    pub async fn verify_objects(&self, snapshot: &SnapshotRef) -> Result<u64, RestoreError> {
        let operation = Operation::new(&self.shared);
        let manifest = operation.read_manifest(snapshot, None).await?;
        let sources = PackPages::from_manifest(&manifest, &snapshot.origin);
        let jobs = sources.into_iter().map(|source| operation.verify_whole_pack(source));
        let lengths = operation.run_concurrently(jobs).await?;
        Ok(snapshot.manifest.length + lengths.iter().sum::<u64>())
    }
}

impl Operation<'_> {
    pub(crate) async fn verify_whole_pack(&self, source: PackPages) -> Result<u64, RestoreError> {
        let (id, length) = (source.pack.id, source.pack.length());
        let target = ReadTarget {
            key: self.format_pack_key(&source),
            writer: source.writer,
            range: 0..length,
            output_bytes: 0,
            work: CpuWork::Serialize(length),
        };
        self.read_verified(target, move |data| verify_pack(id, data)).await?;
        Ok(length)
    }
}
