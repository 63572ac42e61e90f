//! A handle from `open_guest` whose resume takes long.

use std::time::Duration;

use futures::future;
use sandplane_lifecycle::{SessionState, VmEvent};
use sandplane_runtime_sim::MessageAction;
use sandplane_sim::ClusterConfig;
use sandplane_throttle::Latency;

use crate::script::{FIRST_HOST, create_config, run_script};

#[test]
fn a_handle_waits_for_a_slow_resume_although_its_former_host_is_off() {
    let restore_mode = sandplane_host::RestoreMode::Eager;
    let mut config = ClusterConfig { restore_mode, cache_bytes: 0, ..create_config() };
    config.timeouts.idle_timeout *= 10;
    run_script(&config, &[], async |script| {
        let guest = script.client.open_guest(&script.id);
        guest.get_status().await.unwrap();
        script.start_eviction().await;
        script.wait_for_state(SessionState::Idle).await;
        script.wait_until("the destruction of the VM", || script.count_vms() == 0).await;
        script.cluster.kill_node(FIRST_HOST);
        let (model, mut profile) = (script.cluster.store().model(), config.store.profile.clone());
        profile.get_latency = Latency::Constant(Duration::from_secs(45));
        model.set_profile(profile).unwrap();
        assert_eq!(guest.get_status().await.unwrap().write_sequence, 1);
        model.set_profile(config.store.profile.clone()).unwrap();
        script.cluster.start_node(FIRST_HOST);
    });
}

#[test]
fn a_handle_reaches_a_vm_whose_acknowledgement_of_the_binding_is_lost() {
    run_script(&create_config(), &[], async |script| {
        script.start_eviction().await;
        script.wait_for_state(SessionState::Idle).await;
        let confirmation_dropped = script
            .filter_reports(|event| (*event == VmEvent::Serving).then_some(MessageAction::Drop));
        let (guest, runtime) =
            (script.client.open_guest(&script.id), script.cluster.client_runtime());
        let request = runtime.timeout(Duration::from_secs(3), guest.get_status());
        let (status, ()) = future::join(request, confirmation_dropped).await;
        assert_eq!(status.unwrap().unwrap().write_sequence, 1);
        script.clear_filter();
    });
}

#[test]
fn a_resume_returns_a_served_binding_whose_acknowledgement_is_lost() {
    run_script(&create_config(), &[], async |script| {
        script.start_eviction().await;
        script.wait_for_state(SessionState::Idle).await;
        let confirmation_dropped = script
            .filter_reports(|event| (*event == VmEvent::Serving).then_some(MessageAction::Drop));
        let (request, runtime) = (Default::default(), script.cluster.client_runtime());
        let resume = script.client.resume_session(&script.id, &request);
        let resume = runtime.timeout(Duration::from_secs(3), resume);
        let (session, ()) = future::join(resume, confirmation_dropped).await;
        assert_eq!(session.unwrap().unwrap().state, SessionState::Active);
        script.clear_filter();
    });
}

#[test]
fn an_idle_handle_does_not_wait_for_a_silent_host_that_its_session_has_left() {
    run_script(&create_config(), &[], async |script| {
        let guest = script.client.open_guest(&script.id);
        guest.get_status().await.unwrap();
        let watched_guest = script.client.open_watched_guest(&script.get_session().await).unwrap();
        script.start_eviction().await;
        script.wait_for_state(SessionState::Idle).await;
        script.wait_until("the destruction of the VM", || script.count_vms() == 0).await;
        script.cluster.set_paused(FIRST_HOST, true, false);
        script.sleep(Duration::from_secs(20)).await;
        let (runtime, timeout) = (script.cluster.client_runtime(), Duration::from_millis(500));
        let error =
            runtime.timeout(timeout, watched_guest.get_status()).await.unwrap().unwrap_err();
        assert_eq!(error.outcome, sandplane_client::Outcome::NotApplied);
        let status = runtime.timeout(timeout, guest.get_status()).await.unwrap();
        assert_eq!(status.unwrap().write_sequence, 1);
        script.cluster.set_paused(FIRST_HOST, false, false);
    });
}
