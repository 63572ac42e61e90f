//! The commands on the health of hosts and the placement of restores.

use std::time::Duration;

use sandplane_encoding::Numbered;

use crate::cluster::command::SubjectCommand;
use crate::cluster::transaction::Transaction;
use crate::{
    Candidate, ClusterState, Epoch, EventCause, HostFaults, HostId, Incarnation, Refusal,
    SessionId, VmId,
};

/// A command on the health of hosts and the placement of restores.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub enum PlacementCommand {
    /// Records the leader's observation of a host. It affects only later placements.
    #[tag(1)]
    SetHostHealth {
        /// The host.
        #[tag(1, required)]
        host: HostId,
        /// The incarnation that was observed.
        #[tag(2)]
        incarnation: Incarnation,
        /// All that the host has.
        #[tag(3)]
        faults: HostFaults,
    },
    /// Moves a restore that no request pinned to another host.
    #[tag(2)]
    MoveRestore {
        /// The session.
        #[tag(1, required)]
        session: SessionId,
        /// The VM that is expected to be starting.
        #[tag(2)]
        vm: VmId,
        /// The hosts among which the new one is chosen.
        #[tag(3)]
        targets: Vec<HostId>,
    },
    /// Evicts an active session before its idle timeout, because other requests find no host.
    #[tag(10)]
    EvictEarly {
        /// The session.
        #[tag(1, required)]
        session: SessionId,
        /// Its expected epoch.
        #[tag(2)]
        epoch: Epoch,
        /// The host refuses the eviction if the VM was used within this time.
        #[tag(3)]
        min_idle_time: Duration,
    },
    /// Starts to move a session's running VM to another host.
    #[tag(50)]
    Migrate {
        /// The session.
        #[tag(1, required)]
        session: SessionId,
        /// Its expected epoch.
        #[tag(2)]
        epoch: Epoch,
        /// The only host to which it may move.
        #[tag(3)]
        host: Option<HostId>,
        /// The hosts for the new VM, as ranked by the proposer.
        #[tag(4)]
        candidates: Vec<Candidate>,
    },
}

impl PlacementCommand {
    pub(crate) fn apply(self, transaction: &mut Transaction<'_>) -> Result<(), Refusal> {
        match self {
            Self::SetHostHealth { host, incarnation, faults } => {
                transaction.set_host_health(&host, incarnation, faults)
            }
            Self::EvictEarly { session, epoch, min_idle_time } => {
                transaction.evict_early(&session, epoch, min_idle_time)
            }
            Self::MoveRestore { session, vm, targets } => {
                transaction.move_restore(&session, vm, &targets)
            }
            Self::Migrate { session, epoch, host, candidates } => {
                transaction.migrate(&session, epoch, host.as_ref(), &candidates)
            }
        }
    }
}

impl SubjectCommand for PlacementCommand {
    fn get_cause(&self, _: &ClusterState) -> EventCause {
        match self {
            Self::EvictEarly { .. } => EventCause::CapacityPressure,
            Self::MoveRestore { .. } => EventCause::RestoreMoved,
            Self::Migrate { .. } => EventCause::Migration,
            Self::SetHostHealth { .. } => EventCause::Other,
        }
    }
}
