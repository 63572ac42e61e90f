//! Guests that stop answering without a halt or a panic.

use std::sync::Arc;

use bytes::Bytes;
use hyper::StatusCode;
use sandplane_vm::{Device, Vm, VmDriver, VmError};

use crate::guests::{run_shell, wait_for_guest};
use crate::machines::QemuMachine;
use crate::reboots::{READ_FILES, WRITE_FILES, remove_boot_files, wait_for_reboot};
use crate::support::*;
use crate::template::get_template;

test_both_modes!(
    guest_that_was_saved_starved_keeps_its_memory => check_starved_guest(Mode::default()),
    guest_that_was_saved_hung_boots_on_request => check_hung_guest(Mode::default()),
);

/// Without SysRq, nothing outside the guest ends its busy loop.
const DISABLE_SYSRQ: &str = "echo 0 > /proc/sys/kernel/sysrq";
/// The guest's memory contains [`LOOP_MARKER`] only once the real-time shell has reached its loop.
const START_BUSY_LOOP: &str = r#"echo -1 > /proc/sys/kernel/sched_rt_runtime_us
chrt --fifo 99 sh -c 'word=loop; marker=$word-$word-$word; while :; do :; done' > /dev/null 2>&1"#;
const LOOP_MARKER: &[u8] = b"loop-loop-loop";

/// Returns a VM that is restored from the snapshot of a guest that has stopped answering.
async fn restore_hung_guest(driver: &dyn VmDriver, preparation: &str) -> Arc<dyn Vm> {
    let mut snapshot = get_template().await.clone();
    let vm = snapshot.start_vm(driver, &create_key(1)).await;
    run_shell(&*vm, &format!("{WRITE_FILES}; {preparation}")).await;
    let has_marker = |page: &Bytes| page.windows(LOOP_MARKER.len()).any(|it| it == LOOP_MARKER);
    let capture_until_loop = async {
        while !snapshot.pages[Device::Memory as usize].values().any(has_marker) {
            snapshot.apply_capture(&*capture(&*vm, 1, None).await).await;
        }
    };
    tokio::select! {
        output = run_shell(&*vm, START_BUSY_LOOP) => panic!("the loop has ended with {output:?}"),
        () = wait_for_guest(capture_until_loop) => {}
    }
    vm.freeze().await.unwrap();
    assert_eq!(call(&*vm, "POST", "/reboot", ()).await, Err(VmError::Frozen));
    snapshot.apply_capture(&*capture(&*vm, 1, None).await).await;
    destroy_vm(driver, &create_key(1)).await;
    snapshot.start_vm(driver, &create_key(2)).await
}

async fn check_starved_guest<const IS_LAZY: bool>(machine: QemuMachine<IS_LAZY>) {
    let driver = machine.open_qemu_driver().await;
    let vm = restore_hung_guest(&*driver, "true").await;
    assert_eq!(run_shell(&*vm, READ_FILES).await, "disk\nmemory");
}

async fn check_hung_guest<const IS_LAZY: bool>(machine: QemuMachine<IS_LAZY>) {
    let driver = machine.open_qemu_driver().await;
    let vm = restore_hung_guest(&*driver, DISABLE_SYSRQ).await;
    wait_for_guest(call(&*vm, "POST", "/reboot", ())).await.unwrap();
    assert_eq!(run_shell(&*vm, READ_FILES).await, "disk");
    assert_eq!(wait_for_reboot(&*vm, 0).await, 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs QEMU; .ci/qemu runs it"]
async fn guest_without_boot_files_refuses_a_reboot() {
    let machine = QemuMachine::<false>::default();
    let driver = machine.open_qemu_driver().await;
    let vm = remove_boot_files(get_template().await).start_vm(&*driver, &create_key(1)).await;
    run_shell(&*vm, WRITE_FILES).await;
    let (status, _) = send(&*vm, create_request("POST", "/reboot", ())).await.unwrap();
    assert_eq!(status, StatusCode::PRECONDITION_FAILED);
    assert_eq!(run_shell(&*vm, READ_FILES).await, "disk\nmemory");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs QEMU; .ci/qemu runs it"]
async fn reboot_is_answered_for_the_guest_and_only_the_channel_has_priority() {
    let machine = QemuMachine::<false>::default();
    let driver = machine.open_qemu_driver().await;
    let vm = remove_boot_files(get_template().await).start_vm(&*driver, &create_key(1)).await;
    let script = "cut -d ' ' -f 19 /proc/1/stat /proc/self/stat | xargs echo -n";
    assert_eq!(run_shell(&*vm, script).await, "-20 0");
    let response = vm.send_request(create_request("POST", "/reboot", ())).await.unwrap();
    assert!(response.headers().contains_key(sandplane_protocol::guest::GUEST_AGENT_HEADER));
}
