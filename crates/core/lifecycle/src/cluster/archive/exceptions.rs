//! The list of what does not wait for the archived log (R29). Whatever it omits waits.

use crate::{
    CatalogCommand, Command, HostCommand, IntegrityCommand, PlacementCommand, SessionCommand,
    SessionId, VmEvent,
};

/// The effects of a command that wait until its entry is archived.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ArchiveWait {
    /// Whether its proposer learns of its acceptance only then.
    pub delays_reply: bool,
    /// Whether the VMs of the sessions that it changes are frozen until then.
    pub delays_vms: bool,
}

impl Command {
    /// Returns the session whose timeout the command extends or cancels. The reply waits for the archive
    /// if that timeout [may delete](crate::Session::may_delete_on_timeout) the session.
    pub fn get_timeout_session(&self) -> Option<&SessionId> {
        match self {
            Self::Session(
                SessionCommand::Evict(session, _)
                | SessionCommand::UpdateIdleTimeout { session, .. },
            ) => Some(session),
            _ => None,
        }
    }

    /// Returns what waits for the command's entry. Whatever it returns, a retirement, a recorded snapshot,
    /// the activation of a rollback and the start of a lease have their own waits.
    pub fn get_archive_wait(&self) -> ArchiveWait {
        let (delays_reply, delays_vms) = match self {
            // A recovery learns of these from the hosts, or loses no data without them.
            Self::Session(
                SessionCommand::Resume(..)
                | SessionCommand::Evict(..)
                | SessionCommand::ForceDrainEviction(..)
                | SessionCommand::Checkpoint(..)
                | SessionCommand::StartRetention(_)
                | SessionCommand::PostponeExpiry(_)
                | SessionCommand::UpdateIdleTimeout { .. },
            )
            | Self::Host(
                HostCommand::Register(_)
                | HostCommand::Report { .. }
                | HostCommand::ReportInventory { .. }
                | HostCommand::DegradeLease { .. }
                | HostCommand::RenewLease(_)
                | HostCommand::RecordSilence { .. },
            )
            | Self::Placement(
                PlacementCommand::SetHostHealth { .. }
                | PlacementCommand::Migrate { .. }
                | PlacementCommand::EvictEarly { .. }
                | PlacementCommand::MoveRestore { .. },
            )
            | Self::Integrity(
                IntegrityCommand::RequestVerification(_)
                | IntegrityCommand::RecordVerification { .. },
            )
            | Self::Catalog(
                CatalogCommand::ReportTemplateDamage(_) | CatalogCommand::ClearTemplateDamage(..),
            )
            | Self::Archive(_) => (false, false),
            // These only freeze VMs, or move restores.
            Self::Host(
                HostCommand::SetDraining { .. }
                | HostCommand::ClaimDrain(..)
                | HostCommand::Remove(..)
                | HostCommand::ConfirmLost(..),
            ) => (true, false),
            Self::Session(
                SessionCommand::UpdateMaxUnsavedAge { .. }
                | SessionCommand::UpdateRollbackPolicy { .. }
                | SessionCommand::UpdateExpiryPolicy { .. },
            ) => (true, false),
            // A VM may follow a policy that a recovery then loses, unless a client was told so.
            Self::Session(SessionCommand::UpdateNetworkPolicy { .. }) => (true, false),
            // The reply to a create waits for its VM, and that to a fork once it has started the restores.
            // The others begin or continue the archive.
            Self::Session(SessionCommand::Create(..))
            | Self::Catalog(CatalogCommand::Fork(_))
            | Self::Initialize(_)
            | Self::UpgradeRules(_)
            | Self::Store(_)
            | Self::Recovery(_) => (false, true),
            _ => (true, true),
        };
        ArchiveWait { delays_reply, delays_vms }
    }
}

impl VmEvent {
    /// Returns [`ArchiveWait::delays_vms`] of the event's report.
    pub(crate) fn delays_vms(&self) -> bool {
        !matches!(
            self,
            Self::Restored
                | Self::RestoreFailed(_)
                | Self::Serving
                | Self::Idle { .. }
                | Self::EvictionRefused(_)
                | Self::SnapshotStored(_)
                | Self::Present
                | Self::Located
                | Self::Absent
                | Self::Exited
                | Self::ExitedWithReason(_)
                | Self::Exiting
                | Self::Destroyed { .. }
                | Self::DamageFound
                | Self::Rebooted { .. }
                | Self::DrainReady
                | Self::Unsavable
                | Self::Departing { .. }
                | Self::MigrationStalled(_)
                | Self::MigrationTooSlow(_)
        )
    }
}
