//! Helpers that work with any driver.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::mpsc;
use http::StatusCode;
use sandplane_lifecycle::{
    Action, Assignment, DestroyPermit, HostView, Incarnation, Intent, LeasePeriod, SnapshotId,
    VmId, VmKey, VmMachine, VmSize,
};
use sandplane_protocol::guest::{BackgroundWrites, ByteRange, GuestStatus};
use sandplane_protocol::json::read_body;
use sandplane_runtime::{Body, Request};
use sandplane_runtime_tokio::read_boot_clock;
use sandplane_vm::{AgentKey, Capture, Device, PAGE_BYTES, Vm, VmDriver, VmError, VmLookup};

use crate::machines::Machine;

pub(crate) const PAGE: usize = PAGE_BYTES as usize;
pub(crate) const PERIOD: LeasePeriod = LeasePeriod(1);
pub(crate) const SMALL: VmSize = VmSize { memory_bytes: 1 << 20, disk_bytes: 2 << 20 };

/// Returns a key whose ids have the maximum length.
pub(crate) fn create_key(index: u64) -> VmKey {
    let (cluster, session) = ("c".repeat(128), "s".repeat(128));
    VmKey { cluster: cluster.parse().unwrap(), session: session.parse().unwrap(), vm: VmId(index) }
}

pub(crate) fn create_agent_key(incarnation: u64) -> AgentKey {
    let (cluster, host) = (create_key(1).cluster, "host".parse().unwrap());
    AgentKey { cluster, host, incarnation: Incarnation(incarnation) }
}

pub(crate) fn create_snapshot_id(sequence: u64) -> SnapshotId {
    SnapshotId { vm: VmId(1), incarnation: Incarnation(1), sequence }
}

/// Gets a permit the only way possible: from a state machine whose VM is retired.
fn create_destroy_permit(key: &VmKey) -> DestroyPermit {
    let now = read_boot_clock();
    let assignment = Assignment {
        peer: None,
        migration: None,
        migration_grant: None,
        is_departure_requested: false,
        is_verification_required: false,
        deletes_on_timeout: false,
        early_idle_time: None,
        session: key.session.clone(),
        vm: key.vm,
        epoch: Default::default(),
        incarnation: Default::default(),
        intent: Intent::Retire,
        size: SMALL,
        saved: None,
        template: None,
        platform: None,
        first_epoch: Default::default(),
        metadata: Default::default(),
        idle_timeout: None,
        network: Default::default(),
        idle_timeout_version: Default::default(),
        is_drain: false,
        deferred_drain_epoch: None,
        awaits_drain_readiness: false,
        is_rewrite_required: false,
        max_unsaved_age: None,
        absent_in: None,
        vm_reboot_count: 0,
        required_index: Default::default(),
        rollback_hint: None,
        rollback_count: 0,
        is_save_unarchived: false,
        suspended_eviction: None,
        pending_checkpoint: None,
        resume_index: Default::default(),
    };
    let mut machine = VmMachine::new(key.clone(), true, now);
    machine.assign(Arc::new(assignment), now);
    let host = HostView {
        has_version6_rules: true,
        now,
        incarnation: Default::default(),
        lease: Default::default(),
        archived_index: Default::default(),
        idle_timeout: Duration::ZERO,
        eviction_grace_period: Duration::ZERO,
        checkpoints: sandplane_lifecycle::CheckpointPolicy::DISABLED,
    };
    match machine.next_actions(&host).pop().unwrap() {
        Action::Destroy(permit) => permit,
        _ => panic!("the retired VM {key} may not be destroyed"),
    }
}

pub(crate) async fn destroy_vm(driver: &dyn VmDriver, key: &VmKey) -> bool {
    driver.destroy_vm(&create_destroy_permit(key)).await.unwrap()
}

pub(crate) fn grant_lease(driver: &dyn VmDriver, period: LeasePeriod) {
    driver.set_lease(period, read_boot_clock() + Duration::from_secs(3600));
}

pub(crate) async fn boot_vm(driver: &dyn VmDriver, key: &VmKey, size: VmSize) -> Arc<dyn Vm> {
    grant_lease(driver, PERIOD);
    let vm = driver.create_vm(key, size.into()).await.unwrap();
    vm.finish_restore(Bytes::new(), None).await.unwrap();
    vm.run(PERIOD).await.unwrap();
    vm
}

