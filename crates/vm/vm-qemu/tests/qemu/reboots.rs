//! Guests that reboot, power off or panic, and VMs that exit.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use rustix::process::{Signal, kill_process};
use sandplane_protocol::json::read_body;
use sandplane_vm::{Capture, Device, MissingPages, Pager, Vm, VmDriver, VmError};
use sandplane_vm_qemu::QemuSettings;
use serde_json::Value;

use crate::guests::{run_shell, serve_faults, wait_for_guest};
use crate::machines::QemuMachine;
use crate::support::*;
use crate::template::{GUEST_SIZE, Snapshot, build_snapshot, get_settings, get_template};

test_both_modes!(
    guest_boots_from_its_disk_after_a_power_off => check_power_off(Mode::default()),
    guest_is_captured_and_moved_while_it_boots => check_capture_during_boot(Mode::default()),
    guest_without_boot_files_exits => check_missing_boot_files(Mode::default()),
    exit_reason_names_the_failure_of_qemu => check_killed_qemu(Mode::default()),
    terminated_qemu_is_not_a_reboot => check_terminated_qemu(Mode::default()),
    halted_guest_boots_from_its_disk => check_halt(Mode::default(), HALT),
    panicked_guest_without_a_reboot_timeout_boots => check_halt(Mode::default(), PANIC_FOR_EVER),
    suspended_guest_is_woken => check_suspension(Mode::default()),
);

const REBOOT: &str = "echo b > /proc/sysrq-trigger";
const PANIC: &str = "echo c > /proc/sysrq-trigger";
const PANIC_FOR_EVER: &str = "echo 0 > /proc/sys/kernel/panic; echo c > /proc/sysrq-trigger";
const POWER_OFF: &str = "python3 -c 'import ctypes; ctypes.CDLL(None).reboot(0x4321fedc)'";
const HALT: &str =
    "python3 -c 'import ctypes; ctypes.CDLL(None).reboot(ctypes.c_uint(0xcdef0123))'";
/// Without an alarm. The init of earlier releases leaves `/sys/power/state` writable.
const SUSPEND: &str = "chmod 644 /sys/power/state; echo mem > /sys/power/state";
const ERASE_SUPERBLOCK: &str =
    "fsfreeze -f /; dd if=/dev/zero of=/dev/vda bs=4096 count=1 conv=fsync";
/// Only the journal holds the new file's metadata.
pub(crate) const WRITE_FILES: &str = "echo memory > /run/file; echo disk | dd of=/file conv=fsync";
pub(crate) const READ_FILES: &str = "cat /file /run/file; true";

async fn shut_down_guest(vm: &dyn Vm, command: &str) {
    let request = call(vm, "POST", "/shell", format!("{WRITE_FILES}; {command}"));
    let result = wait_for_guest(request).await;
    // `Frozen` would claim that the request was not applied.
    assert!(matches!(result, Err(VmError::Failed(_) | VmError::Exited)), "{result:?}");
}

