//! A response's status must agree with what its request did.

use std::time::Duration;

use sandplane_client::Outcome;
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::ResumeSession;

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
