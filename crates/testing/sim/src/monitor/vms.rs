//! Checks at each event of a VM.

use std::time::Duration;

use sandplane_lifecycle::{
    Assignment, DeadReason, Intent, Session, SessionState, SnapshotId, VmId,
};
use sandplane_testpoint::record_coverage;
use sandplane_vm_sim::{SimVm, VmEvent};

use super::paging::has_missing_pages;
use super::preloaded::PreloadedSnapshots;
use super::truth::{CaptureTruth, Contents, SessionTruth, VmTruth};
use super::{Finding, Monitor, MonitorState, require};
use crate::foreign::{check_foreign_vm_event, is_foreign};
use crate::{Node, Trigger};

impl Monitor {
    pub(super) fn observe_vm_event(&self, host: usize, vm: &SimVm, event: VmEvent<'_>) {
        let (id, mut event) = (&vm.key().session, event);
        if let VmEvent::Captured { id, .. } | VmEvent::CaptureReleased { id } = &mut event {
            *id = id.to_stored_id();
        }
        if let VmEvent::SentDatagrams { addresses } = event
            && !is_foreign(vm.key())
        {
            return self.report_result(Some(id), self.check_sent_datagrams(vm, addresses));
        }
        self.record_vm_event(host, vm, event);
        if is_foreign(vm.key()) {
            return self.report_result(None, check_foreign_vm_event(host, event));
        }
        self.record_metrics(|recorder, now| match event {
            VmEvent::Captured { id: snapshot, .. }
                if snapshot.is_migration_round() && !vm.can_run() =>
            {
                recorder.start_handover(now, id)
            }
            VmEvent::Ran { .. } => recorder.end_handover(now, id),
            VmEvent::Captured { id, .. } | VmEvent::CaptureReleased { id }
                if id.is_migration_round() => {}
            VmEvent::Captured { id, .. } => recorder.start_upload(now, vm.key(), id),
            VmEvent::CaptureReleased { id } => recorder.end_upload(now, vm.key(), id),
            _ => {}
        });
        let state = &mut *self.state.lock();
        if matches!(event, VmEvent::Ran { .. } | VmEvent::RequestSent) {
            state.expiry.record_use(id, self.world.now());
        }
        let wait_result = state.check_vm_wait(id, vm.key().vm, event);
        let MonitorState { committed, sessions, preloaded, undisturbed, .. } = state;
        self.report_result(Some(id), super::undisturbed::check_vm(undisturbed, vm, event));
        let (truth, record) = (sessions.entry(id.clone()).or_default(), committed.get_record(id));
        let record = record.as_deref();
        // After a restore, hosts still follow the lost cluster's leases and assignments.
        let record = record.filter(|_| committed.recovery_phase().is_none());
        let result = match event {
            VmEvent::Created => self.add_vm(truth, host, vm),
            event => self.update_vm(preloaded, truth, record, vm, event),
        };
        self.report_result(Some(id), result);
        if matches!(event, VmEvent::Ran { .. } | VmEvent::Wrote { .. } | VmEvent::Answered) {
            self.report_result(Some(id), truth.check_running_vms_in(committed, id));
        }
        self.report_result(Some(id), wait_result);
    }

    /// Checks the VMs of `host`. A grant can let a VM run without an event of that VM.
    pub(super) fn observe_grant_after_lapse(&self, host: usize) {
        let MonitorState { committed, sessions, .. } = &*self.state.lock();
        for (id, truth) in sessions {
            if truth.vms.values().any(|vm| vm.host == host) {
                self.report_result(Some(id), truth.check_running_vms_in(committed, id));
            }
        }
    }

    fn record_vm_event(&self, host: usize, vm: &SimVm, event: VmEvent<'_>) {
        if !self.timeline.is_enabled() {
            return;
        }
        let text = match event {
            VmEvent::Wrote { write, .. } => format!("{write:?}"),
            VmEvent::Answered => format!("Answered at write_sequence {}", vm.get_write_sequence()),
            VmEvent::Restored { base: Some(base) } => format!("Restored from {base}"),
            VmEvent::CaptureReleased { id } => format!("Released capture {id}"),
            VmEvent::Captured { id, info, .. } => format!(
                "Captured {id} at write_sequence {}, is_incremental: {}",
                vm.get_write_sequence(),
                info.is_incremental
            ),
            event => format!("{event:?}"),
        };
        let (source, key) = (Node::Host(host).to_string(), vm.key());
        self.timeline.record_at(&source, Some(&key.session), format_args!("VM {}: {text}", key.vm));
    }

