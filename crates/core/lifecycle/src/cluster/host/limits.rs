//! Limits on what a host can put into the log and the state.

use crate::cluster::session::transitions::validate_size;
use crate::{
    Command, HostCommand, MAX_MESSAGE_BYTES, ManifestDigest, Refusal, RestoreFailure, SessionSpec,
    SnapshotOrigin, VmContents, VmEvent, VmOrigin, VmReport,
};

const MAX_URL_BYTES: usize = 2048;

impl Command {
    /// Maximum number of events in [`HostCommand::Report`].
    pub const MAX_REPORTS: usize = 256;

    /// Checks the fields that come from a host, without regard to the state. A proposer calls it to
    /// keep an invalid command out of the log, and applying a command calls it again.
    pub fn validate(&self) -> Result<(), Refusal> {
        match self {
            Self::Host(HostCommand::Register(registration)) => {
                check_limit("the length of url", registration.url.len(), MAX_URL_BYTES)
            }
            Self::Host(HostCommand::Report { reports, .. }) => {
                check_limit("the number of reports", reports.len(), Self::MAX_REPORTS)?;
                reports.iter().try_for_each(validate_report)
            }
            _ => Ok(()),
        }
    }
}

fn validate_report(report: &VmReport) -> Result<(), Refusal> {
    // A VM's id is the epoch at which it was assigned. A higher one could be assigned again.
    check_limit("the vm of a report", report.vm.0, report.epoch.0)?;
    match &report.event {
        VmEvent::RestoreFailed(RestoreFailure { message, .. }) => {
            check_limit("the length of message", message.len(), MAX_MESSAGE_BYTES)
        }
        VmEvent::ExitedWithReason(reason) => {
            check_limit("the length of the exit reason", reason.as_str().len(), MAX_MESSAGE_BYTES)
        }
        VmEvent::Unassigned(VmContents::Written(size)) => validate_size(*size),
        VmEvent::Unassigned(
            VmContents::Traced(size, origin) | VmContents::Received(size, origin, _),
        ) => validate_size(*size).and_then(|()| validate_origin(report, origin)),
        _ => Ok(()),
    }
}

fn validate_origin(report: &VmReport, origin: &VmOrigin) -> Result<(), Refusal> {
    let lineage = origin.lineage.as_ref();
    check_limit("first_epoch", lineage.map_or(0, |it| it.first_epoch.0), report.vm.0)?;
    let metadata_bytes = lineage.map_or(0, |it| SessionSpec::count_metadata_bytes(&it.metadata));
    check_limit("the size of metadata", metadata_bytes, SessionSpec::MAX_METADATA_BYTES)?;
    let template = lineage.and_then(|lineage| lineage.template.as_ref());
    for snapshot in origin.base.iter().chain(template) {
        let pack_count = snapshot.manifest.working_set.len();
        check_limit(
            "the length of working_set",
            pack_count,
            ManifestDigest::MAX_WORKING_SET_PACKS,
        )?;
        if let SnapshotOrigin::Session { session, .. } = &snapshot.origin
            && Some(snapshot) == template
        {
            return Err(Refusal::OutOfRange(format!(
                "a snapshot of session {session} cannot be the template of VM {}",
                report.vm
            )));
        }
    }
    Ok(())
}

fn check_limit<T: Ord + std::fmt::Display>(name: &str, value: T, limit: T) -> Result<(), Refusal> {
    if value <= limit {
        return Ok(());
    }
    Err(Refusal::OutOfRange(format!("{name} is {value}, but must be at most {limit}")))
}
