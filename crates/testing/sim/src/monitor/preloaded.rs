//! The truth about a session that was preloaded as idle.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use sandplane_lifecycle::{ClusterId, ManifestDigest, SavedSnapshot, Session};
use sandplane_vm::Geometry;
use sandplane_vm_sim::SimVm;

use super::Monitor;
use super::restore::restore_reference_vm;
use super::truth::{Contents, SessionTruth, VerifiedSnapshot};

/// The result of restoring one preloaded snapshot, which many sessions share.
pub(super) struct PreloadedSnapshot {
    pub(super) vm: Arc<SimVm>,
    contents: Contents,
    keys: BTreeSet<String>,
    /// The prefix of `keys`, which is that of the session for which it was restored.
    first_prefix: String,
}

pub(super) type PreloadedSnapshots = BTreeMap<ManifestDigest, PreloadedSnapshot>;

impl Monitor {
    /// Returns the truth about a session before its first change: nothing, or its preloaded
    /// snapshot. The history checker compares that with the generated contents.
    pub(super) fn load_initial_truth(
        &self,
        preloaded: &mut PreloadedSnapshots,
        cluster: &ClusterId,
        record: Option<&Session>,
    ) -> SessionTruth {
        let restore_saved = |record: &Session| {
            let SavedSnapshot { id, snapshot, .. } = record.saved()?;
            let prefix = sandplane_snapshot::format_session_prefix(cluster, record.id());
            let PreloadedSnapshot { contents, keys, first_prefix, .. } =
                preloaded.entry(snapshot.manifest.clone()).or_insert_with(|| {
                    let geometry =
                        Geometry { size: record.spec().size, page_bytes: self.page_bytes };
                    // Until now, deleting any of the session's objects was a violation.
                    let (vm, keys) = restore_reference_vm(&self.store, cluster, snapshot, geometry)
                        .expect("a preloaded snapshot is intact");
                    PreloadedSnapshot {
                        contents: Contents::read(&vm),
                        vm,
                        keys,
                        first_prefix: prefix.clone(),
                    }
                });
            let convert_key = |key: &String| match key.strip_prefix(first_prefix.as_str()) {
                Some(name) => [&prefix, name].concat(),
                None => key.clone(),
            };
            let keys = Arc::new(keys.iter().map(convert_key).collect());
            Some(VerifiedSnapshot { id: *id, contents: *contents, keys })
        };
        let saved = record.and_then(restore_saved);
        let captures = saved.iter().map(|saved| (saved.id, saved.contents)).collect();
        SessionTruth { captures, saved, ..SessionTruth::default() }
    }
}
