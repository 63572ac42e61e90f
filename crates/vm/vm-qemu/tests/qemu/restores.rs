//! What a restore loads before it completes, and on which hosts.

use bytes::Bytes;
use sandplane_vm::{MissingPages, VmError};

use crate::guests::{run_shell, wait_for_guest};
use crate::machines::{QemuMachine, set_file_size_limit};
use crate::support::*;
use crate::template::{GUEST_SIZE, get_template, get_two_cpu_template};

test_both_modes!(
    completed_restore_can_start_over => check_repeated_restore(Mode::default()),
    guest_has_the_cpus_of_its_template => check_cpus(Mode::default()),
    missing_cpu_feature_fails_the_restore => check_missing_feature(Mode::default()),
);

/// An agent that restarts before the activation restores the VM again, perhaps from another snapshot.
async fn check_repeated_restore<const IS_LAZY: bool>(machine: QemuMachine<IS_LAZY>) {
    let (template, driver) = (get_template().await, machine.open_qemu_driver().await);
    let (mut snapshot, key) = (template.clone(), create_key(2));
    let source = template.start_vm(&*driver, &create_key(1)).await;
    run_shell(&*source, "echo -n a | tee /run/file > /file; sync").await;
    snapshot.apply_capture(&*capture(&*source, 1, None).await).await;
    let vm = driver.create_vm(&key, GUEST_SIZE.into()).await.unwrap();
    assert_eq!(get_write_sequence(&*vm).await, Err(VmError::Frozen));
    template.restore(&*vm, None).await.unwrap();

    let vm = snapshot.start_vm(&*machine.open_qemu_driver().await, &key).await;
    assert_eq!(run_shell(&*vm, "cat /run/file; dd if=/file iflag=direct bs=4096").await, "aa");
}

async fn check_cpus<const IS_LAZY: bool>(machine: QemuMachine<IS_LAZY>) {
    let driver = machine.open_qemu_driver().await;
    let command = "echo $(nproc) \
        $(grep -owE 'cx16|lahf_lm|pni|popcnt|sse4_[12]|ssse3' /proc/cpuinfo | sort -u)";
    for (index, template, expected) in [
        (1, get_template().await, "1 cx16 lahf_lm pni popcnt sse4_1 sse4_2 ssse3"),
        (2, get_two_cpu_template().await, "2 cx16 lahf_lm pni"),
    ] {
        let vm = template.start_vm(&*driver, &create_key(index)).await;
        assert_eq!(run_shell(&*vm, command).await, expected);
    }
}

async fn check_missing_feature<const IS_LAZY: bool>(machine: QemuMachine<IS_LAZY>) {
    let driver = machine.open_qemu_driver().await;
    let [_, layout, stream] = get_template().await.split_device_state();
    let state = [b"qemu1_tcg_pc-q35-7.2_Skylake-Server_1cpu", layout, stream].join(&b'\n');
    let vm = driver.create_vm(&create_key(1), GUEST_SIZE.into()).await.unwrap();
    assert_failed(vm.finish_restore(state.into(), None).await, "support requested features");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs QEMU; .ci/qemu runs it"]
async fn full_host_disk_fails_an_eager_restore() {
    let machine = QemuMachine::<false>::default();
    let (template, driver) = (get_template().await, machine.open_qemu_driver().await);
    let vm = driver.create_vm(&create_key(1), GUEST_SIZE.into()).await.unwrap();
    template.write_pages(&*vm).await.unwrap();
    set_file_size_limit(machine.find_pids().await[0], Some(0));
    assert_failed(vm.finish_restore(template.device_state.clone(), None).await, "File too large");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs QEMU and userfaultfd; .ci/qemu runs it"]
async fn lazy_restore_that_waits_for_a_page_can_start_over() {
    let (machine, key) = (QemuMachine::<true>::default(), create_key(1));
    let template = get_template().await;
    let vm = machine.open_qemu_driver().await.create_vm(&key, GUEST_SIZE.into()).await.unwrap();
    let (pager, pages) = (vm.get_pager().unwrap(), template.get_page_sets());
    pager.mark_missing(MissingPages { pages, source: Bytes::new() }).await.unwrap();
    let start_over = wait_for_guest(async {
        pager.wait_for_fault(None).await.unwrap();
        template.start_vm(&*machine.open_qemu_driver().await, &key).await
    });
    let (result, vm) =
        tokio::join!(vm.finish_restore(template.device_state.clone(), None), start_over);
    assert_failed(result, "the restore started over");
    assert_eq!(run_shell(&*vm, "echo restored").await, "restored");
}
