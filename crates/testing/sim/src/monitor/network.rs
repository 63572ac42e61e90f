//! Checks of what guests send to other machines (rule R37).

use std::collections::BTreeMap;
use std::net::Ipv4Addr;

use sandplane_lifecycle::{Generation, SessionId};
use sandplane_testpoint::record_coverage;
use sandplane_vm_sim::{PUBLIC_SERVERS, SimVm};

use super::{Finding, Monitor, MonitorState, require};

/// For each session, the latest generation of its policy that a client was told is in force.
pub(super) type ConfirmedPolicies = BTreeMap<SessionId, Generation>;

impl Monitor {
    pub(crate) fn record_confirmed_policy(&self, id: &SessionId, generation: Generation) {
        self.state.lock().confirmed_policies.insert(id.clone(), generation);
    }

    pub(super) fn check_sent_datagrams(
        &self,
        vm: &SimVm,
        addresses: &[Ipv4Addr],
    ) -> Result<(), Finding> {
        let MonitorState { committed, sessions, confirmed_policies, .. } = &*self.state.lock();
        let (session_id, id) = (&vm.key().session, vm.key().vm);
        require!(
            vm.can_run(),
            P3,
            "sent_without_lease",
            "VM {id} sent to {addresses:?} although it is frozen or its lease has expired"
        );
        let is_public = addresses.iter().all(|address| PUBLIC_SERVERS.contains(address));
        require!(is_public, P3, "sent_to_internal_address", "VM {id} sent to {addresses:?}");
        // After a restore, hosts still follow the lost cluster's leases and assignments.
        let record =
            committed.get_record(session_id).filter(|_| committed.recovery_phase().is_none());
        if let Some(network) = record.as_ref().map(|record| record.network())
            && confirmed_policies.get(session_id) == Some(&network.generation)
        {
            record_coverage("sent_under_updated_policy");
            let denied = &network.get_policy().deny_out;
            require!(
                !addresses.iter().any(|&address| denied.contains_address(address)),
                P3,
                "sent_against_confirmed_policy",
                "VM {id} sent to {addresses:?} after a client was told that {denied:?} are refused"
            );
        }
        sessions
            .get(session_id)
            .map_or(Ok(()), |truth| truth.check_running_vms_in(committed, session_id))
    }
}
