//! The states that the API reports.

use serde::{Deserialize, Serialize};

macro_rules! define_states {
    ($(
        $(#[$doc:meta])* $name:ident { $($(#[$variant_doc:meta])* $variant:ident = $text:literal,)* }
    )*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub enum $name {
            $($(#[$variant_doc])* #[serde(rename = $text)] $variant,)*
        }

        impl $name {
            /// Every value.
            pub const ALL: &[Self] = &[$(Self::$variant),*];

            /// Returns the value's name in the API.
            pub fn as_str(self) -> &'static str {
                match self {
                    $(Self::$variant => $text,)*
                }
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.pad(self.as_str())
            }
        }
    )*};
}

define_states! {
    /// Who gives the consent to a session's rollbacks.
    RollbackPolicy {
        /// Each resume that needs one, with `allow_rollback`.
        Manual = "manual",
        /// Its owner has given it in advance.
        Automatic = "automatic",
    }

    /// Which sessions yield when requests or VMs must be refused or evicted. In ascending order.
    #[derive(Default)]
    PriorityClass {
        /// Nobody waits for it.
        Batch = "batch",
        /// A person waits for it.
        #[default]
        Interactive = "interactive",
    }

    /// State of a session.
    SessionState {
        /// A host is restoring a VM, which does not run yet.
        Resuming = "resuming",
        /// A VM serves the current binding.
        Active = "active",
        /// The VM is being saved and is kept until its snapshot is recorded.
        Evicting = "evicting",
        /// The session is a saved snapshot.
        Idle = "idle",
        /// The lease of the VM's host has expired. The VM is frozen and kept.
        Unreachable = "unreachable",
        /// The session cannot be resumed.
        Dead = "dead",
    }

    /// Why a session is dead.
    DeadReason {
        /// A client deleted it.
        Deleted = "deleted",
        /// Its saved snapshot is corrupt or missing, and no VM can rewrite it. A resume that finds
        /// the snapshot intact again revives the session.
        SnapshotCorrupt = "snapshot_corrupt",
        /// Its VM exited before the first save.
        VmExited = "vm_exited",
        /// Its host was lost before the first save. The session revives if the host returns.
        HostLost = "host_lost",
        /// Its host cannot read all unsaved pages of its VM, and it has no snapshot to roll back to. A
        /// resume returns to that VM, and the session also revives if a later attempt saves it.
        VmUnsavable = "vm_unsavable",
    }

    /// State of a host.
    HostState {
        /// Accepts new VMs.
        Ready = "ready",
        /// Evicts its VMs and accepts none.
        Draining = "draining",
        /// All of its VMs are saved and destroyed.
        Drained = "drained",
        /// Silent for `suspect_timeout`. Its VMs keep serving, and it accepts none.
        Suspect = "suspect",
        /// Its lease has expired and its VMs are frozen.
        Expired = "expired",
        /// Silent for `host_lost_timeout`, or confirmed lost by an operator.
        Lost = "lost",
    }

    /// Whether a host can carry out restores. An unhealthy host gets a new VM only if the request
    /// names it or no healthy host has room.
    #[derive(Default)]
    HostHealth {
        /// No problem is known.
        #[default]
        Healthy = "healthy",
        /// It did not answer the leader while other hosts did.
        Unresponsive = "unresponsive",
        /// Its requests to the object store fail or make no progress.
        StoreUnreachable = "store_unreachable",
        /// Its data directory has almost no free space.
        DiskFull = "disk_full",
        /// It failed a restore that another host completed, or that ran out of placements.
        RestoreFailed = "restore_failed",
        /// A write to its data directory does not complete.
        DiskStalled = "disk_stalled",
        /// The object store denies its writes.
        WriteDenied = "write_denied",
        /// The driver or the VM of a restore has stopped completing operations.
        DriverStalled = "driver_stalled",
    }
}

impl HostHealth {
    /// Returns whether the host cannot save sessions because of the object store.
    pub fn is_store_fault(self) -> bool {
        matches!(self, Self::StoreUnreachable | Self::WriteDenied)
    }
}

define_states! {
    /// The request or report behind an event in a session's history.
    EventCause {
        /// A client created the session.
        Create = "create",
        /// A client resumed it, or sent a guest request through a coordinator.
        Resume = "resume",
        /// A client resumed it with `allow_rollback`.
        Rollback = "rollback",
        /// A client evicted it.
        Evict = "evict",
        /// A client requested a checkpoint.
        Checkpoint = "checkpoint",
        /// A client deleted it.
        Delete = "delete",
        /// A replica proposed to delete its unreachable objects.
        Collection = "collection",
        /// An operator drained its host.
        Drain = "drain",
        /// Its host's agent started.
        AgentStarted = "agent_started",
        /// Its host was silent for `suspect_timeout`.
        HostSuspect = "host_suspect",
        /// Its host was silent for `lease_duration`.
        LeaseExpired = "lease_expired",
        /// Its host was silent for `host_lost_timeout`, or was confirmed lost.
        HostLost = "host_lost",
        /// Its host was heard again.
        HostReturned = "host_returned",
        /// The cluster was restored from a backup.
        BackupRestored = "backup_restored",
        /// Its host restored the VM.
        VmRestored = "vm_restored",
        /// Its host could not restore the VM.
        RestoreFailed = "restore_failed",
        /// The leader moved the restore away from an unhealthy host.
        RestoreMoved = "restore_moved",
        /// Its host applied the binding.
        VmServing = "vm_serving",
        /// The VM had no activity for the idle timeout.
        IdleTimeout = "idle_timeout",
        /// The VM was used after it was reported idle.
        EvictionRefused = "eviction_refused",
        /// Its host stored a snapshot.
        SnapshotSaved = "snapshot_saved",
        /// An agent found the VM.
        VmFound = "vm_found",
        /// The VM's process ended.
        VmExited = "vm_exited",
        /// Its host destroyed a retired VM.
        VmDestroyed = "vm_destroyed",
        /// The guest booted again from its disk.
        GuestRebooted = "guest_rebooted",
        /// An agent searched for the VM and did not find it.
        VmAbsent = "vm_absent",
        /// A host, an operator or a resume requested a verification of the saved snapshot.
        VerificationRequested = "verification_requested",
        /// A coordinator could restore the saved snapshot.
        SnapshotIntact = "snapshot_intact",
        /// A coordinator found the saved snapshot damaged.
        SnapshotCorrupt = "snapshot_corrupt",
        /// Any other command.
        Other = "other",
        /// A host could not read the VM's unsaved pages.
        VmUnsavable = "vm_unsavable",
        /// Other requests found no host, and the VM was among the least recently used.
        CapacityPressure = "capacity_pressure",
        /// Its running VM moved to another host, or that was attempted.
        Migration = "migration",
    }
}

#[allow(clippy::derivable_impls, reason = "the macro derives the traits of every state")]
impl Default for RollbackPolicy {
    fn default() -> Self {
        Self::Manual
    }
}
