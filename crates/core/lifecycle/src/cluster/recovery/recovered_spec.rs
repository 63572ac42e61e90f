//! Rebuilding a session's parameters from a manifest or from a VM.

use std::sync::Arc;

use sandplane_testpoint::{is_bug_planted, record_coverage};
use serde::{Deserialize, Serialize};

use crate::cluster::session::transitions::validate_idle_timeout;
use crate::cluster::transaction::Transaction;
use crate::{
    Generation, HostId, Session, SessionLineage, SessionSpec, SnapshotRef, VmPlatform, VmSize,
};

/// The platform of a session that has no template in its record.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum RecoveredPlatform {
    #[default]
    StandIn,
    /// Nothing that was found names it. Any host may try, and only the right kind can load the
    /// snapshot's device state.
    Unknown,
    Known(VmPlatform),
}

impl From<Option<VmPlatform>> for RecoveredPlatform {
    fn from(platform: Option<VmPlatform>) -> Self {
        platform.map_or(Self::StandIn, Self::Known)
    }
}

impl Session {
    /// Returns the platform of its VMs, or `None` for stand-in VMs and for an unknown platform.
    pub(crate) fn get_platform(&self) -> Option<&VmPlatform> {
        match &self.extension().recovery.platform {
            RecoveredPlatform::Known(platform) => Some(platform),
            _ => self.spec.get_platform(),
        }
    }

    pub(crate) fn is_platform_unknown(&self) -> bool {
        self.extension().recovery.platform == RecoveredPlatform::Unknown
    }

    /// Drops the parameters that belong to another create of this id.
    pub(crate) fn reset_spec(&mut self, size: VmSize) {
        self.spec = Arc::new(SessionSpec { size, template: None, metadata: Default::default() });
        self.idle_timeout = None;
        self.extension_mut().idle_timeout_version = Generation::default();
        self.extension_mut().recovery.platform = RecoveredPlatform::Unknown;
    }
}

impl Transaction<'_> {
    /// Adds what a manifest or a VM of `size` shows to the record. `page_source` is the template from
    /// which it takes pages, which is all that one without a `lineage` shows.
    pub(crate) fn apply_lineage(
        &mut self,
        session: &mut Session,
        size: VmSize,
        lineage: Option<&SessionLineage>,
        page_source: Option<&SnapshotRef>,
    ) {
        let lineage = lineage.filter(|_| !is_bug_planted("r14_restore_ignores_lineage"));
        if let Some(lineage) = lineage.filter(|it| it.first_epoch > session.first_epoch) {
            record_coverage("first_epoch_recovered");
            session.first_epoch = lineage.first_epoch;
            session.saved.take_if(|saved| saved.id.vm.0 < lineage.first_epoch.0);
            session.reset_spec(size);
        }
        let version = session.extension().idle_timeout_version;
        // The backup can be newer than the capture.
        if let Some(lineage) = lineage.filter(|it| {
            it.idle_timeout_version >= version && validate_idle_timeout(it.idle_timeout).is_ok()
        }) {
            session.idle_timeout = lineage.idle_timeout;
            session.extension_mut().idle_timeout_version = lineage.idle_timeout_version;
        }
        let found_template = lineage.and_then(|it| it.template.as_ref()).or(page_source);
        let template = match found_template {
            Some(template) => self.recover_build(template.clone(), size),
            None => session.spec.template.clone(),
        };
        let platform = &mut session.extension_mut().recovery.platform;
        match lineage {
            _ if template.is_some() => *platform = RecoveredPlatform::default(),
            Some(lineage)
                if lineage.platform.is_some() || *platform == RecoveredPlatform::Unknown =>
            {
                *platform = lineage.platform.clone().into();
            }
            _ => {}
        }
        let metadata = match lineage {
            Some(lineage) if session.spec.metadata.is_empty() => lineage.metadata.clone().into(),
            _ => session.spec.metadata.clone(),
        };
        let spec = SessionSpec { size, template, metadata };
        session.spec = self.state.shared_specs.share_spec(Arc::new(spec), &self.state.templates);
    }

    /// Gives a session whose record names no platform that of `host`, which has a VM of it.
    pub(crate) fn learn_platform(&self, session: &mut Session, host: &HostId) {
        if session.spec.template.is_none() && session.get_platform().is_none() {
            let platform = self.state.hosts[host].platform.clone().into();
            if session.extension().recovery.platform != platform {
                session.extension_mut().recovery.platform = platform;
            }
        }
    }
}
