//! Keeping the cached objects that may be the only intact copies of a VM's missing pages.

use std::pin::pin;
use std::sync::Arc;

use futures::future::select;
use sandplane_lifecycle::{SnapshotRef, VmMachine};

use crate::host::{Host, VmSlot};

type RewriteSources = Option<[Option<SnapshotRef>; 2]>;

fn select_rewrite_sources(machine: &VmMachine) -> RewriteSources {
    let assignment =
        machine.assignment().filter(|assignment| machine.is_rewrite_required(assignment))?;
    Some([assignment.saved.clone(), assignment.template.clone()])
}

/// Pins the cached objects of the session, its lenders and its template while a rewrite is required, from this
/// call until the returned future is dropped. That future never completes.
pub(crate) fn pin_rewrite_sources(
    host: &Arc<Host>,
    slot: &Arc<VmSlot>,
) -> impl Future<Output = ()> + use<> {
    let (engine, host, slot) = (host.engine.clone(), host.clone(), slot.clone());
    let create_pin = move |slot: &VmSlot| {
        let sources = select_rewrite_sources(&slot.machine.lock());
        (engine.pin_cached_objects(sources.iter().flatten().flatten()), sources)
    };
    let mut pin = create_pin(&slot);
    async move {
        loop {
            let (_, sources) = &pin;
            let _lender_pin = match sources {
                Some([Some(saved), _]) => host.engine.pin_lender_objects(saved).await,
                _ => None,
            };
            slot.wait_for_machine(|machine| select_rewrite_sources(machine) != *sources).await;
            pin = create_pin(&slot);
        }
    }
}

/// Holds the pins of an earlier agent's VM until this agent knows whether it lacks pages.
pub(crate) fn pin_until_adopted(host: &Arc<Host>, slot: &Arc<VmSlot>) {
    let (pins, slot) = (pin_rewrite_sources(host, slot), slot.clone());
    host.runtime.spawn_detached(async move {
        select(pin!(pins), pin!(slot.wait_for_machine(|machine| !machine.is_awaiting_find())))
            .await;
    });
}
