//! A client returns to a VM on a draining host.

use std::time::Duration;

use sandplane_lifecycle::{HostState, SessionState};

use crate::script::{FIRST_HOST, create_config, run_script};

/// Above a few commits.
const RETURN_TIMEOUT: Duration = Duration::from_millis(200);

#[test]
fn returns_are_served_during_a_slow_drain_and_do_not_keep_it_from_ending() {
    run_script(
        &create_config(),
        &["SetDraining", "the store returns", "DrainReady"],
        async |script| {
            let (cluster, client) = (&script.cluster, &script.client);
            let host = client.get_host(&cluster.get_host_id(1)).await.unwrap();
            script.set_store_blocked(FIRST_HOST, true);
            script.start_eviction().await;
            client.drain_host(&host.id, host.generation).await.unwrap();
            for page_index in 1..4 {
                let resume = script.resume_session(None);
                let session = cluster.client_runtime().timeout(RETURN_TIMEOUT, resume).await;
                assert_eq!(session.unwrap().host.as_ref(), Some(&host.id));
                script.write_page(page_index).await;
                script.sleep(Duration::from_secs(2)).await;
                script.start_eviction().await;
            }
            script.resume_session(None).await;

            script.record_step("the store returns");
            script.set_store_blocked(FIRST_HOST, false);
            while client.get_host(&host.id).await.unwrap().state != HostState::Drained {
                script.sleep(Duration::from_millis(100)).await;
                script.resume_session(None).await;
            }
            assert_eq!(
                script.wait_for_state(SessionState::Active).await.host,
                Some(cluster.get_host_id(2))
            );
            script.check_contents(4).await;
        },
    );
}
