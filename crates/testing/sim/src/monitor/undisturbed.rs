//! Checks that selected VMs keep serving their bindings, as they must during a short partition.

use std::collections::BTreeMap;

use sandplane_lifecycle::{Epoch, Intent, Session, SessionId, SessionState, VmId};
use sandplane_vm_sim::{SimVm, VmEvent};

use super::{Finding, Monitor, MonitorState, find_activated_vm, find_intent, require};

/// The VM and the epoch that each watched session must keep.
pub(crate) type Undisturbed = BTreeMap<SessionId, (VmId, Epoch)>;

impl Monitor {
    /// Watches every VM of `hosts` that serves a confirmed binding now.
    pub(crate) fn watch_serving_vms(&self, hosts: &[usize]) {
        let MonitorState { committed, undisturbed, .. } = &mut *self.state.lock();
        for vm in hosts.iter().flat_map(|&host| self.get_vm_machine(host).get_vms()) {
            if let Some(record) = committed.get_record(&vm.key().session).as_deref()
                && record.is_binding_confirmed()
                && find_activated_vm(record) == Some(vm.key().vm)
            {
                undisturbed.insert(record.id().clone(), (vm.key().vm, record.epoch()));
            }
        }
    }
}

/// Checks a changed record. A VM that its host has reported idle no longer serves anyone.
pub(super) fn check_binding(watched: &mut Undisturbed, record: &Session) -> Result<(), Finding> {
    let Some(&(vm, epoch)) = watched.get(record.id()) else { return Ok(()) };
    if matches!(find_intent(Some(record), vm), Some(Intent::Evict { is_forced: false, .. })) {
        watched.remove(record.id());
        return Ok(());
    }
    require!(
        (record.state(), record.epoch()) == (SessionState::Active, epoch),
        Scenario,
        "binding_changed",
        "the session must stay active at epoch {epoch}, but is {} at epoch {}",
        record.state(),
        record.epoch()
    );
    Ok(())
}

pub(super) fn check_vm(
    watched: &Undisturbed,
    vm: &SimVm,
    event: VmEvent<'_>,
) -> Result<(), Finding> {
    let key = vm.key();
    require!(
        !matches!(event, VmEvent::Frozen | VmEvent::Destroyed { .. } | VmEvent::Exited)
            || watched.get(&key.session).is_none_or(|&(id, _)| id != key.vm),
        Scenario,
        "vm_stopped",
        "VM {} must keep running, but is {event:?}",
        key.vm
    );
    Ok(())
}
