//! The steps of the model, and the promises that they must keep.

use crate::Variation::*;
use crate::state::RunState::{Captured, Exited, Frozen, Running};
use crate::state::{Record, State, Vm};
use crate::{Model, Variation};

/// A step's name, and its host or VM.
pub(crate) type Step = (&'static str, u8);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Violation {
    SavedSnapshotCollected,
    ConsentRequiredWithoutFault,
    ServedSessionUnknown,
    RollbackLacksSavedWork,
    DiscardedWritesReturn,
    StaleStateWithoutConsent,
    TwoVmsRun,
}

struct Transitions<'a> {
    model: &'a Model,
    state: &'a State,
    committed: Record,
    archived: Record,
    successors: Vec<(Step, State)>,
}

pub(crate) fn list_transitions(
    model: &Model,
    state: &State,
) -> Result<Vec<(Step, State)>, Violation> {
    let (committed, archived) = (state.get_committed_record(), state.log[0]);
    require(state.objects & (1 << committed.saved.1) != 0, Violation::SavedSnapshotCollected)?;
    require(
        !committed.needs_consent || state.fault_count > 0,
        Violation::ConsentRequiredWithoutFault,
    )?;
    require(committed.is_created || !state.has_served, Violation::ServedSessionUnknown)?;
    let mut transitions = Transitions { model, state, committed, archived, successors: Vec::new() };
    transitions.add_coordinator_steps();
    transitions.add_log_losses();
    for host in [1, 2] {
        transitions.add_host_steps(host);
    }
    for vm in state.list_reachable_vms() {
        transitions.add_run(vm)?;
        transitions.add_vm_steps(vm);
        transitions.add_reports(vm);
    }
    Ok(transitions.successors)
}

fn require(condition: bool, violation: Violation) -> Result<(), Violation> {
    condition.then_some(()).ok_or(violation)
}

/// Returns whether the contents `second` continue the contents `first`.
fn is_prefix(first: u8, second: u8) -> bool {
    second & ((1 << (8 - first.leading_zeros())) - 1) == first
}

