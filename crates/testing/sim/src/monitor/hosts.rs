//! Checks of hosts' records at each committed command.

use sandplane_lifecycle::{
    ClusterState, Command, Generation, HostCommand, HostId, HostState, LeaseState, Outcome,
    PlacementCommand, SessionId,
};
use sandplane_testpoint::record_coverage;

use super::truth::Contents;
use super::{Finding, Monitor, MonitorState, require};
use crate::foreign::is_foreign;

/// The parts of a command that concern one host.
pub(super) struct HostChange {
    id: HostId,
    is_operator_statement: bool,
    drain_request: Option<DrainRequest>,
}

/// The expected generation and the new value of `is_draining`.
pub(super) type DrainRequest = (Generation, bool);

impl HostChange {
    pub(super) fn new(command: &Command) -> Option<Self> {
        let mut drain_request = None;
        let id = match command {
            Command::Host(HostCommand::Register(registration)) => &registration.host,
            Command::Host(HostCommand::Report { host, .. })
            | Command::Host(HostCommand::ReportInventory { host, .. })
            | Command::Placement(PlacementCommand::SetHostHealth { host, .. })
            | Command::Host(HostCommand::ConfirmLost(host, _)) => host,
            Command::Host(HostCommand::DegradeLease { lease, .. })
            | Command::Host(HostCommand::RenewLease(lease))
            | Command::Host(HostCommand::RecordSilence { lease, .. }) => &lease.host,
            Command::Host(HostCommand::SetDraining { host, generation, is_draining }) => {
                drain_request = Some((*generation, *is_draining));
                host
            }
            _ => return None,
        };
        let is_operator_statement = matches!(command, Command::Host(HostCommand::ConfirmLost(..)));
        Some(Self { id: id.clone(), is_operator_statement, drain_request })
    }
}

fn parse_host_number(id: &HostId) -> Option<usize> {
    id.as_str().strip_prefix("host-")?.parse().ok()
}

impl Monitor {
    /// Checks the host that `command` names. `state` includes the command, and `previous` does not.
    pub(super) fn check_host_command(
        &self,
        state: &mut MonitorState,
        previous: &ClusterState,
        command: &HostChange,
        outcome: &Outcome,
    ) -> Result<(), Finding> {
        let id = &command.id;
        let Some((number, host)) = parse_host_number(id).zip(state.committed.get_host(id)) else {
            return Ok(());
        };
        let (mut leases, now) = (self.leases.lock(), self.world.now());
        let before = previous.get_host(id);
        if before.is_none_or(|before| before.incarnation() != host.incarnation()) {
            leases.observe_registration(number, host.incarnation(), now);
        }
        // A restored state lacks the drains and the grants since its backup.
        let Some(before) = before.filter(|_| state.backup.is_none()) else {
            return self.check_drained_host(state, previous, id);
        };
        for (incarnation, lease) in host.leases() {
            if lease.state >= LeaseState::Expired
                && before.get_lease(incarnation).is_some_and(|it| it.state < lease.state)
                && !command.is_operator_statement
            {
                let count_late_streams = |time| {
                    let servers = self.world.network().list_late_stream_servers(id.as_str(), time);
                    servers.iter().filter(|name| name.starts_with("replica-")).count() as u32
                };
                leases.check_expiry((number, incarnation), lease.state, count_late_streams, now)?;
            }
        }
        if let Some(request) = command.drain_request {
            if state.drain_requests.get(id) == Some(&request) {
                record_coverage("drain_repeated");
                require!(
                    outcome.is_ok() && host.generation() == before.generation(),
                    P4,
                    "drain_not_idempotent",
                    "a repeat of {request:?} for {id} gave {outcome:?} and generation {}",
                    host.generation()
                );
            } else if outcome.is_ok() {
                state.drain_requests.insert(id.clone(), request);
            }
        }
        self.check_drained_host(state, previous, id)
    }

    /// Checks the hosts that had a VM of `session` in `previous`.
    pub(super) fn check_session_hosts(
        &self,
        state: &MonitorState,
        previous: &ClusterState,
        session: &SessionId,
    ) -> Result<(), Finding> {
        let record = previous.get_record(session);
        let mut assignments = record.iter().flat_map(|it| it.assignments());
        assignments.try_for_each(|(host, _)| self.check_drained_host(state, previous, host))
    }

    /// Checks that a host which has just become `drained` can be switched off without a loss.
    fn check_drained_host(
        &self,
        state: &MonitorState,
        previous: &ClusterState,
        id: &HostId,
    ) -> Result<(), Finding> {
        let is_drained = |state: &ClusterState| {
            state.get_host(id).is_some_and(|it| it.state() == HostState::Drained)
        };
        let has_become_drained = is_drained(&state.committed) && !is_drained(previous);
        let Some(number) = parse_host_number(id).filter(|_| has_become_drained) else {
            return Ok(());
        };
        record_coverage("host_drained");
        self.check_drained_pins(state, number)?;
        for process in self.get_vm_machine(number).get_vms() {
            let key = process.key();
            let truth = state.sessions.get(&key.session).filter(|_| !is_foreign(key));
            let Some((truth, vm)) = truth.and_then(|it| Some((it, it.get_activated_vm()?))) else {
                continue;
            };
            require!(
                vm.key != *key
                    || vm.is_discarded
                    || (vm.is_hidden && !(vm.can_run() && self.has_bounded_drift))
                    || truth
                        .saved
                        .as_ref()
                        .is_some_and(|it| it.contents == Contents::read(&process)),
                P2,
                "drained_with_unsaved_vm",
                "{id} is drained, but its VM {key} differs from saved snapshot {:?}",
                truth.get_saved_id()
            );
        }
        Ok(())
    }
}
