//! A hedge or a copy of a client's request arrives after its original.

use std::time::Duration;

use futures::future;
use sandplane_lifecycle::{Integrity, SessionState};
use sandplane_protocol::api::ResumeSession;
use sandplane_runtime_sim::MessageAction;

use crate::script::{Script, create_config, run_script};

const DUPLICATE_DELAY: Duration = Duration::from_secs(5);

fn duplicate_resumes(script: &Script) {
    script.cluster.world().network().set_filter(|message| {
        message.path.ends_with("/resume").then_some(MessageAction::Duplicate(DUPLICATE_DELAY))
    });
}

/// Runs `call` while the store is unavailable for the first `outage`.
async fn run_with_store_outage<T>(
    script: &Script,
    outage: Duration,
    call: impl Future<Output = T>,
) -> T {
    script.cluster.store().set_available(false);
    let end_outage = async {
        script.sleep(outage).await;
        script.cluster.store().set_available(true);
    };
    future::join(call, end_outage).await.0
}

#[test]
fn a_late_copy_of_a_resume_does_not_undo_the_next_eviction() {
    run_script(&create_config(), &["idle at epoch 1", "idle at epoch 2"], async |script| {
        script.start_eviction().await;
        script.wait_for_state(SessionState::Idle).await;
        duplicate_resumes(script);
        script.resume_session(None).await;
        script.start_eviction().await;
        script.sleep(2 * DUPLICATE_DELAY).await;
        let session = script.get_session().await;
        assert_eq!((session.state, session.epoch.0), (SessionState::Idle, 2));
    });
}

#[test]
fn a_late_copy_of_a_consent_does_not_accept_the_next_loss() {
    let order = ["rollback required", "refused: writes since the saved snapshot may be lost"];
    run_script(&create_config(), &order, async |script| {
        let epoch = script.save_checkpoint().await.epoch;
        duplicate_resumes(script);
        script.session.roll_back(epoch).await.unwrap();
        script.write_page(1).await;
        let vms = script.cluster.get_vms(1);
        vms.crash_vm(vms.get_vms()[0].key());
        script.sleep(2 * DUPLICATE_DELAY).await;
        let session = script.get_session().await;
        assert_eq!((session.rollback_required, session.rollback_count), (true, 0));
    });
}

#[test]
fn a_slow_resume_with_an_epoch_does_not_fail_on_its_own_hedge() {
    let mut config = create_config();
    config.cache_bytes = 0;
    let order = ["resuming at epoch 2", "epoch: Some(Epoch(1))", "active at epoch 2"];
    run_script(&config, &order, async |script| {
        script.start_eviction().await;
        let epoch = Some(script.wait_for_state(SessionState::Idle).await.epoch);
        let request = ResumeSession { epoch, ..ResumeSession::default() };
        let resume = script.session.resume(&request);
        run_with_store_outage(script, Duration::from_secs(8), resume).await.unwrap();
        script.check_contents(1).await;
    });
}

#[test]
fn a_verification_does_not_report_the_suspicion_of_its_own_hedge() {
    let order = ["RequestVerification", "RequestVerification", "RecordVerification"];
    run_script(&create_config(), &order, async |script| {
        script.save_checkpoint().await;
        let verification = script.client.verify_session(&script.id);
        let session = run_with_store_outage(script, Duration::from_millis(600), verification).await;
        assert_eq!(session.unwrap().saved_snapshot.unwrap().integrity, Integrity::Intact);
    });
}
