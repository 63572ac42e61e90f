//! Summarizing the VMs that have no assignment.

use std::sync::atomic::Ordering;

use sandplane_lifecycle::{VmContents, VmEvent, VmReport, VmSize};

use crate::host::{Host, HostState};

/// Passes the inventory to the link. Returns whether any VM has no assignment; once none has, none
/// ever will.
pub(crate) fn update_inventory(host: &Host) -> bool {
    let state = host.state.lock();
    let mut sizes: Vec<Option<VmSize>> = state.foreign_vms.values().copied().collect();
    let (mut is_reported, mut may_change) = (true, !sizes.is_empty());
    for slot in state.vms.values() {
        let machine = slot.machine.lock();
        may_change |= machine.assignment().is_none();
        if machine.is_unassigned() {
            sizes.push(slot.found_size.get().copied());
            is_reported &= slot.is_reported.load(Ordering::Relaxed);
        }
    }
    let total_size = sizes.iter().flatten().copied().reduce(VmSize::saturating_add);
    host.link.set_inventory(sizes.len() as u32, total_size, is_reported, state.applied_index);
    may_change
}

/// Notes that `report` is committed, if the coordinators could decide on its VM.
pub(crate) fn record_committed_report(host: &Host, state: &HostState, report: &VmReport) {
    let slot = state.vms.get(&(report.session.clone(), report.vm));
    if let Some(slot) = slot.filter(|_| describes_contents(report))
        && slot.machine.lock().get_pending_report(&host.create_view(state)).as_ref() == Some(report)
    {
        slot.is_reported.store(true, Ordering::Relaxed);
        host.changed_vms.insert(&slot.key);
    }
}

fn describes_contents(report: &VmReport) -> bool {
    matches!(&report.event, VmEvent::Unassigned(contents) if *contents != VmContents::Unknown)
}
