//! Freezing, lease deadlines and background writes.

use std::time::Duration;

use bytes::Bytes;
use http::StatusCode;
use sandplane_lifecycle::VmSize;
use sandplane_protocol::guest::{ByteRange, DigestRequest};
use sandplane_runtime_tokio::read_boot_clock;
use sandplane_vm::{Device, Vm, VmError};
use tokio::time::sleep;

use crate::machines::Machine;
use crate::support::*;

test_both_drivers!(
    frozen_vm_refuses_requests_for_good,
    request_of_an_earlier_run_is_refused,
    freeze_refuses_a_partly_received_write,
    freeze_interrupts_a_long_digest,
    deadline_holds_without_the_driver,
    lease_is_checked_after_the_body_arrives,
    new_period_freezes_until_the_next_run,
    background_writes_need_a_running_vm,
);

async fn frozen_vm_refuses_requests_for_good<M: Machine>() {
    let (_machine, _driver, vm) = start_machine::<M>().await;
    vm.freeze().await.unwrap();
    for _ in 0..10 {
        let result = call(&*vm, "PUT", "/disk?offset=0", vec![1; 2 << 20]).await;
        assert_eq!(result, Err(VmError::Frozen));
    }
    let (_open_body, request) = create_streamed_write("/disk?offset=0", vec![1]);
    assert_eq!(send(&*vm, request).await, Err(VmError::Frozen));
    vm.run(PERIOD).await.unwrap();
    assert_eq!(get_write_sequence(&*vm).await, Ok(0));
}

async fn request_of_an_earlier_run_is_refused<M: Machine>() {
    let (_machine, _driver, vm) = start_machine::<M>().await;
    let delayed = vm.send_request(create_request("PUT", "/disk?offset=0", vec![1]));
    vm.freeze().await.unwrap();
    vm.run(PERIOD).await.unwrap();
    assert_eq!(delayed.await.map(drop), Err(VmError::Frozen));
    assert_eq!(get_write_sequence(&*vm).await, Ok(0));
}

async fn freeze_refuses_a_partly_received_write<M: Machine>() {
    let (_machine, _driver, vm) = start_machine::<M>().await;
    let (_open_body, request) = create_streamed_write("/memory?offset=0", vec![1; PAGE]);
    let (result, ()) = tokio::join!(send(&*vm, request), async {
        sleep(Duration::from_millis(50)).await;
        assert_eq!(get_write_sequence(&*vm).await, Ok(0), "an open body blocks no request");
        assert_eq!(summarize(&*capture(&*vm, 1, None).await), (true, vec![]));
        vm.freeze().await.unwrap();
    });
    assert_eq!(result, Err(VmError::Frozen));
    vm.run(PERIOD).await.unwrap();
    assert_eq!(read_memory(&*vm, PAGE).await, vec![0; PAGE]);
}

async fn freeze_interrupts_a_long_digest<M: Machine>() {
    let machine = M::default();
    let vm = boot_vm(&*machine.open_driver().await, &create_key(1), VmSize::DEFAULT).await;
    let range = ByteRange { device: Device::Disk, offset: 0, length: VmSize::DEFAULT.disk_bytes };
    let digest = serde_json::to_vec(&DigestRequest { nonce: "n".into(), ranges: vec![range; 3] });
    let (result, ()) = tokio::join!(call(&*vm, "POST", "/digest", digest.unwrap()), async {
        sleep(Duration::from_millis(50)).await;
        vm.freeze().await.unwrap();
    });
    assert_eq!(result, Err(VmError::Frozen));
}

async fn deadline_holds_without_the_driver<M: Machine>() {
    let (machine, driver, _) = start_machine::<M>().await;
    driver.set_lease(PERIOD, read_boot_clock() + Duration::from_millis(100));
    drop(driver);
    let driver = machine.open_driver().await;
    grant_lease(&*driver, PERIOD);
    let vm = adopt_vm(&*driver, &create_key(1)).await;
    sleep(Duration::from_millis(100)).await;
    assert_eq!(get_write_sequence(&*vm).await, Err(VmError::Frozen));
    assert_eq!(vm.is_frozen().await, Ok(false));
    vm.run(PERIOD).await.unwrap();
    assert_eq!(get_write_sequence(&*vm).await, Ok(0));
}

async fn lease_is_checked_after_the_body_arrives<M: Machine>() {
    let (_machine, driver, vm) = start_machine::<M>().await;
    let (open_body, request) = create_streamed_write("/memory?offset=0", vec![1; PAGE]);
    let (result, ()) = tokio::join!(send(&*vm, request), async {
        sleep(Duration::from_millis(50)).await;
        driver.set_lease(PERIOD, read_boot_clock());
        drop(open_body);
    });
    assert_eq!(result, Err(VmError::Frozen));
    assert_eq!(summarize(&*capture(&*vm, 1, None).await), (true, vec![]));
}

async fn new_period_freezes_until_the_next_run<M: Machine>() {
    let (_machine, driver, vm) = start_machine::<M>().await;
    grant_lease(&*driver, PERIOD.next());
    assert_eq!(get_write_sequence(&*vm).await, Err(VmError::Frozen));
    vm.run(PERIOD).await.unwrap();
    assert_eq!(get_write_sequence(&*vm).await, Err(VmError::Frozen));
    vm.run(PERIOD.next()).await.unwrap();
    assert_eq!(send(&*vm, create_request("GET", "/status", ())).await.unwrap().0, StatusCode::OK);
}

async fn read_all_memory(vm: &dyn Vm) -> Bytes {
    let captured = vm.capture(create_snapshot_id(1), None, true).await.unwrap();
    read_captured(&*captured, Device::Memory).await.unwrap()
}

async fn background_writes_need_a_running_vm<M: Machine>() {
    let (_machine, driver, vm) = start_machine::<M>().await;
    let range = ByteRange { device: Device::Memory, offset: 5000, length: 9000 };
    set_background_writes(&*vm, range, 600 * PAGE as u64 * 100).await;
    let assert_changing = async || {
        let before = read_all_memory(&*vm).await;
        wait_until(async || read_all_memory(&*vm).await != before).await;
    };
    let assert_constant = async || {
        let before = read_all_memory(&*vm).await;
        sleep(Duration::from_millis(150)).await;
        assert!(read_all_memory(&*vm).await == before);
    };
    assert_changing().await;
    vm.freeze().await.unwrap();
    assert_constant().await;
    vm.run(PERIOD).await.unwrap();
    assert_changing().await;
    driver.set_lease(PERIOD, read_boot_clock());
    assert_constant().await;

    grant_lease(&*driver, PERIOD.next());
    vm.run(PERIOD.next()).await.unwrap();
    set_background_writes(&*vm, range, 0).await;
    assert_constant().await;
    assert_eq!(get_write_sequence(&*vm).await, Ok(0));
    let memory = read_memory(&*vm, 5 * PAGE).await;
    assert!(memory[..5000].iter().chain(&memory[14_000..]).all(|&byte| byte == 0));
}
