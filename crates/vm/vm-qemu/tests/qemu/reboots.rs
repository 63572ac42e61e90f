//! Guests that reboot, power off or panic, and VMs that exit.

use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use rustix::process::{Signal, kill_process};
use sandplane_vm::{MissingPages, Vm, VmDriver, VmError};

use crate::guests::{run_shell, serve_faults, wait_for_guest};
use crate::machines::QemuMachine;
use crate::support::*;
use crate::template::{GUEST_SIZE, Snapshot, get_template};

test_both_modes!(
    guest_boots_from_its_disk_after_a_power_off => check_power_off(Mode::default()),
    guest_is_captured_and_moved_while_it_boots => check_capture_during_boot(Mode::default()),
    guest_without_boot_files_exits => check_missing_boot_files(Mode::default()),
    exit_reason_names_the_failure_of_qemu => check_killed_qemu(Mode::default()),
);

const REBOOT: &str = "echo b > /proc/sysrq-trigger";
const PANIC: &str = "echo c > /proc/sysrq-trigger";
const POWER_OFF: &str = "python3 -c 'import ctypes; ctypes.CDLL(None).reboot(0x4321fedc)'";
/// Only the journal holds the new file's metadata.
const WRITE_FILES: &str = "echo memory > /run/file; echo disk | dd of=/file conv=fsync";
const READ_FILES: &str = "cat /file /run/file; true";

async fn shut_down_guest(vm: &dyn Vm, command: &str) {
    let request = call(vm, "POST", "/shell", format!("{WRITE_FILES}; {command}"));
    let result = wait_for_guest(request).await;
    // `Frozen` would claim that the request was not applied.
    assert!(matches!(result, Err(VmError::Failed(_) | VmError::Exited)), "{result:?}");
}

async fn wait_for_reboot(vm: &dyn Vm, known_count: u64) -> u64 {
    tokio::select! {
        reboot_count = wait_for_guest(vm.wait_for_reboot(known_count)) => reboot_count,
        () = vm.wait_for_exit() => panic!("the VM has exited"),
    }
}

async fn assert_exit_reason(driver: &dyn VmDriver, vm: &dyn Vm, expected_texts: &[&str]) {
    wait_for_guest(vm.wait_for_exit()).await;
    assert_eq!(vm.freeze().await, Err(VmError::Exited));
    let reason = driver.read_exit_reason(&create_key(1)).await.unwrap();
    assert!(expected_texts.iter().all(|text| reason.contains(text)), "{reason}");
}

async fn check_power_off<const IS_LAZY: bool>(machine: QemuMachine<IS_LAZY>) {
    let driver = machine.open_qemu_driver().await;
    let mut snapshot = get_template().await.clone();
    let vm = snapshot.start_vm(&*driver, &create_key(1)).await;
    let read_disk_size = "blockdev --getsize64 /dev/vda";
    let disk_bytes = run_shell(&*vm, read_disk_size).await;
    shut_down_guest(&*vm, POWER_OFF).await;
    assert_eq!(wait_for_reboot(&*vm, 0).await, 1);
    assert_eq!(run_shell(&*vm, READ_FILES).await, "disk");
    assert_eq!(run_shell(&*vm, read_disk_size).await, disk_bytes);
    run_shell(&*vm, WRITE_FILES).await;

    let driver = machine.open_qemu_driver().await;
    let adopted = adopt_vm(&*driver, &create_key(1)).await;
    assert_eq!(wait_for_reboot(&*adopted, 0).await, 1);
    let captured = tokio::select! {
        captured = capture(&*adopted, 1, None) => captured,
        count = adopted.wait_for_reboot(1) => panic!("the reboot count is {count}"),
    };
    let first_boot_page = (disk_bytes.parse::<usize>().unwrap() / PAGE) as u32;
    assert!(snapshot.get_page_sets()[1].contains(first_boot_page));
    assert!(captured.info().pages[1].max() < Some(first_boot_page), "the boot files are dirty");
    snapshot.apply_capture(&*captured).await;
    let restored = snapshot.start_vm(&*driver, &create_key(2)).await;
    assert_eq!(run_shell(&*restored, READ_FILES).await, "disk\nmemory");
}

