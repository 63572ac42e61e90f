//! Reports of reboots and exits.

use super::*;

#[test]
fn reboot_is_reported_once_and_before_the_final_snapshot() {
    let mut agent = Agent::with_upload_in_flight();
    agent.observe(Observation::Uploaded(MANIFEST));
    agent.observe(Observation::Rebooted(2));
    assert_eq!(agent.get_pending_event(), Some(VmEvent::Rebooted { count: 2 }));
    agent.send_report();
    assert!(matches!(agent.get_pending_event(), Some(VmEvent::SnapshotStored(_))));
}

#[test]
fn exit_is_reported_with_its_reason() {
    let mut agent = Agent::with_running_vm();
    let reason = ExitReason::new("killed by signal 9".to_owned());
    agent.observe(Observation::ExitReason(reason.clone()));
    agent.observe(Observation::Exited);
    assert_eq!(agent.get_pending_event(), Some(VmEvent::ExitedWithReason(reason)));
}
