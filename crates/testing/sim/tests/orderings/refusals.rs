//! A response's status must agree with what its request did.

use std::time::Duration;

use futures::future;
use sandplane_client::Outcome;
use sandplane_lifecycle::{SessionState, VmEvent};
use sandplane_protocol::api::{CreateSession, ResumeSession};
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_runtime::Body;
use sandplane_runtime_sim::MessageAction;
use sandplane_sim::ClusterConfig;

use crate::script::{Script, create_config, run_script};

#[test]
fn a_resume_that_names_an_unknown_host_does_not_hasten_a_drain() {
    run_script(&create_config(), &["SetDraining"], async |script| {
        let (cluster, client) = (&script.cluster, &script.client);
        let host = client.get_host(&cluster.get_host_id(1)).await.unwrap();
        script.set_store_blocked(crate::script::FIRST_HOST, true);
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
        script.set_store_blocked(crate::script::FIRST_HOST, false);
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

#[test]
fn a_client_whose_create_a_drain_overtakes_gets_a_binding() {
    run_script(&create_config(), &["SetDraining"], async |script| {
        let (client, id) = (&script.client, "t".parse().unwrap());
        let confirmation_dropped = script
            .filter_reports(|event| (*event == VmEvent::Serving).then_some(MessageAction::Drop));
        let drain = async {
            confirmation_dropped.await;
            let session = client.wait_for_session_state(&id, SessionState::Active).await.unwrap();
            let host = client.get_host(&session.host.unwrap()).await.unwrap();
            client.drain_host(&host.id, host.generation).await.unwrap();
            script.clear_filter();
        };
        let size = Some(4096);
        let request = CreateSession {
            memory_bytes: size,
            disk_bytes: size,
            ..CreateSession::new(id.clone())
        };
        let (session, ()) = future::join(client.create_session(&request), drain).await;
        client.open_bound_guest(&session.unwrap().binding.unwrap()).get_status().await.unwrap();
    });
}

/// Sends a guest request through the first coordinator, and returns the unread response.
async fn send_guest_request(script: &Script, id: &str) -> http::Response<Body> {
    let config = script.cluster.create_client_config();
    let url = format!("{}/v1/sessions/{id}/guest/status", config.coordinator_urls[0]);
    let request = http::Request::get(url)
        .header("authorization", config.api_token.to_header_value())
        .body(Body::empty());
    script.cluster.client_runtime().send(request.unwrap()).await.unwrap()
}

#[test]
fn a_guest_request_that_has_woken_its_session_gets_no_4xx() {
    run_script(&create_config(), &[], async |script| {
        for (is_evicted, expected) in
            [(false, ErrorCode::NotServing), (true, ErrorCode::NotForwarded)]
        {
            if is_evicted {
                script.wait_for_state(SessionState::Idle).await;
            }
            script.cluster.world().network().set_filter(|message| {
                let is_forwarded = message.path.starts_with("/v1/guest/") && !message.is_response;
                is_forwarded.then_some(MessageAction::Delay(Duration::from_secs(2)))
            });
            let evict = async {
                script.sleep(Duration::from_secs(1)).await;
                script.start_eviction().await;
            };
            let (response, ()) = future::join(send_guest_request(script, "s"), evict).await;
            assert_eq!(response.status(), expected.status());
            let body =
                sandplane_protocol::json::read_body(response.into_body(), 4096).await.unwrap();
            assert_eq!(serde_json::from_slice::<ApiError>(&body).unwrap().code, expected);
        }
    });
}

#[test]
fn a_guest_request_gets_no_429_if_the_limit_is_reached_during_its_resume() {
    // One guest request can be forwarded at a time.
    let config = ClusterConfig { max_requests: 2, cache_bytes: 0, ..create_config() };
    run_script(&config, &[], async |script| {
        let (id, size) = ("t".parse().unwrap(), Some(4096));
        let request =
            CreateSession { memory_bytes: size, disk_bytes: size, ..CreateSession::new(id) };
        script.client.create_session(&request).await.unwrap();
        script.start_eviction().await;
        script.wait_for_state(SessionState::Idle).await;
        script.cluster.world().network().set_filter(|message| {
            let is_forwarded = message.path.starts_with("/v1/guest/t/");
            is_forwarded.then_some(MessageAction::Delay(Duration::from_secs(5)))
        });
        script.cluster.store().set_available(false);
        let other_request = async {
            script.wait_for_state(SessionState::Resuming).await;
            script.cluster.store().set_available(true);
            send_guest_request(script, "t").await
        };
        let (response, _) = future::join(send_guest_request(script, "s"), other_request).await;
        assert_eq!(response.status(), ErrorCode::NotForwarded.status());
        assert_eq!(script.get_session().await.state, SessionState::Active);
    });
}
