//! Creating, adopting and destroying VMs.

use bytes::Bytes;
use futures::FutureExt;
use sandplane_lifecycle::{
    Incarnation, KeptSnapshot, ManifestDigest, SnapshotBasis, SnapshotPurpose, StoredSnapshot,
    VmSize,
};
use sandplane_vm::{Device, RoaringBitmap, VmError};

use crate::machines::Machine;
use crate::support::*;

test_both_drivers!(
    destroy_ends_the_vm_and_is_idempotent,
    cancelled_create_can_be_destroyed_or_repeated,
    create_resets_only_a_vm_that_never_ran,
    restore_rejects_invalid_input,
    crash_is_reported_to_every_instance,
    erased_disk_is_not_evidence,
    agent_record_proves_an_exit_without_the_files_of_the_vm,
    stored_snapshot_is_kept_until_the_destroy,
    cancelled_control_operations_keep_their_order,
    later_instance_adopts_and_fences,
);

async fn destroy_ends_the_vm_and_is_idempotent<M: Machine>() {
    let (_machine, driver, vm) = start_machine::<M>().await;
    for index in [10, 2] {
        driver.create_vm(&create_key(index), SMALL.into()).await.unwrap();
    }
    assert_eq!(driver.list_vms().await.unwrap(), [1, 2, 10].map(create_key));
    for (index, is_exit_verified) in [(1, true), (1, false), (3, false)] {
        assert_eq!(destroy_vm(&*driver, &create_key(index)).await, is_exit_verified);
    }
    vm.wait_for_exit().await;
    assert_eq!(vm.freeze().await, Err(VmError::Exited));
    assert_eq!(get_write_sequence(&*vm).await, Err(VmError::Exited));
    assert_eq!(describe_lookup(&*driver, &create_key(1)).await, "unknown");
    assert_eq!(driver.list_vms().await.unwrap(), [2, 10].map(create_key));
}

async fn cancelled_create_can_be_destroyed_or_repeated<M: Machine>() {
    let machine = M::default();
    let (driver, key) = (machine.open_driver().await, create_key(1));
    drop(driver.create_vm(&key, SMALL.into()).now_or_never());
    destroy_vm(&*driver, &key).await;
    assert_eq!(driver.list_vms().await.unwrap(), []);
    drop(driver.create_vm(&key, SMALL.into()).now_or_never());
    assert_eq!(get_write_sequence(&*boot_vm(&*driver, &key, SMALL).await).await, Ok(0));
}

async fn create_resets_only_a_vm_that_never_ran<M: Machine>() {
    let machine = M::default();
    let (driver, key) = (machine.open_driver().await, create_key(1));
    let (pages, data) = (RoaringBitmap::from([0]), Bytes::from(vec![1; PAGE]));
    let vm = driver.create_vm(&key, SMALL.into()).await.unwrap();
    assert_eq!((vm.is_frozen().await, vm.has_run().await), (Ok(true), Ok(false)));
    vm.write_pages(Device::Memory, &pages, data.clone()).await.unwrap();
    assert_failed(driver.create_vm(&key, VmSize::DEFAULT.into()).await, "already exists");

    let vm = boot_vm(&*driver, &key, SMALL).await;
    fill_memory_page(&*vm, 1, 2).await;
    assert_eq!(vm.has_run().await, Ok(true));
    assert_failed(driver.create_vm(&key, SMALL.into()).await, "has run");
    assert_failed(vm.write_pages(Device::Memory, &pages, data).await, "has run");
    assert_failed(vm.finish_restore(Bytes::new(), None).await, "has run");
    assert_eq!(read_memory(&*vm, 2 * PAGE).await, [[0; PAGE], [2; PAGE]].concat());
}

async fn restore_rejects_invalid_input<M: Machine>() {
    let machine = M::default();
    let (driver, key) = (machine.open_driver().await, create_key(1));
    let unaligned = VmSize { memory_bytes: 1, ..SMALL };
    assert_failed(driver.create_vm(&key, unaligned.into()).await, "Memory size 1");
    let vm = driver.create_vm(&key, SMALL.into()).await.unwrap();
    let write_page = async |page, length| {
        vm.write_pages(Device::Memory, &RoaringBitmap::from([page]), vec![1; length].into()).await
    };
    assert_failed(write_page(256, PAGE).await, "page 256 is outside");
    assert_failed(write_page(0, 5).await, "5 bytes, expected 4096");
    assert_failed(vm.finish_restore(vec![9, 0].into(), None).await, "version 9");
    assert_failed(vm.finish_restore(vec![1, 0x80].into(), None).await, "invalid device state");
    assert_failed(vm.run(PERIOD).await, "restore has not finished");
    assert_failed(vm.capture(create_snapshot_id(1), None, true).await, "restore has not finished");
}