pub(crate) async fn wait_for_reboot(vm: &dyn Vm, known_count: u64) -> u64 {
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

/// Starts the template as snapshot 0, with a page that is never installed.
async fn start_with_missing_disk_page(
    driver: &dyn VmDriver,
    page: u32,
) -> (Arc<dyn Vm>, Arc<dyn Pager>) {
    let mut snapshot = get_template().await.clone();
    snapshot.pages[1].remove(&page);
    grant_lease(driver, PERIOD);
    let vm = driver.create_vm(&create_key(1), GUEST_SIZE.into()).await.unwrap();
    let (pager, pages) = (vm.get_pager().unwrap(), [Default::default(), [page].into()]);
    pager.mark_missing(MissingPages { pages, source: Bytes::new() }).await.unwrap();
    snapshot.restore(&*vm, Some(create_snapshot_id(0))).await.unwrap();
    vm.run(PERIOD).await.unwrap();
    (vm, pager)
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

/// Moves the guest to a new host after ever longer parts of a boot. It starts from a snapshot without
/// a stream, such as one of a boot that was blocked.
async fn check_capture_during_boot<const IS_LAZY: bool>(mut machine: QemuMachine<IS_LAZY>) {
    let mut snapshot = get_template().await.clone();
    let mut vm = snapshot.start_vm(&*machine.open_qemu_driver().await, &create_key(1)).await;
    shut_down_guest(&*vm, PANIC).await;
    assert_eq!(wait_for_reboot(&*vm, 0).await, 1);
    vm.freeze().await.unwrap();
    snapshot.apply_capture(&*capture(&*vm, 1, None).await).await;
    let [platform, layout, stream] = snapshot.split_device_state();
    assert!(!stream.is_empty(), "the capture has not completed the boot");
    let streamless_state = [platform, layout, b""].join(&b'\n').into();
    assert_eq!(call(&*vm, "GET", "/health", ()).await, Err(VmError::Frozen));
    machine = QemuMachine::default();
    vm = snapshot.start_vm(&*machine.open_qemu_driver().await, &create_key(1)).await;
    assert_eq!(run_shell(&*vm, READ_FILES).await, "disk");

    snapshot.device_state = streamless_state;
    machine = QemuMachine::default();
    vm = snapshot.start_vm(&*machine.open_qemu_driver().await, &create_key(1)).await;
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
pub(crate) fn remove_boot_files(template: &Snapshot) -> Snapshot {
    let [platform, _, stream] = template.split_device_state();
    Snapshot { device_state: [platform, stream].join(&b'\n').into(), ..template.clone() }
}

async fn check_missing_boot_files<const IS_LAZY: bool>(machine: QemuMachine<IS_LAZY>) {
    let snapshot = remove_boot_files(get_template().await);
    let driver = machine.open_qemu_driver().await;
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

async fn check_terminated_qemu<const IS_LAZY: bool>(machine: QemuMachine<IS_LAZY>) {
    let driver = machine.open_qemu_driver().await;
    let vm = get_template().await.start_vm(&*driver, &create_key(1)).await;
    run_shell(&*vm, "true").await;
    kill_process(machine.find_pids().await[1], Signal::TERM).unwrap();
    tokio::select! {
        () = assert_exit_reason(&*driver, &*vm, &["QEMU", "signal 15"]) => {}
        count = vm.wait_for_reboot(0) => panic!("the reboot count is {count}"),
    }
}

async fn check_halt<const IS_LAZY: bool>(machine: QemuMachine<IS_LAZY>, command: &str) {
    let driver = machine.open_qemu_driver().await;
    let vm = get_template().await.start_vm(&*driver, &create_key(1)).await;
    shut_down_guest(&*vm, command).await;
    assert_eq!(wait_for_reboot(&*vm, 0).await, 1);
    assert_eq!(run_shell(&*vm, READ_FILES).await, "disk");
}

/// The guest suspends itself again and again, so that freezes and captures meet each stage of that.
async fn check_suspension<const IS_LAZY: bool>(machine: QemuMachine<IS_LAZY>) {
    let driver = machine.open_qemu_driver().await;
    let mut snapshot = get_template().await.clone();
    let mut vm = snapshot.start_vm(&*driver, &create_key(1)).await;
    run_shell(&*vm, WRITE_FILES).await;
    let refused = "(echo freeze > /sys/power/state) 2>&1; true";
    assert!(run_shell(&*vm, refused).await.contains("Permission denied"));
    for (count, delay_millis) in (1..).zip([None, Some(550), Some(600), Some(800), Some(1400)]) {
        let suspend =
            format!("(mkdir /run/{count} || exit; sleep 0.5; {SUSPEND}) > /dev/null 2>&1 &");
        retry_shell(&*vm, &suspend).await;
        if let Some(delay_millis) = delay_millis {
            tokio::time::sleep(Duration::from_millis(delay_millis)).await;
            vm.freeze().await.unwrap();
            snapshot.apply_capture(&*capture(&*vm, 1, None).await).await;
            destroy_vm(&*driver, &create_key(count - 1)).await;
            vm = snapshot.start_vm(&*driver, &create_key(count)).await;
        }
        let counters = "/sys/power/suspend_stats";
        let wait = format!(
            "until [ $(($(cat {counters}/success) + $(cat {counters}/fail))) = {count} ]; \
             do sleep 0.1; done; {READ_FILES}"
        );
        assert_eq!(retry_shell(&*vm, &wait).await, "disk\nmemory\n");
    }
}

/// The kernel refuses this if another mount covers a part of the init's sysfs.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs QEMU; .ci/qemu runs it"]
async fn user_namespace_mounts_sysfs() {
    let machine = QemuMachine::<false>::default();
    let driver = machine.open_qemu_driver().await;
    let vm = get_template().await.start_vm(&*driver, &create_key(1)).await;
    let command = r#"unshare --map-root-user --mount --net python3 -c 'import ctypes
MS_NOATIME = ctypes.c_ulong(1024)
print(ctypes.CDLL(None).mount(b"sysfs", b"/sys", b"sysfs", MS_NOATIME, None))'"#;
    assert_eq!(run_shell(&*vm, command).await, "0");
}

/// A suspension cuts the open requests, also in a response's body, so `command` has to be idempotent.
async fn retry_shell(vm: &dyn Vm, command: &str) -> Bytes {
    wait_for_guest(async {
        loop {
            let request = create_request("POST", "/shell", command.to_owned());
            let Ok(response) = vm.send_request(request).await else { continue };
            assert_eq!(response.status(), http::StatusCode::OK);
            if let Ok(output) = read_body(response.into_body(), usize::MAX).await {
                return output;
            }
        }
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs QEMU; .ci/qemu runs it"]
async fn guest_keeps_its_memory_until_one_of_its_cpus_panics() {
    let machine = QemuMachine::<false>::default();
    let driver = machine.open_qemu_driver().await;
    let snapshot = build_snapshot(QemuSettings { cpu_count: 2, ..get_settings() }).await;
    let vm = snapshot.start_vm(&*driver, &create_key(1)).await;
    // Each capture examines a CPU that executes kernel code, and one whose APIC is disabled.
    let load = "cat /dev/urandom > /dev/null 2>&1 & echo 0 > /sys/devices/system/cpu/cpu1/online";
    run_shell(&*vm, &format!("{WRITE_FILES}; {load}")).await;
    for sequence in 1..=5 {
        capture(&*vm, sequence, None).await;
    }
    assert_eq!(run_shell(&*vm, READ_FILES).await, "disk\nmemory");
    run_shell(&*vm, "pkill --exact cat; echo 1 > /sys/devices/system/cpu/cpu1/online").await;
    for cpu_index in [0, 1] {
        shut_down_guest(&*vm, &format!("taskset -c {cpu_index} sh -c '{PANIC_FOR_EVER}'")).await;
        assert_eq!(wait_for_reboot(&*vm, cpu_index).await, cpu_index + 1);
        assert_eq!(run_shell(&*vm, READ_FILES).await, "disk");
    }
}

/// A capture of it would replace the only snapshot that can run.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs QEMU; .ci/qemu runs it"]
async fn halted_guest_without_boot_files_exits_between_captures() {
    let machine = QemuMachine::<false>::default();
    let driver = machine.open_qemu_driver().await;
    let vm = remove_boot_files(get_template().await).start_vm(&*driver, &create_key(1)).await;
    run_shell(&*vm, &format!("{HALT} > /dev/null 2>&1 &")).await;
    let capture_until_exit = async {
        let mut sequence = 0;
        while vm.capture(create_snapshot_id(sequence), None, false).await.is_ok() {
            sequence += 1;
        }
    };
    wait_for_guest(capture_until_exit).await;
    assert_exit_reason(&*driver, &*vm, &["halted", "no boot files"]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs QEMU and userfaultfd; .ci/qemu runs it"]
async fn lazy_guest_reboots_while_a_disk_read_is_blocked() {
    let machine = QemuMachine::<true>::default();
    let (template, driver) = (get_template().await, machine.open_qemu_driver().await);
    let layout: Value = serde_json::from_slice(template.split_device_state()[1]).unwrap();
    let last_page = (layout["offset"].as_u64().unwrap() / PAGE as u64 - 1) as u32;
    let (vm, pager) = start_with_missing_disk_page(&*driver, last_page).await;
    let read = format!("dd if=/dev/vda iflag=direct bs={PAGE} skip={last_page} > /dev/null 2>&1 &");
    run_shell(&*vm, &read).await;
    pager.wait_for_fault(None).await.unwrap();
    shut_down_guest(&*vm, REBOOT).await;
    assert_eq!(run_shell(&*vm, READ_FILES).await, "disk");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs QEMU; .ci/qemu runs it"]
async fn guest_that_cannot_boot_exits() {
    let machine = QemuMachine::<false>::default();
    let driver = machine.open_qemu_driver().await;
    let vm = get_template().await.start_vm(&*driver, &create_key(1)).await;
    shut_down_guest(&*vm, &format!("{ERASE_SUPERBLOCK}; {REBOOT}")).await;
    assert_exit_reason(&*driver, &*vm, &["failed to boot 3 times", "cannot mount /dev/vda"]).await;
}

/// Its snapshot would replace the last one that can run.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs QEMU; .ci/qemu runs it"]
async fn frozen_guest_that_cannot_boot_is_not_captured() {
    let machine = QemuMachine::<false>::default();
    let driver = machine.open_qemu_driver().await;
    let vm = get_template().await.start_vm(&*driver, &create_key(1)).await;
    shut_down_guest(&*vm, &format!("{ERASE_SUPERBLOCK}; {REBOOT}")).await;
    vm.freeze().await.unwrap();
    assert!(wait_for_guest(vm.capture(create_snapshot_id(1), None, false)).await.is_err());
    assert_exit_reason(&*driver, &*vm, &["failed to boot 3 times"]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs QEMU and userfaultfd; .ci/qemu runs it"]
async fn lazy_guest_whose_boot_is_blocked_is_captured_with_its_disk() {
    let machine = QemuMachine::<true>::default();
    let driver = machine.open_qemu_driver().await;
    let (_vm, result) = capture_blocked_boot(&*driver, REBOOT).await;
    let mut snapshot = get_template().await.clone();
    snapshot.apply_capture(&*result.unwrap()).await;
    let restored = snapshot.start_vm(&*driver, &create_key(2)).await;
    assert_eq!(run_shell(&*restored, READ_FILES).await, "disk");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs QEMU and userfaultfd; .ci/qemu runs it"]
async fn lazy_guest_whose_boot_is_blocked_and_fails_is_not_captured() {
    let machine = QemuMachine::<true>::default();
    let driver = machine.open_qemu_driver().await;
    let (vm, result) =
        capture_blocked_boot(&*driver, &format!("{ERASE_SUPERBLOCK}; {REBOOT}")).await;
    assert!(result.is_err(), "a disk that cannot boot was captured");
    assert_exit_reason(&*driver, &*vm, &["failed to boot 3 times"]).await;
}

/// Captures a frozen guest that `command` has shut down, and whose boot lacks a page for longer than
/// a capture waits for a full disk.
async fn capture_blocked_boot(
    driver: &dyn VmDriver,
    command: &str,
) -> (Arc<dyn Vm>, Result<Arc<dyn Capture>, VmError>) {
    let template = get_template().await;
    let boot_page = template.get_page_sets()[1].max().unwrap();
    let (vm, pager) = start_with_missing_disk_page(driver, boot_page).await;
    shut_down_guest(&*vm, command).await;
    vm.freeze().await.unwrap();
    let install_page = async {
        tokio::time::sleep(Duration::from_secs(35)).await;
        let pages = [boot_page].into();
        let data = template.read_pages(Device::Disk, &pages);
        pager.install_pages(Device::Disk, &pages, data).await.unwrap();
    };
    let capture = vm.capture(create_snapshot_id(1), Some(create_snapshot_id(0)), false);
    let (result, ()) = tokio::join!(wait_for_guest(capture), install_page);
    (vm, result)
}

/// The kernel finds no init, and then waits for a root device for ever.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs QEMU; .ci/qemu runs it"]
async fn guest_that_hangs_in_its_boot_exits() {
    let machine = QemuMachine::<false>::default();
    let settings = QemuSettings { boot_timeout: Duration::from_secs(5), ..get_settings() };
    let driver = machine.open_configured_driver(&[], settings).await;
    let template = get_template().await;
    let [platform, layout, _] = template.split_device_state();
    let layout = String::from_utf8_lossy(layout)
        .replace("panic=-1", "panic=-1 rdinit=/missing root=/dev/missing rootwait");
    let device_state = [platform, layout.as_bytes(), b""].join(&b'\n').into();
    let vm = Snapshot { device_state, ..template.clone() }.start_vm(&*driver, &create_key(1)).await;
    assert_exit_reason(&*driver, &*vm, &["failed to boot 3 times", "did not answer in 5s"]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs QEMU and userfaultfd; .ci/qemu runs it"]
async fn lazy_guest_loads_its_boot_files_only_to_reboot() {
    let machine = QemuMachine::<true>::default();
    let (template, driver) = (get_template().await, machine.open_qemu_driver().await);
    grant_lease(&*driver, PERIOD);
    let vm = driver.create_vm(&create_key(1), GUEST_SIZE.into()).await.unwrap();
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