    fn add_vm(&self, truth: &mut SessionTruth, host: usize, vm: &SimVm) -> Result<(), Finding> {
        let key = vm.key();
        let added = VmTruth {
            key: key.clone(),
            host,
            process: self.get_vm_machine(host).get_vm(key),
            has_crashed: false,
            is_confirmed_lost: false,
            is_hidden: false,
            restored_from: None,
            reference: None,
            was_activated: false,
            is_discarded: false,
            answered_sequence: 0,
            last_use: None,
            saved_keys: Vec::new(),
            put_count: 0,
            ended_put_count: 0,
            captured_page_count: 0,
            captures: Default::default(),
            min_idle_timeout: Duration::MAX,
        };
        let replaced = truth.vms.insert(key.vm, added);
        require!(
            replaced.is_none_or(|vm| !vm.was_activated && vm.process.is_none()),
            P5,
            "vm_recreated",
            "host-{host} created VM {} again, without the writes of the first",
            key.vm
        );
        Ok(())
    }

    fn update_vm(
        &self,
        preloaded: &PreloadedSnapshots,
        truth: &mut SessionTruth,
        record: Option<&Session>,
        process: &SimVm,
        event: VmEvent<'_>,
    ) -> Result<(), Finding> {
        let id = process.key().vm;
        // The capture of a VM that has ended can be released after the VM was forgotten.
        let Some(vm) = truth.vms.get_mut(&id) else { return Ok(()) };
        match event {
            VmEvent::Restored { base } => {
                vm.restored_from = Some(base);
                self.fire_trigger(Trigger::Restore, vm.host);
                if has_missing_pages(process) {
                    vm.reference = self.create_reference(preloaded, record, process, base);
                    if vm.reference.is_none() {
                        return Ok(());
                    }
                }
                if truth.migration.destinations.contains(&id) {
                    truth.migration.received = truth
                        .migration
                        .received
                        .filter(|(other, _)| *other > id)
                        .or(Some((id, Contents::read(process))));
                    return Ok(());
                }
                return check_restored_contents(truth, process, base);
            }
            VmEvent::Installed { device, pages } => {
                return self.check_installed_pages(vm, process, device, pages);
            }
            VmEvent::RequestSent => {
                vm.last_use =
                    find_assignment(record, id).map(|it| (self.world.now(), it.incarnation))
            }
            VmEvent::Ran { .. } => truth.last_run_id = Some(id),
            VmEvent::Wrote { .. } => self.fire_trigger(Trigger::Write, vm.host),
            VmEvent::Answered => {
                vm.answered_sequence = process.get_write_sequence();
                require!(
                    process.can_run(),
                    P3,
                    "answered_while_frozen",
                    "VM {id} answered although it is frozen or its lease has expired"
                );
            }
            VmEvent::Captured { id, .. } if id.is_migration_round() => {
                self.observe_migration_round(truth, process)
            }
            VmEvent::Captured { id, info, .. } => {
                vm.captured_page_count = info.pages.iter().map(|pages| pages.len()).sum();
                truth.captured_page_total += vm.captured_page_count;
                if has_missing_pages(process) {
                    record_coverage("partly_loaded_vm_captured");
                }
                let saved = truth.saved.as_ref();
                let capture = CaptureTruth {
                    time: self.world.now(),
                    missing_pages: process.get_missing_pages(),
                    lost_pages: process.get_lost_pages(),
                    parent_keys: saved.map(|saved| saved.keys.clone()).unwrap_or_default(),
                    rewrite_part: None,
                };
                vm.captures.retain(|id, _| saved.is_none_or(|saved| *id >= saved.id));
                vm.captures.insert(id, capture);
                truth.captures.insert(id, Contents::read(process));
                self.fire_trigger(Trigger::Capture, vm.host);
            }
            VmEvent::Exited => {
                (vm.process, vm.has_crashed) = (None, true);
                if process.get_open_capture().is_some() {
                    record_coverage("vm_crashed_during_upload");
                }
            }
            VmEvent::Destroyed { open_capture, could_run, .. } => {
                (vm.process, vm.reference) = (None, None);
                let result = check_destroy(truth, record, process, open_capture, could_run);
                if truth.activated_id != Some(id) && truth.last_run_id != Some(id) {
                    truth.vms.remove(&id);
                }
                return result;
            }
            _ => {}
        }
        Ok(())
    }
}