/// Returns a new machine, its driver, and the running small VM `create_key(1)`.
pub(crate) async fn start_machine<M: Machine>() -> (M, Arc<dyn VmDriver>, Arc<dyn Vm>) {
    let machine = M::default();
    let driver = machine.open_driver().await;
    let vm = boot_vm(&*driver, &create_key(1), SMALL).await;
    (machine, driver, vm)
}

pub(crate) async fn adopt_vm(driver: &dyn VmDriver, key: &VmKey) -> Arc<dyn Vm> {
    match driver.find_vm(key).await.unwrap() {
        VmLookup::Alive(vm) => vm,
        _ => panic!("VM {key} is not alive"),
    }
}

pub(crate) async fn describe_lookup(driver: &dyn VmDriver, key: &VmKey) -> &'static str {
    match driver.find_vm(key).await.unwrap() {
        VmLookup::Alive(_) => "alive",
        VmLookup::Exited => "exited",
        VmLookup::Unknown => "unknown",
    }
}

pub(crate) fn create_request(method: &str, uri: &str, body: impl Into<Body>) -> Request {
    http::Request::builder().method(method).uri(uri).body(body.into()).unwrap()
}

/// Returns a write request whose body stays open until the sender is dropped.
pub(crate) fn create_streamed_write(
    uri: &str,
    first_chunk: Vec<u8>,
) -> (mpsc::UnboundedSender<std::io::Result<Vec<u8>>>, Request) {
    let (sender, chunks) = mpsc::unbounded();
    sender.unbounded_send(Ok(first_chunk)).unwrap();
    (sender, create_request("PUT", uri, Body::from_stream(chunks)))
}

pub(crate) async fn send(vm: &dyn Vm, request: Request) -> Result<(StatusCode, Bytes), VmError> {
    let response = vm.send_request(request).await?;
    Ok((response.status(), read_body(response.into_body(), usize::MAX).await.unwrap()))
}

/// Sends a request that must be refused by the driver or succeed.
pub(crate) async fn call(
    vm: &dyn Vm,
    method: &str,
    uri: &str,
    body: impl Into<Body>,
) -> Result<Bytes, VmError> {
    let (status, body) = send(vm, create_request(method, uri, body)).await?;
    assert_eq!(status, StatusCode::OK, "{body:?}");
    Ok(body)
}

pub(crate) async fn get_write_sequence(vm: &dyn Vm) -> Result<u64, VmError> {
    let body = call(vm, "GET", "/status", ()).await?;
    Ok(serde_json::from_slice::<GuestStatus>(&body).unwrap().write_sequence)
}

pub(crate) async fn fill_memory_page(vm: &dyn Vm, page: usize, byte: u8) {
    call(vm, "PUT", &format!("/memory?offset={}", page * PAGE), vec![byte; PAGE]).await.unwrap();
}

pub(crate) async fn read_memory(vm: &dyn Vm, length: usize) -> Bytes {
    call(vm, "GET", &format!("/memory?offset=0&length={length}"), ()).await.unwrap()
}

pub(crate) async fn set_background_writes(vm: &dyn Vm, range: ByteRange, bytes_per_minute: u64) {
    let setting = serde_json::to_vec(&BackgroundWrites { range, bytes_per_minute }).unwrap();
    call(vm, "PUT", "/background-writes", setting).await.unwrap();
}

pub(crate) async fn capture(vm: &dyn Vm, sequence: u64, parent: Option<u64>) -> Arc<dyn Capture> {
    vm.capture(create_snapshot_id(sequence), parent.map(create_snapshot_id), false).await.unwrap()
}

/// Returns whether `capture` is incremental, and its memory pages.
pub(crate) fn summarize(capture: &dyn Capture) -> (bool, Vec<u32>) {
    (capture.info().is_incremental, capture.info().pages[0].iter().collect())
}

pub(crate) async fn read_captured(capture: &dyn Capture, device: Device) -> Result<Bytes, VmError> {
    capture.read_pages(device, &capture.info().pages[device as usize]).await
}

pub(crate) async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    let polling = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), polling).await.expect("the condition never held");
}

pub(crate) fn assert_failed<T>(result: Result<T, VmError>, expected_text: &str) {
    match result.map(drop) {
        Err(VmError::Failed(failure)) if failure.to_string().contains(expected_text) => {}
        other => panic!("expected a failure with {expected_text:?}, got {other:?}"),
    }
}
