//! Captures that take long or fail, and guests that work without requests.

use std::time::Duration;

use sandplane_lifecycle::{CheckpointPolicy, SessionState};
use sandplane_protocol::api::CreateSession;
use sandplane_protocol::guest::{BackgroundWrites, ByteRange, Device};
use sandplane_vm_sim::Faults;

use crate::script::{FIRST_HOST, LONG_DELAY, Script, create_config, run_script};

impl Script {
    /// Starts a checkpoint whose capture lasts until the VM's process continues.
    async fn start_long_capture(&self) {
        self.cluster.set_paused(FIRST_HOST, false, true);
        self.request_checkpoint().await;
    }

    async fn request_checkpoint(&self) {
        let (client, id) = (self.client.clone(), self.id.clone());
        let epoch = self.get_session().await.epoch;
        let checkpoint = async move { drop(client.checkpoint_session(&id, epoch).await) };
        self.cluster.client_runtime().spawn_detached(checkpoint);
        self.sleep(Duration::from_secs(1)).await;
    }

    /// Returns the number of uploads that were started up to the saved snapshot.
    fn count_uploads(&self, id: &str) -> u64 {
        let id = id.parse().unwrap();
        let saved_id = self.cluster.read_committed_state(|it| it.get_session(&id)?.saved_id());
        saved_id.map_or(0, |id| id.sequence)
    }
}

#[test]
fn a_long_capture_is_not_repeated() {
    run_script(&create_config(), &["Captured 1-1-1", "saved 1-1-1"], async |script| {
        script.start_long_capture().await;
        script.sleep(LONG_DELAY).await;
        script.cluster.set_paused(FIRST_HOST, false, false);
        script.check_saved_contents().await;
    });
}

#[test]
fn a_delete_destroys_a_vm_during_its_capture() {
    run_script(&create_config(), &["Checkpoint", "Destroyed"], async |script| {
        script.start_long_capture().await;
        script.session.delete(None).await.unwrap();
        assert_eq!(script.count_vms(), 0);
        script.cluster.set_paused(FIRST_HOST, false, false);
    });
}

#[test]
fn an_exit_is_reported_during_a_capture() {
    run_script(&create_config(), &["Checkpoint", "VM 1: Exited"], async |script| {
        script.start_long_capture().await;
        let vms = script.cluster.get_vms(1);
        vms.crash_vm(vms.get_vms()[0].key());
        script.wait_for_state(SessionState::Dead).await;
        script.cluster.set_paused(FIRST_HOST, false, false);
    });
}

#[test]
fn failing_captures_are_retried_with_backoff() {
    let mut config = create_config();
    config.timeouts.idle_timeout = 2 * LONG_DELAY;
    run_script(&config, &["Checkpoint", "saved 1-1-"], async |script| {
        let vms = script.cluster.get_vms(1);
        vms.set_faults(Faults { failure_probability: 1.0, ..Faults::default() });
        script.request_checkpoint().await;
        script.sleep(LONG_DELAY).await;
        vms.set_faults(Faults::default());
        script.wait_until("the checkpoint", || script.count_uploads("s") > 0).await;
        assert!((2..=20).contains(&script.count_uploads("s")), "{}", script.count_uploads("s"));
    });
}

#[test]
fn a_guest_that_works_without_requests_is_saved_once_in_each_interval() {
    let mut config = create_config();
    config.timeouts.idle_timeout = 2 * LONG_DELAY;
    config.checkpoints =
        CheckpointPolicy { interval: Duration::from_secs(10), ..CheckpointPolicy::DISABLED };
    run_script(&config, &[], async |script| {
        let range = ByteRange { device: Device::Memory, offset: 0, length: 4 << 20 };
        let request = CreateSession {
            memory_bytes: Some(range.length),
            disk_bytes: Some(4096),
            ..CreateSession::new("detached".parse().unwrap())
        };
        let id = script.client.create_session(&request).await.unwrap().id;
        let writes = BackgroundWrites { range, bytes_per_minute: 60 * 4096 };
        script.client.open_guest(&id).set_background_writes(&writes).await.unwrap();
        script.sleep(LONG_DELAY).await;
        assert_eq!(script.count_uploads("detached"), 4);
    });
}