/// Moves the guest to a new host after ever longer parts of a boot.
async fn check_capture_during_boot<const IS_LAZY: bool>(mut machine: QemuMachine<IS_LAZY>) {
    let mut snapshot = get_template().await.clone();
    let mut vm = snapshot.start_vm(&*machine.open_qemu_driver().await, &create_key(1)).await;
    shut_down_guest(&*vm, PANIC).await;
    assert_eq!(wait_for_reboot(&*vm, 0).await, 1);
    for boot_millis in [0, 300, 3000] {
        tokio::time::sleep(Duration::from_millis(boot_millis)).await;
        snapshot.apply_capture(&*capture(&*vm, 1, None).await).await;
        vm.freeze().await.unwrap();
        snapshot.apply_capture(&*capture(&*vm, 2, Some(1)).await).await;
        machine = QemuMachine::default();
        vm = snapshot.start_vm(&*machine.open_qemu_driver().await, &create_key(1)).await;
    }
    let (output, _) = tokio::join!(run_shell(&*vm, READ_FILES), capture(&*vm, 1, None));
    assert_eq!(output, "disk");
}

/// The first release's device state has no boot layout.
async fn check_missing_boot_files<const IS_LAZY: bool>(machine: QemuMachine<IS_LAZY>) {
    let (template, driver) = (get_template().await, machine.open_qemu_driver().await);
    let [platform, _, stream] = template.split_device_state();
    let snapshot =
        Snapshot { device_state: [platform, stream].join(&b'\n').into(), ..template.clone() };
    for (command, expected_text) in [(POWER_OFF, "powered off"), (PANIC, "sysrq triggered crash")] {
        let vm = snapshot.start_vm(&*driver, &create_key(1)).await;
        shut_down_guest(&*vm, command).await;
        assert_exit_reason(&*driver, &*vm, &["no boot files", expected_text]).await;
        destroy_vm(&*driver, &create_key(1)).await;
    }
}

async fn check_killed_qemu<const IS_LAZY: bool>(machine: QemuMachine<IS_LAZY>) {
    let vm =
        get_template().await.start_vm(&*machine.open_qemu_driver().await, &create_key(1)).await;
    run_shell(&*vm, "true").await;
    kill_process(machine.find_pids().await[1], Signal::KILL).unwrap();
    wait_for_guest(vm.wait_for_exit()).await;
    assert_exit_reason(&*machine.open_qemu_driver().await, &*vm, &["QEMU", "SIGKILL"]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs QEMU; .ci/qemu runs it"]
async fn guest_that_cannot_boot_exits() {
    let machine = QemuMachine::<false>::default();
    let driver = machine.open_qemu_driver().await;
    let vm = get_template().await.start_vm(&*driver, &create_key(1)).await;
    let erase_superblock = "fsfreeze -f /; dd if=/dev/zero of=/dev/vda bs=4096 count=1 conv=fsync";
    shut_down_guest(&*vm, &format!("{erase_superblock}; {REBOOT}")).await;
    assert_exit_reason(&*driver, &*vm, &["failed to boot 3 times", "cannot mount /dev/vda"]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs QEMU and FUSE; .ci/qemu runs it"]
async fn lazy_guest_loads_its_boot_files_only_to_reboot() {
    let machine = QemuMachine::<true>::default();
    let (template, driver) = (get_template().await, machine.open_qemu_driver().await);
    grant_lease(&*driver, PERIOD);
    let vm = driver.create_vm(&create_key(1), GUEST_SIZE).await.unwrap();
    let (pager, pages) = (vm.get_pager().unwrap(), template.get_page_sets());
    let boot_page = pages[1].max().unwrap();
    let is_missing = async || pager.get_missing_pages().await.unwrap().pages[1].contains(boot_page);
    pager.mark_missing(MissingPages { pages, source: Bytes::new() }).await.unwrap();
    let reboot = async {
        vm.finish_restore(template.device_state.clone(), None).await.unwrap();
        vm.run(PERIOD).await.unwrap();
        run_shell(&*vm, "true").await;
        assert!(is_missing().await);
        shut_down_guest(&*vm, REBOOT).await;
        assert_eq!(run_shell(&*vm, READ_FILES).await, "disk");
        assert!(!is_missing().await);
    };
    serve_faults(template, &*pager, reboot.boxed()).await;
}
