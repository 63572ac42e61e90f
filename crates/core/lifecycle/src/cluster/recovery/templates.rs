//! The builds that an import finds through the sessions that use them.

use std::sync::Arc;

use sandplane_testpoint::is_bug_planted;

use crate::cluster::transaction::Transaction;
use crate::{SnapshotOrigin, SnapshotRef, Template, VmSize};

impl Transaction<'_> {
    /// Returns the build that a manifest or a VM names, and registers it. It gets no tag, because only the
    /// log shows which tags select it.
    pub(crate) fn recover_build(
        &mut self,
        snapshot: SnapshotRef,
        size: VmSize,
    ) -> Option<Arc<Template>> {
        if !self.state.has_version6_rules() || is_bug_planted("r14_import_names_build_by_template")
        {
            return self.recover_template(snapshot, size);
        }
        let SnapshotOrigin::Template { name, upload_id, .. } = &snapshot.origin else {
            return None;
        };
        let is_abandoned = self.state.is_upload_abandoned(name, *upload_id);
        // The build with the template's own name would have the default tag.
        let name = format!("{name:.100}.{upload_id:016x}").parse().ok()?;
        let build = Arc::new(Template { name, size, snapshot });
        let mut builds = self.state.templates.values();
        if let Some(known) =
            builds.find(|known| (known.size, &known.snapshot) == (size, &build.snapshot))
        {
            return Some(known.clone());
        }
        if !is_abandoned {
            self.state.templates.entry(build.name.clone()).or_insert_with(|| build.clone());
        }
        Some(build)
    }
}
