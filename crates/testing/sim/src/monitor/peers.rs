//! The check that only the store's answers count as evidence of damage (rule R32).

use sandplane_lifecycle::{Command, HostCommand, RestoreFailureKind, VmEvent};

use super::{Finding, Monitor, require};

impl Monitor {
    /// Checks that a host whose restore fails for damage in `command` has had a faulty read of the store.
    pub(super) fn check_damage_evidence(&self, command: &Command) -> Result<(), Finding> {
        let Command::Host(HostCommand::Report { host, reports, .. }) = command else {
            return Ok(());
        };
        for report in reports {
            let is_damage = matches!(&report.event, VmEvent::RestoreFailed(failure) if failure.kind == RestoreFailureKind::DamagedRead);
            require!(
                !is_damage
                    || [&self.store, &self.wrong_store]
                        .iter()
                        .any(|store| store.has_failed_read(host.as_str())),
                P4,
                "damage_without_store_evidence",
                "{host} reports {report:?}, although the store has answered each of its reads correctly"
            );
        }
        Ok(())
    }
}
