//! A VM is saved while it is partly loaded.

use std::time::Duration;

use sandplane_lifecycle::{SessionState, VmEvent};
use sandplane_protocol::ErrorCode;
use sandplane_runtime_sim::{MessageAction, ObjectDamage};
use sandplane_sim::ClusterConfig;
use sandplane_throttle::Latency;

use crate::script::{Script, create_config, run_script};

/// The background load takes one slow request for each page.
fn create_slow_load_config() -> ClusterConfig {
    let mut config = create_config();
    (config.cache_bytes, config.engine.prefetch_concurrency) = (0, 1);
    (config.engine.pack_bytes, config.engine.working_set_bytes) = (4096, 4096);
    config.engine.working_set_slack_bytes = 0;
    let p50 = Duration::from_millis(200);
    config.store.profile.get_latency = Latency::LogNormal { p50, p99: p50 * 2 };
    config
}

/// Writes eight pages, and resumes the session on the second host.
async fn start_lazy_restore(script: &Script) {
    for page_index in 1..8 {
        script.write_page(page_index).await;
    }
    script.start_eviction().await;
    script.wait_for_state(SessionState::Idle).await;
    script.resume_session(Some(2)).await;
}

#[test]
fn an_eviction_pauses_the_background_load_and_a_return_continues_it() {
    run_script(&create_slow_load_config(), &[], async |script| {
        start_lazy_restore(script).await;
        let vm = script.cluster.get_vms(2).get_vms().remove(0);
        let count_missing_pages = || vm.get_missing_pages().iter().map(|it| it.len()).sum::<u64>();
        let completion = script.filter_reports(|event| {
            matches!(event, VmEvent::SnapshotStored(_)).then_some(MessageAction::Drop)
        });
        script.start_eviction().await;
        completion.await;
        script.sleep(Duration::from_secs(10)).await;
        assert!(count_missing_pages() > 0, "the load continued during the eviction");

        script.resume_session(None).await;
        script.clear_filter();
        script.wait_until("the end of the load", || count_missing_pages() == 0).await;
        script.check_contents(8).await;
    });
}

#[test]
fn a_checkpoint_is_refused_if_its_incomplete_snapshot_gets_no_verdict() {
    let mut config = create_slow_load_config();
    config.timeouts.idle_timeout = Duration::from_secs(300);
    run_script(&config, &[], async |script| {
        let cluster = &script.cluster;
        start_lazy_restore(script).await;
        let mut keys = cluster.store().list_keys();
        keys.retain(|key| key.ends_with(".pack"));
        keys.iter().for_each(|key| cluster.damage_object(key, ObjectDamage::InvertedByte(2000)));
        script.set_replica_snapshot_access_blocked(true);
        script.sleep(Duration::from_secs(10)).await;

        let result = script.session.checkpoint(script.get_session().await.epoch).await;
        assert_eq!(result.unwrap_err().code(), Some(ErrorCode::InvalidState));
        cluster.repair_objects();
        script.set_replica_snapshot_access_blocked(false);
        script.check_contents(8).await;
    });
}
