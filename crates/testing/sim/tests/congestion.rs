//! Settling and collection while the store is saturated or slow.

#![allow(clippy::unwrap_used)]

use std::time::Duration;

use rand::RngExt;
use sandplane_client::{Client, Device};
use sandplane_lifecycle::SessionState;
use sandplane_protocol::api::{CreateSession, Session};
use sandplane_sim::fleet::Scenario;
use sandplane_sim::{
    Cluster, ClusterConfig, ClusterSimulation, RunOptions, RunReport, compute_settling_bound,
};
use sandplane_snapshot::UploadOrder;
use sandplane_throttle::{ByteSize, Latency, StoreProfile};

/// The drain of one host saturates the store until the VMs of the others have reached their idle
/// timeout. The audit then finds those in uploads that last several times `settle_timeout`.
const SATURATED_SCENARIO: &str = r#"
    version = 1
    duration = "20s"
    client = { settle_timeout = "1m", poll_interval = "30s", audit_share = 1.0, setup_concurrency = 64 }
    cluster = { host_count = 4, idle_timeout = "1m", checkpoint_idle_delay = "0s", checkpoint_interval = "0s", precopy_rounds = 0 }
    store.upload_bandwidth = "10MB"
    simulation.bytes_per_page = "32MiB"

    [[class]]
    name = "serving"
    session_count = 40
    active_count = 40
    sandbox.content = { compression_ratio = 1.0, incompressible_share = 1.0 }
    activity = { work_duration = "100d", request_interval = "5s", wait_duration = "1s" }
    writes.memory = "128MiB"

    [[timeline]]
    at = "20s"
    action.drain = { count = 1 }
"#;

fn run_scenario(text: &str) -> RunReport {
    text.parse::<Scenario>().unwrap().run(0, &RunOptions::default(), None)
}

fn run_script(config: ClusterConfig, script: impl AsyncFnOnce(&Cluster, &Client)) {
    let simulation = ClusterSimulation::new(0, config, &RunOptions::default()).unwrap();
    let report = simulation.run(async |cluster| {
        cluster.wait_until_ready(Duration::from_secs(10)).await;
        script(cluster, &cluster.create_client(cluster.client_runtime())).await;
    });
    assert_eq!(report.violations, []);
}

/// Creates a session with `byte_count` unsaved, incompressible bytes.
async fn create_session(cluster: &Cluster, client: &Client, id: &str, byte_count: u64) -> Session {
    let request = CreateSession {
        memory_bytes: Some(byte_count),
        disk_bytes: Some(4096),
        ..CreateSession::new(id.parse().unwrap())
    };
    let session = client.create_session(&request).await.unwrap();
    let data = cluster.world().create_rng(id).random_iter::<u8>().take(byte_count as usize);
    client.open_guest(&session.id).write(Device::Memory, 0, data.collect()).await.unwrap();
    session
}

#[test]
fn audit_waits_for_uploads_that_are_within_the_settling_bound() {
    let report = run_scenario(SATURATED_SCENARIO);
    assert_eq!(report.violations, []);
    assert!(report.measurements["upload_max_seconds"] > 300.0, "{:?}", report.measurements);
}