async fn crash_is_reported_to_every_instance<M: Machine>() {
    let (machine, driver, vm) = start_machine::<M>().await;
    let key = create_key(1);
    assert!(vm.wait_for_exit().now_or_never().is_none());
    machine.crash_vm(&key);
    vm.wait_for_exit().await;
    assert_eq!(vm.run(PERIOD).await, Err(VmError::Exited));
    assert_eq!(describe_lookup(&*driver, &key).await, "exited");

    let driver = machine.open_driver().await;
    assert_eq!(driver.list_vms().await.unwrap(), [create_key(1)]);
    assert_eq!(describe_lookup(&*driver, &key).await, "exited");
    assert!(destroy_vm(&*driver, &key).await);
    assert_eq!(driver.list_vms().await.unwrap(), []);
}

async fn erased_disk_is_not_evidence<M: Machine>() {
    let (machine, driver, vm) = start_machine::<M>().await;
    fill_memory_page(&*vm, 3, 7).await;
    let crashed = boot_vm(&*driver, &create_key(2), SMALL).await;
    machine.crash_vm(&create_key(2));
    crashed.wait_for_exit().await;
    machine.erase_disk();

    let driver = machine.open_driver().await;
    assert_eq!(describe_lookup(&*driver, &create_key(2)).await, "unknown");
    assert_eq!(driver.list_vms().await.unwrap(), [create_key(1)]);
    let adopted = adopt_vm(&*driver, &create_key(1)).await;
    let captured = capture(&*adopted, 1, None).await;
    fill_memory_page(&*adopted, 3, 8).await;
    assert_eq!(read_captured(&*captured, Device::Memory).await.unwrap(), vec![7; PAGE]);
    destroy_vm(&*driver, &create_key(1)).await;
    vm.wait_for_exit().await;
}

async fn agent_record_proves_an_exit_without_the_files_of_the_vm<M: Machine>() {
    let (machine, old_driver, _vm) = start_machine::<M>().await;
    let (key, agent) = (create_key(1), create_agent_key(1));
    old_driver.record_agent(&agent).await.unwrap();
    let driver = machine.open_driver().await;
    driver.record_agent(&create_agent_key(3)).await.unwrap();
    assert!(!driver.verify_exit(&key, &agent).await, "the VM is alive");
    destroy_vm(&*driver, &key).await;

    let driver = machine.open_driver().await;
    assert_eq!(describe_lookup(&*driver, &key).await, "unknown");
    assert!(driver.verify_exit(&key, &agent).await);
    assert!(!driver.verify_exit(&key, &create_agent_key(2)).await, "it may have run elsewhere");
    machine.erase_disk();
    assert!(!driver.verify_exit(&key, &agent).await);
}

async fn stored_snapshot_is_kept_until_the_destroy<M: Machine>() {
    let ((machine, driver, _vm), key) = (start_machine::<M>().await, create_key(1));
    let create_stored = |sequence| StoredSnapshot {
        id: create_snapshot_id(sequence),
        manifest: ManifestDigest { hash: [7; 32], length: 100, working_set: Vec::new() },
        parent: None,
        basis: SnapshotBasis::Incremental,
        checkpoint: None,
        purpose: SnapshotPurpose::Checkpoint,
    };
    let create_snapshot = |sequence| KeptSnapshot {
        stored: create_stored(sequence),
        incarnation: Incarnation(2),
        reboot_count: 3,
    };
    for sequence in [1000, 2] {
        driver.write_stored_snapshot(&key, create_snapshot(sequence)).await.unwrap();
    }
    let driver = machine.open_driver().await;
    assert_eq!(driver.read_stored_snapshot(&key).await, Some(create_snapshot(2)));
    destroy_vm(&*driver, &key).await;
    driver.write_stored_snapshot(&key, create_snapshot(3)).await.unwrap();
    assert_eq!(driver.read_stored_snapshot(&key).await, None);
    assert_eq!(driver.list_vms().await.unwrap(), []);
}

async fn cancelled_control_operations_keep_their_order<M: Machine>() {
    let (_machine, driver, vm) = start_machine::<M>().await;
    let second_handle = adopt_vm(&*driver, &create_key(1)).await;
    for _ in 0..20 {
        drop(vm.run(PERIOD).now_or_never());
        drop(second_handle.freeze().now_or_never());
        assert_eq!(vm.is_frozen().await, Ok(true));
        drop(vm.freeze().now_or_never());
        drop(second_handle.run(PERIOD).now_or_never());
        assert_eq!(vm.is_frozen().await, Ok(false));
    }
}

async fn later_instance_adopts_and_fences<M: Machine>() {
    let (machine, _old_driver, old_vm) = start_machine::<M>().await;
    fill_memory_page(&*old_vm, 1, 1).await;
    let _uploading = capture(&*old_vm, 1, None).await;
    fill_memory_page(&*old_vm, 2, 2).await;

    let driver = machine.open_driver().await;
    let vm = adopt_vm(&*driver, &create_key(1)).await;
    assert_eq!(vm.geometry(), old_vm.geometry());
    assert_eq!(vm.is_frozen().await, Ok(false));
    assert_eq!(get_write_sequence(&*vm).await, Ok(2), "the old instance's lease still holds");
    vm.freeze().await.unwrap();
    assert_failed(old_vm.run(PERIOD).await, "later driver instance");
    assert_eq!(vm.is_frozen().await, Ok(true));
    assert_eq!(summarize(&*capture(&*vm, 2, Some(1)).await), (true, vec![2]));
}
