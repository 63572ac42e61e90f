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
fn snapshot_of_an_earlier_agent_is_recorded_after_its_reboots() {
    let mut agent = Agent::with_upload_in_flight();
    agent.observe(Observation::Rebooted(2));
    agent.observe(Observation::Uploaded(MANIFEST));
    let kept = agent.machine.get_kept_snapshot().unwrap();
    let mut cluster = agent.cluster;
    cluster.register_host("a");
    let mut agent = Agent::start(cluster, true);
    agent.perform(Action::Find, Observation::EarlierUpload(kept.clone()));
    agent.observe(Observation::Exited);
    agent.observe(Observation::EarlierUploadChecked { is_present: true });
    while agent.cluster.get_session().saved_id() != Some(kept.stored.id) {
        agent.send_report();
    }
    assert_eq!(agent.cluster.get_session().reboot_count(), 2);
}

#[test]
fn exit_is_reported_with_its_reason() {
    let mut agent = Agent::with_running_vm();
    let reason = ExitReason::new("killed by signal 9".to_owned());
    agent.observe(Observation::ExitReason(reason.clone()));
    agent.observe(Observation::Exited);
    assert_eq!(agent.get_pending_event(), Some(VmEvent::ExitedWithReason(reason)));
}