/// No VM reaches its idle timeout.
#[test]
fn drain_settles_within_the_bound_beside_the_checkpoints_of_other_hosts() {
    let text = SATURATED_SCENARIO
        .replace(r#"idle_timeout = "1m""#, r#"idle_timeout = "20m""#)
        .replace(r#"checkpoint_idle_delay = "0s""#, r#"checkpoint_idle_delay = "10s""#)
        .replace("precopy_rounds = 0", "precopy_rounds = 2")
        .replace(r#"at = "20s""#, r#"at = "19s""#);
    let report = run_scenario(&text);
    assert_eq!(report.violations, []);
    // Alone, the uploads of the drained host take about 300 s.
    assert!(report.settling_seconds.unwrap() > 400.0, "{:?}", report.settling_seconds);
}

#[test]
fn audit_reports_an_upload_that_exceeds_the_settling_bound() {
    let permanent_fault = r#"
        [[timeline]]
        at = "20s"
        action.fault = { kind = "partition_store", target = "host", first_index = 3 }"#;
    let report = run_scenario(&format!("{SATURATED_SCENARIO}{permanent_fault}"));
    assert!(report.settling_seconds.is_some(), "the run ended before the audit");
    let violation = &report.violations[0];
    assert_eq!(violation.rule, "not_settled");
    assert!(violation.message.contains("evicting at the settling bound"), "{violation}");
}

/// Host 0 is drained and cannot save its VMs, while the checkpoints of the others saturate the store.
fn run_stuck_drain(fault: &str, planted_bug: Option<&str>) -> RunReport {
    let text = SATURATED_SCENARIO
        .replace(r#"idle_timeout = "1m""#, r#"idle_timeout = "20m""#)
        .replace(r#"checkpoint_idle_delay = "0s""#, r#"checkpoint_idle_delay = "10s""#)
        .replace(r#"at = "20s""#, r#"at = "19s""#);
    let options = RunOptions { planted_bug: planted_bug.map(str::to_owned), ..Default::default() };
    let text = format!("{text}\n[[timeline]]\nat = \"0s\"\naction.fault = {fault}");
    text.parse::<Scenario>().unwrap().run(0, &options, None)
}

#[test]
fn session_that_is_stuck_beside_a_saturated_store_fails_before_the_saturation_ends() {
    let reports = [
        run_stuck_drain(r#"{ kind = "partition_store", target = "host" }"#, None),
        run_stuck_drain(
            r#"{ kind = "partition_store", target = "host", duration = "40s" }"#,
            Some("r8_failed_put_leaks_slot"),
        ),
    ];
    for report in &reports {
        let violation = &report.violations[0];
        assert_eq!(violation.rule, "not_settled");
        assert!(violation.message.contains("made no progress"), "{violation}");
    }
    // The warm-up lasts 1,200 s, and the checkpoints saturate the store for 300 s after it.
    assert!(reports[1].violations[0].seconds < 1300.0, "{:?}", reports[1].violations);
}

/// Each host has one upload, so no order of a host's uploads can favor the pending one.
#[test]
fn settling_bound_must_count_the_uploads_that_begin_after_the_fault() {
    const HOST_COUNT: usize = 8;
    const UPLOAD_BYTES: u64 = 64 << 10;
    for upload_order in [UploadOrder::ShortestFirst, UploadOrder::Fifo] {
        let mut config = ClusterConfig { host_count: HOST_COUNT, ..ClusterConfig::default() };
        config.engine.upload_order = upload_order;
        config.store.profile.upload_bandwidth = Some(ByteSize(UPLOAD_BYTES / 30));
        run_script(config, async |cluster, client| {
            let mut sessions = Vec::new();
            for index in 0..HOST_COUNT {
                let id = format!("s{index}");
                sessions.push(create_session(cluster, client, &id, UPLOAD_BYTES).await);
            }
            let (pending, later) = sessions.split_first().unwrap();
            cluster.store().set_available(false);
            client.evict_session(&pending.id, pending.epoch).await.unwrap();
            cluster.world().sleep(Duration::from_secs(20)).await;
            cluster.store().set_available(true);
            let healed_at = cluster.world().now();
            for session in later {
                client.evict_session(&session.id, session.epoch).await.unwrap();
            }

            let compute_bound = |bytes| compute_settling_bound(cluster.config(), bytes, false);
            cluster.world().sleep(compute_bound(UPLOAD_BYTES)).await;
            let state = client.get_session(&pending.id).await.unwrap().state;
            assert_eq!(state, SessionState::Evicting);
            let total_bytes = HOST_COUNT as u64 * UPLOAD_BYTES;
            cluster.wait_until_settled(healed_at, compute_bound(total_bytes)).await;
        });
    }
}

/// One pass of the sweep takes 400 sessions x 2 s / 16 concurrent listings = 50 s.
#[test]
fn sweep_backlog_does_not_delay_the_collection_of_a_changed_session() {
    let sweep_interval = Duration::from_secs(1);
    let config = ClusterConfig { host_count: 7, sweep_interval, ..ClusterConfig::default() };
    run_script(config, async |cluster, client| {
        for index in 0..400 {
            create_session(cluster, client, &format!("other-{index}"), 4096).await;
        }
        let Session { id, epoch, .. } = create_session(cluster, client, "removed", 4096).await;
        client.checkpoint_session(&id, epoch).await.unwrap();
        let get_latency = Latency::Constant(Duration::from_secs(2));
        let profile = StoreProfile { get_latency, ..StoreProfile::default() };
        cluster.store().model().set_profile(profile).unwrap();
        cluster.world().sleep(Duration::from_secs(60)).await;

        let find_object =
            || cluster.store().list_keys().into_iter().find(|it| it.contains("/sessions/removed/"));
        assert!(find_object().is_some());
        client.delete_session(&id, None).await.unwrap();
        // The delete and the VM's destruction each cause one listing.
        cluster.world().sleep(Duration::from_secs(6)).await;
        assert_eq!(find_object(), None);
    });
}
