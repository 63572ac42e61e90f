//! Saving a session and getting it back.

use std::time::Instant;

use bytesize::ByteSize;
use sandplane_client::Device;
use sandplane_lifecycle::{DeadReason, HostState, SessionState, Timeouts};
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::ResumeSession;

use crate::support::{
    MIB, SECOND, Sandbox, TestCluster, assert_fenced, assert_refused, wait_until,
};

/// At this rate the upload of a [`Sandbox`] takes longer than any test may run.
const SLOW_UPLOAD: Option<ByteSize> = Some(ByteSize::kb(20));

async fn wait_for_upload_start(cluster: &TestCluster, previous_bytes: u64) {
    wait_until("the upload has started", async || {
        cluster.get_uploaded_bytes().await > previous_bytes + 10_000
    })
    .await;
}

#[tokio::test]
async fn resume_on_another_host_is_byte_exact_after_the_origin_is_destroyed() {
    let cluster = TestCluster::start().await;
    let mut sandbox = Sandbox::create(&cluster.client, "moved").await;
    let origin = sandbox.get_host();
    let target = cluster.get_other_host(&origin);
    sandbox.evict().await;
    cluster.destroy_host(&origin).await;
    sandbox.resume(Some(&target)).await;
    sandbox.verify().await;

    // The second snapshot is incremental, and returns to the origin's empty directory.
    sandbox.write(Device::Disk, 3 * MIB, 9000).await;
    let uploaded_bytes = cluster.get_uploaded_bytes().await;
    sandbox.evict().await;
    assert!(cluster.get_uploaded_bytes().await - uploaded_bytes < MIB as u64 / 2);
    cluster.destroy_host(&target).await;
    cluster.restart_and_wait(origin.as_str()).await;
    sandbox.resume(Some(&origin)).await;
    sandbox.verify().await;
    assert_eq!(sandbox.session.rollback_count, 0);
}

#[tokio::test]
async fn vm_is_kept_until_an_upload_that_outlasts_every_timeout_is_recorded() {
    let timeouts = Timeouts {
        idle_timeout: SECOND,
        suspect_timeout: 2 * SECOND,
        lease_duration: 4 * SECOND,
        host_lost_timeout: 5 * SECOND,
    };
    let cluster = TestCluster::start_with(|options| {
        options.timeouts = timeouts;
        options.store_profile.upload_bandwidth = SLOW_UPLOAD;
        options.coordinator_settings.insert("sweep_interval".into(), "1s".into());
    })
    .await;
    let mut sandbox = Sandbox::create(&cluster.client, "slow").await;
    let origin = sandbox.wait_for_state(SessionState::Evicting).await.host.unwrap();
    wait_for_upload_start(&cluster, 0).await;
    let vm_pids = cluster.list_vm_pids(&origin);
    assert_eq!(vm_pids.len(), 1);

    let start_time = Instant::now();
    wait_until("every timeout has passed", async || {
        assert_ne!(sandbox.fetch_session().await.state, SessionState::Idle);
        assert_eq!(cluster.list_vm_pids(&origin), vm_pids);
        start_time.elapsed() > timeouts.host_lost_timeout + 2 * SECOND
    })
    .await;

    cluster.set_upload_bandwidth(Some(ByteSize::mb(5))).await;
    wait_until("the VM is destroyed", async || cluster.list_vm_pids(&origin).is_empty()).await;
    let session = sandbox.fetch_session().await;
    assert_eq!((session.state, session.rollback_required), (SessionState::Idle, false));
    sandbox.resume(Some(&cluster.get_other_host(&origin))).await;
    sandbox.verify().await;
}

