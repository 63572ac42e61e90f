//! The simulated driver's faults and ground truth.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use http::StatusCode;
use parking_lot::Mutex;
use sandplane_lifecycle::VmSize;
use sandplane_runtime_tokio::{create_runtime, read_boot_clock};
use sandplane_throttle::{Link, LinkLimits};
use sandplane_vm::MissingPages;
use sandplane_vm::{Device, RoaringBitmap};
use sandplane_vm_sim::{
    DiskImage, DiskLoss, Faults, MachineConfig, Observer, PageCosts, SimVm, VmEvent, VmMachine,
};

use crate::machines::{Machine, SimMachine};
use crate::support::*;

#[tokio::test]
async fn observer_sees_every_event_and_can_query_the_vm() {
    let events = Arc::new(Mutex::new(Vec::new()));
    let recorded = events.clone();
    let observer = Arc::new(move |vm: &SimVm, event: VmEvent<'_>| {
        let event = format!("{event:?}");
        let name = event.split(' ').next().unwrap();
        let (can_run, write_sequence) = (vm.can_run(), vm.get_write_sequence());
        let has_open_capture = event.contains("open_capture: Some");
        recorded.lock().push(format!("{name} {can_run} {write_sequence} {has_open_capture}"));
    });
    let machine = VmMachine::new(create_runtime(), MachineConfig::default(), observer);
    let driver = machine.create_driver(create_runtime());
    let vm = boot_vm(&*driver, &create_key(1), SMALL).await;
    fill_memory_page(&*vm, 0, 1).await;
    drop(vm.capture(create_snapshot_id(1), None, false).now_or_never());
    vm.freeze().await.unwrap();
    let _open = capture(&*vm, 2, None).await;
    destroy_vm(&*driver, &create_key(1)).await;
    driver.create_vm(&create_key(2), SMALL.into()).await.unwrap();
    machine.lose_power();
    let expected = [
        "Created false 0 false",
        "Restored false 0 false",
        "Ran true 0 false",
        "RequestSent true 0 false",
        "Wrote true 1 false",
        "Answered true 1 false",
        "Captured true 1 false",
        "CaptureReleased true 1 false",
        "Frozen false 1 false",
        "Captured false 1 false",
        "Destroyed false 1 true",
        "Created false 0 false",
        "Exited false 0 false",
    ];
    assert_eq!(*events.lock(), expected);
}

#[tokio::test]
async fn write_is_not_acknowledged_if_the_lease_expires_after_it() {
    let slot = Arc::new(Mutex::new(None::<Arc<dyn sandplane_vm::VmDriver>>));
    let observed_driver = slot.clone();
    let observer: Observer = Arc::new(move |_, event| {
        if let VmEvent::Wrote { .. } = event {
            observed_driver.lock().take().unwrap().set_lease(PERIOD, read_boot_clock());
        }
    });
    let machine = VmMachine::new(create_runtime(), MachineConfig::default(), observer);
    let driver = machine.create_driver(create_runtime());
    *slot.lock() = Some(driver.clone());
    let vm = boot_vm(&*driver, &create_key(1), SMALL).await;
    let (status, _) = send(&*vm, create_request("PUT", "/disk?offset=0", "x")).await.unwrap();
    assert_eq!(status, StatusCode::SERVICE_UNAVAILABLE);
    assert_eq!(machine.get_vm(&create_key(1)).unwrap().read_bytes(Device::Disk, 0, 2), b"x\0");
}

