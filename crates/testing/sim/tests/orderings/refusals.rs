//! A response's status must agree with what its request did.

use std::time::Duration;

use futures::future;
use sandplane_client::Outcome;
use sandplane_lifecycle::{SessionState, VmEvent};
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::ResumeSession;
use sandplane_runtime::Body;
use sandplane_runtime_sim::MessageAction;

use crate::script::{create_config, run_script};

#[test]
fn a_resume_that_names_an_unknown_host_does_not_hasten_a_drain() {
    run_script(&create_config(), &["SetDraining"], async |script| {
        let (cluster, client) = (&script.cluster, &script.client);
        let host = client.get_host(&cluster.get_host_id(1)).await.unwrap();
        cluster.store().set_available(false);
        client.drain_host(&host.id, host.generation).await.unwrap();
        let get_count = || {
            cluster.read_committed_state(|it| it.get_session(&script.id).unwrap().eviction_count())
        };
        let drain_count = get_count();

        let request = ResumeSession { host: "unknown".parse().ok(), ..ResumeSession::default() };
        let runtime = cluster.client_runtime();
        let resume = runtime.timeout(Duration::from_secs(5), script.session.resume(&request)).await;
        assert_eq!(get_count(), drain_count);
        let error = resume.unwrap().unwrap_err();
        assert_eq!((error.code(), error.outcome), (Some(ErrorCode::NotFound), Outcome::NotApplied));
        cluster.store().set_available(true);
        script.check_saved_contents().await;
    });
}

#[test]
fn a_resume_waits_for_the_upload_that_outlives_its_vm() {
    let order = ["VM 1: Exited", "evicting at epoch 1", "saved 1-1-", "rollback required"];
    run_script(&create_config(), &order, async |script| {
        let cluster = &script.cluster;
        let epoch = script.get_session().await.epoch;
        cluster.store().set_available(false);
        let crash_and_resume = async {
            script.sleep(Duration::from_secs(2)).await;
            let vms = cluster.get_vms(1);
            vms.crash_vm(vms.get_vms()[0].key());
            script.sleep(Duration::from_millis(500)).await;
            assert_eq!(script.get_session().await.state, SessionState::Evicting);
            script.session.resume(&ResumeSession::default()).await
        };
        let end_outage = async {
            script.sleep(Duration::from_secs(3)).await;
            cluster.store().set_available(true);
        };
        let (_, resume, ()) =
            future::join3(script.session.checkpoint(epoch), crash_and_resume, end_outage).await;
        assert_eq!(resume.unwrap_err().code(), Some(ErrorCode::RollbackRequired));
    });
}

#[test]
fn a_create_that_an_eviction_overtakes_does_not_answer_201() {
    run_script(&create_config(), &["Evict(t,"], async |script| {
        let (config, runtime) =
            (script.cluster.create_client_config(), script.cluster.client_runtime());
        let request = http::Request::post(format!("{}/v1/sessions", config.coordinator_urls[0]))
            .header("authorization", config.api_token.to_header_value())
            .body(Body::from(r#"{"id": "t", "memory_bytes": 4096, "disk_bytes": 4096}"#));
        let confirmation_dropped = script
            .filter_reports(|event| (*event == VmEvent::Serving).then_some(MessageAction::Drop));
        let id = "t".parse().unwrap();
        let evict = async {
            confirmation_dropped.await;
            let session = script.client.wait_for_session_state(&id, SessionState::Active).await;
            script.client.evict_session(&id, session.unwrap().epoch).await.unwrap();
        };
        let (response, ()) = future::join(runtime.send(request.unwrap()), evict).await;
        assert_eq!(response.unwrap().status(), 503);
        script.clear_filter();
    });
}