#[tokio::test]
async fn return_during_the_upload_gets_the_same_vm_before_anything_is_saved() {
    let cluster =
        TestCluster::start_with(|it| it.store_profile.upload_bandwidth = SLOW_UPLOAD).await;
    let mut sandbox = Sandbox::create(&cluster.client, "returning").await;
    let (origin, first_epoch) = (sandbox.get_host(), sandbox.session.epoch);
    let vm_pids = cluster.list_vm_pids(&origin);
    sandbox.start_eviction().await;
    wait_for_upload_start(&cluster, 0).await;
    assert_refused(sandbox.open_bound_guest().get_status().await, ErrorCode::NotServing);

    sandbox.resume(None).await;
    sandbox.write(Device::Memory, 4096, 10_000).await;
    sandbox.verify().await;
    assert_eq!(
        sandbox.fetch_session().await.saved_snapshot,
        None,
        "the return waited for the upload"
    );
    assert_eq!(sandbox.session.epoch, first_epoch.next());
    assert_eq!(cluster.list_vm_pids(&origin), vm_pids);

    // The overtaken upload neither ends the new binding nor hides the later write.
    cluster.set_upload_bandwidth(None).await;
    let saved =
        cluster.client.wait_for_session(&sandbox.id, |it| it.saved_snapshot.is_some()).await;
    assert_eq!(saved.unwrap().state, SessionState::Active);
    assert_eq!(cluster.list_vm_pids(&origin), vm_pids);
    sandbox.evict().await;
    sandbox.resume(Some(&cluster.get_other_host(&origin))).await;
    sandbox.verify().await;
}

#[tokio::test]
async fn every_action_with_an_old_epoch_is_rejected() {
    let cluster = TestCluster::start().await;
    let client = &cluster.client;
    let mut sandbox = Sandbox::create(client, "fenced").await;
    let origin = sandbox.get_host();
    let mut old_bindings = Vec::new();
    // The first old binding ends on the current host, the second on the other one.
    for host in [cluster.get_other_host(&origin), origin] {
        old_bindings.push((sandbox.session.epoch, sandbox.open_bound_guest()));
        sandbox.evict().await;
        sandbox.resume(Some(&host)).await;
    }
    let id = &sandbox.id;
    for (epoch, guest) in old_bindings {
        assert_refused(client.evict_session(id, epoch).await, ErrorCode::StaleEpoch);
        assert_refused(client.checkpoint_session(id, epoch).await, ErrorCode::StaleEpoch);
        assert_refused(client.delete_session(id, Some(epoch)).await, ErrorCode::StaleEpoch);
        for allow_rollback in [false, true] {
            let request =
                ResumeSession { allow_rollback, epoch: Some(epoch), ..Default::default() };
            assert_refused(client.resume_session(id, &request).await, ErrorCode::StaleEpoch);
        }
        assert_fenced(guest.write(Device::Disk, 0, "stale".into()).await);
        assert_fenced(guest.read(Device::Disk, 0, 5).await);
    }
    assert_eq!(sandbox.fetch_session().await, sandbox.session);
    sandbox.verify().await;
}

#[tokio::test]
async fn drain_saves_and_destroys_every_vm_of_a_host() {
    let cluster = TestCluster::start_with(|options| {
        options.host_settings.extend(toml::toml! { evict_on_drain = true });
    })
    .await;
    let client = &cluster.client;
    let [drained_id, other_id] = ["host-1", "host-2"].map(|id| id.parse().unwrap());
    let other = client.get_host(&other_id).await.unwrap();
    let other = client.drain_host(&other_id, other.generation).await.unwrap();
    let mut sandboxes = Vec::new();
    for id in ["first", "second", "third"] {
        sandboxes.push(Sandbox::create(client, id).await);
    }
    client.undrain_host(&other_id, other.generation).await.unwrap();
    assert_eq!(cluster.list_vm_pids(&drained_id).len(), 3);

    cluster.set_upload_bandwidth(SLOW_UPLOAD).await;
    let generation = client.get_host(&drained_id).await.unwrap().generation;
    let draining = client.drain_host(&drained_id, generation).await.unwrap();
    assert_eq!((draining.state, draining.generation), (HostState::Draining, generation.next()));
    assert_refused(client.undrain_host(&drained_id, generation).await, ErrorCode::StaleEpoch);
    wait_for_upload_start(&cluster, 0).await;
    assert_eq!(client.get_host(&drained_id).await.unwrap().state, HostState::Draining);

    // A user who returns during the drain does not keep it from ending.
    tokio::join!(sandboxes[0].resume(None), cluster.set_upload_bandwidth(Some(ByteSize::mb(20))));
    let drained = client.wait_for_host_state(&drained_id, HostState::Drained).await.unwrap();
    assert_eq!((drained.vm_count, cluster.list_vm_pids(&drained_id)), (0, vec![]));
    for sandbox in &mut sandboxes {
        sandbox.resume(None).await;
        assert_eq!(sandbox.get_host(), other_id);
        sandbox.verify().await;
    }
    let undrained = client.undrain_host(&drained_id, drained.generation).await.unwrap();
    assert_eq!(undrained.state, HostState::Ready);
}