#[tokio::test]
async fn tiny_pages_are_tracked_hashed_and_charged() {
    let disk = Link::new(create_runtime(), LinkLimits::default());
    let config = MachineConfig { page_bytes: 16, ..Default::default() };
    let machine = VmMachine::new(create_runtime(), config, Arc::new(|_, _| ()));
    machine.set_page_costs(PageCosts {
        disk: disk.clone(),
        install_rate: 1 << 30,
        scale_factor: 10,
    });
    let driver = machine.create_driver(create_runtime());
    let size = VmSize { memory_bytes: 4096, disk_bytes: 4096 };
    let vm = boot_vm(&*driver, &create_key(1), size).await;
    call(&*vm, "PUT", "/memory?offset=255", "ab").await.unwrap();
    call(&*vm, "PUT", "/disk?offset=0", "\0").await.unwrap();
    let captured = capture(&*vm, 1, None).await;
    assert_eq!(summarize(&*captured), (true, vec![15, 16]));

    let copy = driver.create_vm(&create_key(2), size.into()).await.unwrap();
    let hash_vm = |index| machine.get_vm(&create_key(index)).unwrap().hash_contents();
    assert_ne!(hash_vm(1), hash_vm(2));
    let data: Bytes = read_captured(&*captured, Device::Memory).await.unwrap();
    copy.write_pages(Device::Memory, &RoaringBitmap::from([15, 16]), data).await.unwrap();
    assert_eq!(hash_vm(1), hash_vm(2));
    assert_eq!(disk.measure_total_bytes(), 0);
    let data = read_captured(&*captured, Device::Disk).await.unwrap();
    copy.write_pages(Device::Disk, &RoaringBitmap::from([0]), data).await.unwrap();
    assert_eq!(disk.measure_total_bytes(), (16 + 16) * 10);
}

#[tokio::test]
async fn replaced_disk_loses_what_it_is_told_to() {
    let (machine, driver, vm) = start_machine::<SimMachine>().await;
    let key = create_key(1);
    fill_memory_page(&*vm, 1, 1).await;
    drop(capture(&*vm, 1, None).await);
    fill_memory_page(&*vm, 2, 1).await;
    machine.0.replace_disk(machine.0.copy_disk(), DiskLoss::DirtyTracking);
    assert_eq!(summarize(&*capture(&*vm, 2, Some(1)).await), (false, vec![1, 2]));

    machine.0.replace_disk(DiskImage::default(), DiskLoss::Discovery);
    assert_eq!(describe_lookup(&*machine.open_driver().await, &key).await, "unknown");
    assert_eq!(driver.list_vms().await.unwrap(), []);
    assert!(machine.0.get_vm(&key).unwrap().can_run());
}

#[tokio::test]
async fn injected_faults_fail_and_stall_operations_in_order() {
    let (machine, driver, vm) = start_machine::<SimMachine>().await;
    machine.0.set_faults(Faults { failure_probability: 1.0, ..Faults::default() });
    assert_failed(vm.is_frozen().await, "injected");
    assert_failed(driver.list_vms().await, "injected");
    let max_stall = Duration::from_millis(50);
    machine.0.set_faults(Faults { stall_probability: 1.0, max_stall, ..Faults::default() });
    drop(vm.freeze().now_or_never());
    machine.0.set_faults(Faults::default());
    assert_eq!(vm.is_frozen().await, Ok(true));
}

#[tokio::test]
async fn hash_takes_missing_pages_from_the_reference() {
    let (machine, driver, reference_vm) = start_machine::<SimMachine>().await;
    fill_memory_page(&*reference_vm, 1, 1).await;
    fill_memory_page(&*reference_vm, 2, 2).await;
    let vm = driver.create_vm(&create_key(2), SMALL.into()).await.unwrap();
    let missing = MissingPages { pages: [[1, 2].into(), [].into()], source: Bytes::new() };
    vm.get_pager().unwrap().mark_missing(missing).await.unwrap();
    vm.finish_restore(Bytes::new(), None).await.unwrap();
    vm.run(PERIOD).await.unwrap();
    let [reference, lazy] = [1, 2].map(|index| machine.0.get_vm(&create_key(index)).unwrap());
    lazy.set_reference(reference.clone());
    assert_eq!(lazy.hash_contents(), reference.hash_contents());
    fill_memory_page(&*vm, 2, 0).await;
    assert_ne!(lazy.hash_contents(), reference.hash_contents());
    fill_memory_page(&*reference_vm, 2, 0).await;
    assert_eq!(lazy.hash_contents(), reference.hash_contents());
}
