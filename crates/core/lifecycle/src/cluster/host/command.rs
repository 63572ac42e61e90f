//! The commands on hosts, their leases and their reports.

use std::collections::BTreeMap;
use std::time::Duration;

use sandplane_encoding::Numbered;

use crate::cluster::command::SubjectCommand;
use crate::cluster::transaction::Transaction;
use crate::{
    CallId, Candidate, Capacity, ClusterState, EventCause, Generation, HostId, Incarnation,
    LeaseId, LeaseState, RecoveryPhase, Refusal, RulesVersion, SessionId, Term, VmInventory,
    VmPlatform, VmReport, Zone,
};

/// A command on hosts, their leases and their reports.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub enum HostCommand {
    /// Commits a start of a host agent.
    #[tag(1)]
    Register(Registration),
    /// Applies what a host observed.
    #[tag(2)]
    Report {
        /// The reporting host.
        #[tag(1, required)]
        host: HostId,
        /// The reporting incarnation.
        #[tag(2)]
        incarnation: Incarnation,
        /// Wall time of the proposing replica in milliseconds since 1970, for display.
        #[tag(3)]
        unix_millis: i64,
        /// One event for each of some VMs.
        #[tag(4)]
        reports: Vec<VmReport>,
        /// The hosts for the replacement of each VM whose restore has failed.
        #[tag(10)]
        candidates: BTreeMap<SessionId, Vec<Candidate>>,
    },
    /// Records what a host has said about its VMs that have no assignment.
    #[tag(3)]
    ReportInventory {
        /// The reporting host.
        #[tag(1, required)]
        host: HostId,
        /// The reporting incarnation.
        #[tag(2)]
        incarnation: Incarnation,
        /// The report.
        #[tag(3, required)]
        inventory: VmInventory,
    },
    /// Drains or undrains a host.
    #[tag(4)]
    SetDraining {
        /// The host.
        #[tag(1, required)]
        host: HostId,
        /// The host's expected generation.
        #[tag(2)]
        generation: Generation,
        /// The new setting.
        #[tag(3)]
        is_draining: bool,
    },
    /// Drains a host at the given generation. Only a repeat with the same id is accepted, so that
    /// two clients never both believe that a drain is theirs.
    #[tag(5)]
    ClaimDrain(HostId, Generation, CallId),
    /// Records an operator's statement that a silent incarnation's machine is off.
    #[tag(6)]
    ConfirmLost(HostId, Incarnation),
    /// Records that a lease was silent for long enough to enter `state`.
    #[tag(7)]
    DegradeLease {
        /// The silent lease.
        #[tag(1, required)]
        lease: LeaseId,
        /// The term whose leader observed the silence. The command is void in any other.
        #[tag(2)]
        term: Term,
        /// The lease's new state.
        #[tag(3, required)]
        state: LeaseState,
    },
    /// Records that a host was heard again, and voids earlier `DegradeLease` commands.
    #[tag(8)]
    RenewLease(LeaseId),
    /// Records how long a lease has been silent, so that later leaders count on. No leader grants
    /// that generation afterwards.
    #[tag(9)]
    RecordSilence {
        /// The silent lease.
        #[tag(1, required)]
        lease: LeaseId,
        /// The term whose leader observed the silence. The command is void in any other.
        #[tag(2)]
        term: Term,
        /// The time for which no leader has granted the lease.
        #[tag(3)]
        silence: Duration,
    },
    /// Takes a lost host off the lists of the fleet, until it is heard again.
    #[tag(20)]
    Remove(HostId, Incarnation),
}

impl HostCommand {
    pub(crate) fn apply(
        self,
        transaction: &mut Transaction<'_>,
        term: Term,
    ) -> Result<(), Refusal> {
        match self {
            Self::Register(registration) => transaction.register_host(registration),
            Self::Report { host, incarnation, unix_millis, reports, candidates } => {
                transaction.apply_reports(&host, incarnation, unix_millis, reports, &candidates)
            }
            Self::ReportInventory { host, incarnation, inventory } => {
                transaction.record_inventory(&host, incarnation, inventory)
            }
            Self::SetDraining { host, generation, is_draining } => {
                transaction.set_draining(&host, generation, is_draining)
            }
            Self::ClaimDrain(host, generation, id) => {
                transaction.claim_drain(&host, generation, id)
            }
            Self::ConfirmLost(host, incarnation) => transaction.confirm_lost(&host, incarnation),
            Self::DegradeLease { term: observed_term, .. }
            | Self::RecordSilence { term: observed_term, .. }
                if observed_term != term =>
            {
                Err(Refusal::StaleObservation)
            }
            Self::DegradeLease { lease, state, .. } => transaction.degrade_lease(&lease, state),
            Self::Remove(host, incarnation) => transaction.remove_host(&host, incarnation),
            Self::RenewLease(lease) => transaction.renew_lease(&lease),
            Self::RecordSilence { lease, silence, .. } => {
                transaction.record_silence(&lease, silence)
            }
        }
    }
}

impl SubjectCommand for HostCommand {
    fn is_allowed_in(&self, phase: RecoveryPhase, rules: RulesVersion) -> bool {
        match self {
            Self::Register(_)
            | Self::DegradeLease { .. }
            | Self::RenewLease(_)
            | Self::RecordSilence { .. }
            | Self::ReportInventory { .. } => phase.admits_hosts(),
            Self::ConfirmLost(..) => {
                phase.awaits_evidence() || (phase.admits_hosts() && rules >= RulesVersion::Version4)
            }
            Self::Report { .. } => phase.admits_reports(),
            _ => false,
        }
    }

    fn get_cause(&self, _: &ClusterState) -> EventCause {
        match self {
            Self::Register(_) => EventCause::AgentStarted,
            Self::SetDraining { .. } | Self::ClaimDrain(..) => EventCause::Drain,
            Self::ConfirmLost(..) => EventCause::HostLost,
            Self::DegradeLease { state: LeaseState::Lost, .. } => EventCause::HostLost,
            Self::DegradeLease { state: LeaseState::Expired, .. } => EventCause::LeaseExpired,
            Self::DegradeLease { .. } => EventCause::HostSuspect,
            Self::RenewLease(_) => EventCause::HostReturned,
            _ => EventCause::Other,
        }
    }
}

/// Parameters of [`HostCommand::Register`].
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct Registration {
    /// The host.
    #[tag(1, required)]
    pub host: HostId,
    /// The incarnation that this start replaces, so that a late duplicate replaces nothing.
    #[tag(2)]
    pub previous_incarnation: Incarnation,
    /// Random number that identifies the agent's process.
    #[tag(3)]
    pub start_nonce: u64,
    /// The agent's base URL.
    #[tag(4)]
    pub url: String,
    /// Limits on the host's VMs.
    #[tag(5, required)]
    pub capacity: Capacity,
    /// The platform of its VMs, or `None` for stand-in VMs.
    #[tag(6)]
    pub platform: Option<VmPlatform>,
    /// Duration of each grant to this incarnation.
    #[tag(7)]
    pub lease_duration: Duration,
    /// Whether the agent has listed a VM without an assignment. It then takes no VM before its inventory.
    #[tag(8)]
    pub has_unassigned_vms: bool,
    /// Whether the host's health starts as `disk_full`.
    #[tag(9)]
    pub is_disk_full: bool,
    /// The number of the latest rules version that the agent supports.
    #[tag(10)]
    pub supported_rules: u32,
    /// The host's zone, if it has one.
    #[tag(11)]
    pub zone: Option<Zone>,
}
