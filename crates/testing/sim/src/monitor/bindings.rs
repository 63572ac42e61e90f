//! Checks that a resume returns only a binding that its host has applied (rule R25).

use std::collections::BTreeSet;

use sandplane_coordinator::ReturnedBinding;
use sandplane_host::link::ServedBinding;
use sandplane_lifecycle::{Epoch, SessionId};

use super::{Finding, Monitor, require};

/// Every binding under which a host has admitted requests.
pub(super) type ServedBindings = BTreeSet<(SessionId, Epoch)>;

impl Monitor {
    pub(crate) fn observe_served_binding(&self, ServedBinding(id, epoch): ServedBinding) {
        self.state.lock().served_bindings.insert((id, epoch));
    }

    pub(crate) fn observe_returned_binding(&self, ReturnedBinding(id, epoch): ReturnedBinding) {
        let result = check_binding(&self.state.lock().served_bindings, &id, epoch);
        self.report_result(Some(&id), result);
    }
}

fn check_binding(served: &ServedBindings, id: &SessionId, epoch: Epoch) -> Result<(), Finding> {
    require!(
        served.contains(&(id.clone(), epoch)),
        P3,
        "binding_returned_early",
        "a resume returned epoch {epoch}, under which no host has admitted requests yet"
    );
    Ok(())
}
