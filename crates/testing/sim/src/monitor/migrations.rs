//! Checks that a migration's destination continues from the state of its source (R33, R34).

use std::collections::BTreeSet;

use sandplane_lifecycle::{ClusterId, MigrationVms, Session, VmId};
use sandplane_vm::Geometry;
use sandplane_vm_sim::SimVm;

use super::commands::find_activated_vm;
use super::integrity::{DamageLog, check_held_pages};
use super::restore::StoreView;
use super::truth::{CaptureTruth, Contents, SessionTruth};
use super::{Finding, Monitor, require};
use crate::Trigger;

#[derive(Default)]
pub(crate) struct MigrationTruth {
    /// Every VM that a committed migration has named as its destination.
    pub(super) destinations: BTreeSet<VmId>,
    /// The latest of those that was restored, with its contents.
    pub(super) received: Option<(VmId, Contents)>,
    /// The source's pages when the latest migration began.
    start: Option<CaptureTruth>,
}

/// Returns the migration that the change from `previous` to `record` has completed.
pub(super) fn find_completed_migration(
    previous: Option<&Session>,
    record: &Session,
) -> Option<MigrationVms> {
    previous?.get_migration_vms().filter(|vms| find_activated_vm(record) == Some(vms.destination))
}

impl Monitor {
    /// Fires the triggers of a round's capture of `source`, on both hosts.
    pub(super) fn observe_migration_round(&self, truth: &SessionTruth, source: &SimVm) {
        let trigger = if source.can_run() { Trigger::MigrationRound } else { Trigger::Handover };
        let ids = truth.migration.destinations.last().into_iter().chain([&source.key().vm]);
        ids.filter_map(|id| truth.vms.get(id)).for_each(|vm| self.fire_trigger(trigger, vm.host));
    }

    pub(super) fn check_migration(
        &self,
        (cluster, log): (&ClusterId, &DamageLog),
        truth: &mut SessionTruth,
        (previous, record): (Option<&Session>, &Session),
    ) -> Result<(), Finding> {
        let Some(MigrationVms { source, destination }) = find_completed_migration(previous, record)
        else {
            self.observe_migration_start(truth, record);
            return Ok(());
        };
        let received = truth
            .migration
            .received
            .filter(|(id, _)| *id == destination)
            .map(|(_, contents)| contents);
        let vm = &truth.vms[&source];
        let (contents, answered_sequence) =
            (vm.process.as_deref().map(Contents::read), vm.answered_sequence);
        require!(
            received.is_some_and(|received| {
                received.write_sequence >= answered_sequence
                    && contents.is_none_or(|it| it == received)
            }),
            P5,
            "migrated_contents_differ",
            "VM {destination} was activated with {received:?}, but its source has {contents:?} and \
             answered at write_sequence {answered_sequence}"
        );
        if let (Some(saved), Some(verified), Some(start)) =
            (record.saved(), &truth.saved, &truth.migration.start)
        {
            // The destination has a copy of the manifest.
            let mut damage = log.select_lasting_damage(&verified.keys, start.time);
            damage.retain(|key, _| key.ends_with(".pack"));
            let pins = self.take_pinned_damage(&mut damage, (vm.host, start.time));
            let geometry = Geometry { size: record.spec().size, page_bytes: self.page_bytes };
            let view = StoreView { store: &self.store, cluster, damage: &damage };
            check_held_pages(view, saved, geometry, (vm, start))?;
            truth.required_pins.extend(pins);
        }
        truth
            .vms
            .get_mut(&destination)
            .into_iter()
            .for_each(|vm| vm.answered_sequence = answered_sequence);
        Ok(())
    }

    pub(super) fn observe_migration_start(&self, truth: &mut SessionTruth, record: &Session) {
        if let Some(vms) = record.get_migration_vms()
            && truth.migration.destinations.insert(vms.destination)
        {
            let source = truth.vms.get(&vms.source).and_then(|vm| vm.process.as_ref());
            truth.migration.start = source.map(|process| CaptureTruth {
                rewrite_part: None,
                time: self.world.now(),
                missing_pages: process.get_missing_pages(),
                lost_pages: process.get_lost_pages(),
                parent_keys: Default::default(),
            });
        }
    }
}
