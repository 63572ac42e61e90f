//! The fields that most sessions do not use. They are allocated only for a session that uses one.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use sandplane_encoding::Numbered;

use super::drain::DeferredDrain;
use super::expiry::SessionExpiry;
use super::network::SessionNetwork;
use crate::cluster::{archive, catalog, integrity, placement, recovery};
use crate::{CallId, ExitReason, Generation, Incarnation, PriorityClass, Session};

#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub(crate) struct SessionExtension {
    #[tag(1)]
    pub(crate) placement: placement::SessionFields,
    #[tag(2)]
    pub(crate) integrity: integrity::SessionFields,
    #[tag(3)]
    pub(crate) recovery: recovery::SessionFields,
    #[tag(60)]
    pub(crate) rollback: super::rollback_policy::SessionFields,
    #[tag(4)]
    pub(crate) idle_timeout_generation: Generation,
    /// Number of guest reboots in all VMs of the session.
    #[tag(5)]
    pub(crate) reboot_count: u64,
    #[tag(6)]
    pub(crate) last_vm: VmStatus,
    /// The call of the latest resume that raised the epoch, if it named one.
    #[tag(7)]
    pub(crate) resume_request_id: Option<CallId>,
    /// The `idle_timeout_generation` of the latest update. Unlike that, a restore does not raise it.
    #[tag(8)]
    pub(crate) idle_timeout_version: Generation,
    /// The cluster's `retention_time` when a leader first found the record removable.
    #[tag(9)]
    pub(crate) removable_since: Option<Duration>,
    /// Concerns the activated VM.
    #[tag(10)]
    pub(crate) deferred_drain: Option<DeferredDrain>,
    #[tag(11)]
    pub(crate) archive: archive::SessionFields,
    #[tag(12)]
    pub(crate) max_unsaved_age: Option<Duration>,
    #[tag(13)]
    pub(crate) max_unsaved_age_generation: Generation,
    #[tag(20)]
    pub(crate) network: SessionNetwork,
    #[tag(21)]
    pub(crate) expiry: SessionExpiry,
    #[tag(30)]
    pub(crate) catalog: catalog::SessionFields,
    #[tag(50)]
    pub(crate) migration: super::migration::SessionFields,
    #[tag(40)]
    pub(crate) priority: PriorityClass,
    /// Set once one of them has been updated.
    #[tag(70)]
    pub(crate) initial_settings: Option<Arc<super::repeats::InitialSettings>>,
}

/// What hosts reported about the latest activated VM.
#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub(crate) struct VmStatus {
    #[tag(1)]
    pub(crate) reboot_count: u64,
    /// The latest incarnation that searched for the VM and did not find it.
    #[tag(2)]
    pub(crate) absent_in: Option<Incarnation>,
    /// Whether an operator has stated that its machine is off, and it has not been reported since.
    #[tag(60)]
    pub(crate) is_confirmed_lost: bool,
    /// Whether the VM must rewrite its pages because the template may be damaged.
    #[tag(3)]
    pub(crate) is_template_suspect: bool,
    #[tag(4)]
    pub(crate) exit_reason: Option<ExitReason>,
}

impl Session {
    pub(crate) fn extension(&self) -> &SessionExtension {
        static DEFAULT: LazyLock<SessionExtension> = LazyLock::new(SessionExtension::default);
        self.extension.as_deref().unwrap_or(&DEFAULT)
    }

    pub(crate) fn extension_mut(&mut self) -> &mut SessionExtension {
        Arc::make_mut(self.extension.get_or_insert_default())
    }

    /// Returns the version of its idle timeout.
    pub fn idle_timeout_generation(&self) -> Generation {
        self.extension().idle_timeout_generation
    }

    /// Returns the generation of the latest update of its idle timeout, which a restore does not raise.
    pub fn idle_timeout_version(&self) -> Generation {
        self.extension().idle_timeout_version
    }

    /// Returns the number of times that its guest booted again from its disk.
    pub fn reboot_count(&self) -> u64 {
        self.extension().reboot_count
    }

    /// Returns why its latest activated VM exited, if the driver reported a cause.
    pub fn exit_reason(&self) -> Option<&str> {
        self.extension().last_vm.exit_reason.as_ref().map(ExitReason::as_str)
    }
}
