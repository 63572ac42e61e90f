//! The model's state, and its recovery from the archive.
//!
//! Contents are bit sets of write numbers. Hosts are the bits 1 and 2. The VM id 0 means none.

use crate::{Model, Variation};

pub(crate) const MAX_VM_ID: u8 = 3;

/// The replicated state.
#[derive(Clone, Copy, Default, Hash)]
pub(crate) struct Record {
    pub(crate) is_created: bool,
    pub(crate) registered_hosts: u8,
    /// The VM and the contents of the saved snapshot.
    pub(crate) saved: (u8, u8),
    pub(crate) active_vm: u8,
    pub(crate) is_held: bool,
    pub(crate) starting_vm: u8,
    pub(crate) is_rollback: bool,
    /// Bit set of VM ids.
    pub(crate) retired_vms: u8,
    pub(crate) needs_consent: bool,
    /// Whether a recovery lacked a witness, so that an unknown VM may have run.
    pub(crate) is_uncertain: bool,
    /// The highest VM id on which the record has decided.
    pub(crate) decided_vm: u8,
    /// The number of the latest accepted rollback.
    pub(crate) consent_number: u8,
}

#[derive(Clone, Copy, Hash, PartialEq)]
pub(crate) enum RunState {
    Frozen,
    Running,
    Captured,
    Exited,
}

#[derive(Clone, Copy, Hash)]
pub(crate) struct Vm {
    pub(crate) id: u8,
    pub(crate) host: u8,
    pub(crate) contents: u8,
    pub(crate) state: RunState,
    pub(crate) has_run: bool,
    pub(crate) has_reported_final: bool,
}

#[derive(Clone, Default, Hash)]
pub(crate) struct State {
    /// The record at the archive's end, and one record for each later commit.
    pub(crate) log: Vec<Record>,
    pub(crate) vms: [Option<Vm>; MAX_VM_ID as usize + 1],
    /// Bit set of the contents whose snapshots are in the store.
    pub(crate) objects: u8,
    pub(crate) silent_hosts: u8,
    pub(crate) restarted_hosts: u8,
    /// The contents that the client has last seen.
    pub(crate) latest_contents: u8,
    /// The contents that were reported to the client as saved.
    pub(crate) reported_contents: u8,
    pub(crate) has_served: bool,
    pub(crate) last_vm: u8,
    pub(crate) write_count: u8,
    pub(crate) recovery_count: u8,
    pub(crate) fault_count: u8,
    pub(crate) eviction_count: u8,
    pub(crate) consent_count: u8,
    /// The highest consent number under which a VM has run.
    pub(crate) used_consent_number: u8,
}

impl Record {
    pub(crate) fn retire_active_vm(&mut self) {
        self.retired_vms |= (1 << self.active_vm) & !1;
        (self.active_vm, self.is_held) = (0, false);
    }

    pub(crate) fn adopt_vm(&mut self, vm: Vm) {
        self.retire_active_vm();
        (self.active_vm, self.decided_vm, self.starting_vm) = (vm.id, vm.id, 0);
        (self.is_uncertain, self.needs_consent) = (false, vm.state == RunState::Exited);
        if vm.state == RunState::Exited {
            self.retire_active_vm();
        }
    }
}

impl State {
    /// The first host is registered, and the store has the template.
    pub(crate) fn new() -> Self {
        Self {
            log: vec![Record { registered_hosts: 1, ..Record::default() }],
            objects: 1,
            ..Self::default()
        }
    }

    pub(crate) fn get_committed_record(&self) -> Record {
        *self.log.last().expect("the log is never empty")
    }

    pub(crate) fn commit_record(&mut self) -> &mut Record {
        self.log.push(self.get_committed_record());
        self.log.last_mut().expect("the log is never empty")
    }

    pub(crate) fn get_vm(&mut self, id: u8) -> &mut Vm {
        self.vms[usize::from(id)].as_mut().expect("the VM exists")
    }

    pub(crate) fn list_reachable_vms(&self) -> impl Iterator<Item = Vm> + '_ {
        let hosts = self.get_committed_record().registered_hosts & !self.silent_hosts;
        self.vms.iter().flatten().copied().filter(move |vm| hosts & vm.host != 0)
    }

    pub(crate) fn freeze_vms(&mut self, hosts: u8) {
        for vm in self.vms.iter_mut().flatten() {
            if hosts & vm.host != 0 && vm.state != RunState::Exited {
                vm.state = RunState::Frozen;
            }
        }
    }

    /// Only the hosts that the archive names are asked.
    pub(crate) fn recover_from_archive(&mut self, model: &Model) {
        self.log.truncate(1);
        let mut record = self.log[0];
        let lacks_witness = [
            (self.silent_hosts, Variation::SilentHostIsWitness),
            (self.restarted_hosts, Variation::RestartedAgentIsWitness),
        ]
        .into_iter()
        .any(|(hosts, variation)| {
            hosts & record.registered_hosts != 0 && !model.has_variation(variation)
        });
        if record.starting_vm != 0 && !record.is_uncertain {
            record.decided_vm = record.starting_vm - 1;
        }
        (record.starting_vm, record.is_rollback) = (0, false);
        let is_unknown = |vm: &Vm| record.is_created && vm.id > record.decided_vm && vm.has_run;
        let is_current = |vm: Vm| vm.id == record.active_vm && !vm.has_reported_final;
        if let Some(vm) = self.list_reachable_vms().filter(is_unknown).last() {
            record.adopt_vm(vm);
        } else if record.is_created && lacks_witness && !self.list_reachable_vms().any(is_current) {
            (record.is_uncertain, record.needs_consent) = (true, true);
            record.is_held = record.active_vm != 0;
        }
        self.freeze_vms(u8::MAX);
        (self.log[0], self.restarted_hosts) = (record, 0);
        self.recovery_count += 1;
    }
}