#[tokio::test]
async fn idle_session_is_evicted_although_it_is_polled_and_wakes_on_a_guest_request() {
    let cluster = TestCluster::start_with(|options| options.timeouts.idle_timeout = SECOND).await;
    let sandbox = Sandbox::create(&cluster.client, "idle").await;
    let idle = sandbox.wait_for_state(SessionState::Idle).await;
    assert_eq!((idle.binding, idle.rollback_required), (None, false));
    sandbox.verify().await;
    assert!(sandbox.guest.get_cached_session().unwrap().epoch > idle.epoch);
}

#[tokio::test]
async fn session_idle_timeout_evicts_only_that_session() {
    let idle_timeout = SECOND * 86_400;
    let cluster =
        TestCluster::start_with(|options| options.timeouts.idle_timeout = idle_timeout).await;
    let bystander = Sandbox::create(&cluster.client, "bystander").await;
    let sandbox = Sandbox::create(&cluster.client, "short").await;
    assert_refused(
        cluster.client.set_idle_timeout(&sandbox.id, Some(0)).await,
        ErrorCode::InvalidRequest,
    );
    cluster.client.set_idle_timeout(&sandbox.id, Some(1)).await.unwrap();
    assert_eq!(sandbox.wait_for_state(SessionState::Idle).await.idle_timeout_seconds, Some(1));
    assert_eq!(bystander.fetch_session().await.state, SessionState::Active);
    sandbox.verify().await;
    sandbox.wait_for_state(SessionState::Idle).await;
}

#[tokio::test]
async fn obsolete_objects_are_collected_and_delete_removes_the_rest() {
    let cluster = TestCluster::start().await;
    let client = &cluster.client;
    let bystander = Sandbox::create(client, "bystander").await;
    bystander.evict().await;
    let mut sandbox = Sandbox::create_empty(client, &Sandbox::create_request("rewritten")).await;
    for _ in 0..4 {
        sandbox.write(Device::Disk, 0, 2 * MIB).await;
        sandbox.evict().await;
    }
    let count_stored_bytes = async || {
        cluster.list_objects("/rewritten/").await.iter().map(|(_, length)| length).sum::<u64>()
    };
    wait_until("only the last snapshot is stored", async || {
        count_stored_bytes().await < 3 * MIB as u64
    })
    .await;
    sandbox.resume(None).await;
    sandbox.verify().await;

    let (id, epoch) = (&sandbox.id, sandbox.session.epoch);
    client.delete_session(id, Some(epoch)).await.unwrap();
    assert_fenced(sandbox.open_bound_guest().get_status().await);
    client.delete_session(id, Some(epoch)).await.unwrap();
    let dead = sandbox.fetch_session().await;
    assert_eq!((dead.state, dead.dead_reason), (SessionState::Dead, Some(DeadReason::Deleted)));
    assert_refused(sandbox.guest.get_status().await, ErrorCode::SessionDead);
    assert_refused(
        client.create_session(&Sandbox::create_request("rewritten")).await,
        ErrorCode::SessionDead,
    );
    wait_until("the VM and the objects are gone", async || {
        cluster.list_vm_pids(&sandbox.get_host()).is_empty() && count_stored_bytes().await == 0
    })
    .await;
    bystander.verify().await;
}