/// Returns the committed intent for VM `id`.
pub(crate) fn find_intent(record: Option<&Session>, id: VmId) -> Option<Intent> {
    find_assignment(record, id).map(|assignment| assignment.intent)
}

pub(super) fn find_assignment(record: Option<&Session>, id: VmId) -> Option<Assignment> {
    record?.assignments().map(|(_, assignment)| assignment).find(|assignment| assignment.vm == id)
}

fn check_restored_contents(
    truth: &SessionTruth,
    process: &SimVm,
    base: Option<SnapshotId>,
) -> Result<(), Finding> {
    // An older snapshot is not compared, because a VM restored from one cannot be activated.
    if let Some((id, expected)) = base.and_then(|id| truth.captures.get_key_value(&id)) {
        require!(
            Contents::read(process) == *expected,
            P1,
            "restored_contents_differ",
            "VM {} was restored from {id}, but differs from that capture",
            process.key().vm
        );
    }
    Ok(())
}

fn check_destroy(
    truth: &SessionTruth,
    record: Option<&Session>,
    process: &SimVm,
    open_capture: Option<SnapshotId>,
    could_run: bool,
) -> Result<(), Finding> {
    let id = process.key().vm;
    let vm = &truth.vms[&id];
    require!(
        open_capture.is_none() && vm.put_count == 0,
        P2,
        "destroyed_during_upload",
        "VM {id} was destroyed with capture {open_capture:?} open and {} PUTs in flight",
        vm.put_count
    );
    let intent = find_intent(record, id);
    require!(
        intent.is_none_or(|intent| intent == Intent::Retire),
        P2,
        "destroyed_while_assigned",
        "VM {id} was destroyed while its committed intent is {intent:?}"
    );
    if !vm.was_activated || vm.is_discarded {
        return Ok(());
    }
    require!(!could_run, P2, "destroyed_while_serving", "VM {id} was destroyed while it could run");
    // The writes of a VM that has a successor were compared at the successor's activation.
    require!(
        truth.activated_id != Some(id)
            || truth.get_saved_contents() == Some(Contents::read(process)),
        P2,
        "destroyed_with_unsaved_writes",
        "VM {id} was destroyed at write_sequence {}, but differs from saved snapshot {:?}",
        process.get_write_sequence(),
        truth.get_saved_id()
    );
    Ok(())
}

/// Checks that only the most recently activated VM can run, and only while its binding is live.
pub(super) fn check_running_vms(
    truth: &SessionTruth,
    record: Option<&Session>,
) -> Result<(), Finding> {
    for (id, vm) in truth.vms.iter().filter(|(_, vm)| vm.can_run()) {
        require!(
            vm.was_activated,
            P3,
            "ran_before_activation",
            "VM {id} can run on host-{}, but its activation is not committed",
            vm.host
        );
        require!(
            truth.activated_id == Some(*id),
            P3,
            "superseded_vm_can_run",
            "VM {id} can run on host-{} after the activation of VM {:?}",
            vm.host,
            truth.activated_id
        );
        let Some(record) = record else { continue };
        let is_being_deleted =
            record.dead_reason() == Some(DeadReason::Deleted) && record.has_answering_retired_vm();
        require!(
            is_being_deleted
                || matches!(record.state(), SessionState::Active | SessionState::Evicting),
            P3,
            "unbound_vm_can_run",
            "VM {id} can run on host-{} while the session is {}",
            vm.host,
            record.state()
        );
    }
    Ok(())
}
