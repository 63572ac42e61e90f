//! QEMU 7.2, with which earlier releases saved their guests.

use sandplane_vm_process::ProcessDriverConfig;
use sandplane_vm_qemu::{QemuSettings, open_qemu_driver};
use tokio::sync::OnceCell;

use crate::guests::run_shell;
use crate::machines::QemuMachine;
use crate::support::*;
use crate::template::{Snapshot, build_snapshot, get_input_path, get_settings};

test_both_modes!(guest_that_qemu_7_2_saved_resumes => check_former_guest(Mode::default()));

fn get_former_settings() -> QemuSettings {
    QemuSettings { program: get_input_path("qemu-7.2/qemu-system-x86_64"), ..get_settings() }
}

async fn check_former_guest<const IS_LAZY: bool>(machine: QemuMachine<IS_LAZY>) {
    static TEMPLATE: OnceCell<Snapshot> = OnceCell::const_new();
    let mut snapshot = TEMPLATE.get_or_init(|| build_snapshot(get_former_settings())).await.clone();
    let driver = machine.open_qemu_driver().await;
    let vm = snapshot.start_vm(&*driver, &create_key(1)).await;
    run_shell(&*vm, "echo -n a | tee /run/file > /file; sync").await;
    snapshot.apply_capture(&*capture(&*vm, 1, None).await).await;
    destroy_vm(&*driver, &create_key(1)).await;

    let vm = snapshot.start_vm(&*driver, &create_key(2)).await;
    assert_eq!(run_shell(&*vm, "cat /run/file; dd if=/file iflag=direct bs=4096").await, "aa");
}

#[tokio::test]
#[ignore = "needs QEMU; .ci/qemu runs it"]
async fn host_refuses_qemu_7_2() {
    let directory = tempfile::tempdir().unwrap();
    let config = ProcessDriverConfig {
        data_dir: directory.path().into(),
        program: std::env::current_exe().unwrap(),
        leading_arguments: Vec::new(),
        is_restore_lazy: true,
    };
    let result = open_qemu_driver(config, get_former_settings(), None).await;
    assert_failed(result.map(drop), "is QEMU 7.2, and a host needs 10.0 or later");
}