impl Transitions<'_> {
    fn add_step(&mut self, name: &'static str, argument: u8, change: impl FnOnce(&mut State)) {
        let mut next = self.state.clone();
        change(&mut next);
        self.successors.push(((name, argument), next));
    }

    /// Returns the record from which an effect is decided, whose wait `variation` removes.
    fn select_record(&self, variation: Variation) -> Record {
        if self.model.has_variation(variation) { self.committed } else { self.archived }
    }

    fn may_inject_fault(&self) -> bool {
        self.state.fault_count < self.model.max_fault_count
    }

    fn add_coordinator_steps(&mut self) {
        let (state, committed) = (self.state, self.committed);
        if state.log.len() > 1 {
            self.add_step("archive", 0, |next| _ = next.log.remove(0));
        }
        let saved_contents = self.select_record(SavedDoesNotWait).saved.1;
        if is_prefix(state.reported_contents, saved_contents) {
            self.add_step("report_saved", 0, |next| next.reported_contents = saved_contents);
        }
        let first_root =
            if self.model.has_variation(CollectionDoesNotWait) { state.log.len() - 1 } else { 0 };
        let roots =
            state.log[first_root..].iter().fold(0, |roots, record| roots | 1 << record.saved.1);
        self.add_step("collect", 0, |next| next.objects &= roots);
        let is_unreachable = |id| id != 0 && !state.list_reachable_vms().any(|vm| vm.id == id);
        if !committed.is_held && is_unreachable(committed.active_vm) {
            self.add_step("expire_lease", 0, |next| {
                let record = next.commit_record();
                (record.is_held, record.needs_consent) = (true, true);
            });
        }
        if is_unreachable(committed.starting_vm) {
            self.add_step("abandon_start", 0, |next| {
                let record = next.commit_record();
                record.retired_vms |= 1 << record.starting_vm;
                (record.starting_vm, record.is_rollback) = (0, false);
            });
        }
    }

    fn add_log_losses(&mut self) {
        let (model, archived) = (self.model, self.archived);
        if self.state.recovery_count == model.max_recovery_count {
            return;
        }
        self.add_step("recover", 0, |next| next.recover_from_archive(model));
        let is_detected = self.state.list_reachable_vms().any(|vm| {
            let is_ahead = vm.id != archived.active_vm || (archived.is_held && vm.state == Running);
            vm.has_run && is_ahead && archived.retired_vms & (1 << vm.id) == 0
        });
        if model.has_variation(UndetectedDiskRollback) && !is_detected {
            self.add_step("roll_back_disks", 0, |next| {
                next.log.truncate(1);
                next.recovery_count += 1;
            });
        }
    }

    fn add_host_steps(&mut self, host: u8) {
        let committed = self.committed;
        if self.state.silent_hosts & host != 0 {
            return self.add_step("reconnect_host", host, |next| next.silent_hosts &= !host);
        }
        if committed.registered_hosts & host == 0 {
            return self.add_step("register_host", host, |next| {
                next.commit_record().registered_hosts |= host
            });
        }
        let has_live_vm =
            committed.starting_vm != 0 || (committed.active_vm != 0 && !committed.is_held);
        if !has_live_vm && self.state.last_vm < self.model.max_vm_id {
            self.add_step("start_vm", host, |next| {
                next.last_vm += 1;
                let (id, contents) = (next.last_vm, committed.saved.1);
                next.vms[usize::from(id)] = Some(Vm {
                    id,
                    host,
                    contents,
                    state: Frozen,
                    has_run: false,
                    has_reported_final: false,
                });
                let record = next.commit_record();
                (record.is_created, record.starting_vm, record.is_rollback) =
                    (true, id, record.needs_consent);
                if !record.is_uncertain {
                    record.decided_vm = id;
                }
            });
        }
        if self.may_inject_fault() {
            self.add_step("disconnect_host", host, |next| {
                next.fault_count += 1;
                next.silent_hosts |= host;
                next.freeze_vms(host);
            });
            self.add_step("erase_host", host, |next| {
                next.fault_count += 1;
                next.restarted_hosts |= host;
                next.vms.iter_mut().for_each(|vm| _ = vm.take_if(|vm| vm.host == host));
            });
        }
    }

    /// Returns whether the entries for which `vm` waits are archived.
    fn is_run_archived(&self, vm: Vm) -> bool {
        let is_rollback_archived = self.select_record(RollbackDoesNotWait).consent_number
            == self.committed.consent_number
            || (self.model.has_variation(RollbackWaitsForConsentOnly)
                && self.archived.starting_vm == vm.id);
        is_rollback_archived
            && self.select_record(CreateDoesNotWait).is_created
            && self.select_record(NewHostDoesNotWait).registered_hosts & vm.host != 0
            && (!self.model.has_variation(ActivationsWait) || self.archived.active_vm == vm.id)
    }

    fn add_run(&mut self, vm: Vm) -> Result<(), Violation> {
        let (state, committed) = (self.state, self.committed);
        let is_assigned = vm.id == committed.active_vm && !committed.is_held;
        if !is_assigned || !matches!(vm.state, Frozen | Captured) || !self.is_run_archived(vm) {
            return Ok(());
        }
        if committed.consent_number > state.used_consent_number {
            require(
                is_prefix(state.reported_contents, vm.contents),
                Violation::RollbackLacksSavedWork,
            )?;
            require(
                is_prefix(vm.contents, state.latest_contents),
                Violation::DiscardedWritesReturn,
            )?;
        } else {
            require(vm.contents == state.latest_contents, Violation::StaleStateWithoutConsent)?;
        }
        require(
            state.vms.iter().flatten().all(|other| other.state != Running),
            Violation::TwoVmsRun,
        )?;
        self.add_step("run", vm.id, |next| {
            *next.get_vm(vm.id) =
                Vm { state: Running, has_run: true, has_reported_final: false, ..vm };
            (next.latest_contents, next.has_served) = (vm.contents, true);
            next.used_consent_number = next.used_consent_number.max(committed.consent_number);
        });
        Ok(())
    }

    fn add_vm_steps(&mut self, vm: Vm) {
        let (model, state, id) = (self.model, self.state, vm.id);
        if self.select_record(DestroyDoesNotWait).retired_vms & (1 << id) != 0 {
            self.add_step("destroy", id, |next| next.vms[usize::from(id)] = None);
        }
        if vm.state != Running {
            return;
        }
        if state.write_count < model.max_write_count {
            self.add_step("write", id, |next| {
                next.latest_contents = vm.contents | 1 << next.write_count;
                next.get_vm(id).contents = next.latest_contents;
                next.write_count += 1;
            });
        }
        if state.eviction_count < model.max_eviction_count {
            self.add_step("save", id, |next| {
                next.get_vm(id).state = Captured;
                next.objects |= 1 << vm.contents;
                next.eviction_count += 1;
                next.commit_record().saved = (id, vm.contents);
            });
        }
        if self.may_inject_fault() {
            self.add_step("crash", id, |next| {
                next.get_vm(id).state = Exited;
                next.fault_count += 1;
            });
        }
    }

    /// Adds the commits that a report of `vm`, or a consent to continue on it, can cause.
    fn add_reports(&mut self, vm: Vm) {
        let (committed, id) = (self.committed, vm.id);
        if id == committed.starting_vm && vm.state == Frozen {
            self.add_step("activate", id, |next| {
                let consent_number = assign_consent_number(next, committed.is_rollback);
                let record = next.commit_record();
                record.adopt_vm(vm);
                (record.is_rollback, record.consent_number) = (false, consent_number);
            });
        }
        if committed.is_uncertain
            && committed.starting_vm == 0
            && id > committed.decided_vm
            && vm.has_run
        {
            self.add_step("adopt_late", id, |next| next.commit_record().adopt_vm(vm));
        }
        if id != committed.active_vm {
            return;
        }
        if vm.state == Exited {
            self.add_step("report_exit", id, |next| {
                let record = next.commit_record();
                record.retire_active_vm();
                record.needs_consent = true;
            });
        } else if committed.is_held && committed.starting_vm == 0 {
            self.add_step("return_to_vm", id, |next| {
                let (consent_number, last_vm) =
                    (assign_consent_number(next, committed.is_uncertain), next.last_vm);
                let record = next.commit_record();
                if committed.is_uncertain {
                    (record.consent_number, record.decided_vm) = (consent_number, last_vm);
                }
                (record.is_held, record.needs_consent, record.is_uncertain) = (false, false, false);
            });
        } else if !committed.is_held
            && vm.state == Captured
            && self.archived.saved == (id, vm.contents)
        {
            self.add_step("finish_eviction", id, |next| {
                next.get_vm(id).has_reported_final = true;
                next.commit_record().retire_active_vm();
            });
        }
    }
}

/// Returns the consent number of the next record, which is a new one if that `is_rollback`.
fn assign_consent_number(state: &mut State, is_rollback: bool) -> u8 {
    state.consent_count += u8::from(is_rollback);
    if is_rollback { state.consent_count } else { state.get_committed_record().consent_number }
}
