//! A failed writeback of an eager VM's files.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use rustix::process::{Pid, Signal, kill_process};
use sandplane_vm::{Device, VmError};

use crate::guests::{run_shell, wait_for_guest};
use crate::machines::{QemuMachine, set_file_size_limit};
use crate::support::*;
use crate::template::get_template;

/// Makes the calls that report a writeback error fail with `EIO`, in all threads of this process.
extern "C" fn fail_syncs(_signal: libc::c_int) {
    let create_instruction =
        |code: u32, jt, k| libc::sock_filter { code: code as u16, jt, jf: 0, k };
    let jump_if_equal = libc::BPF_JMP | libc::BPF_JEQ | libc::BPF_K;
    let mut filter = [
        create_instruction(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, 0, 0),
        create_instruction(jump_if_equal, 2, libc::SYS_sync_file_range as u32),
        create_instruction(jump_if_equal, 1, libc::SYS_fdatasync as u32),
        create_instruction(libc::BPF_RET, 0, libc::SECCOMP_RET_ALLOW),
        create_instruction(libc::BPF_RET, 0, libc::SECCOMP_RET_ERRNO | libc::EIO as u32),
    ];
    let program = libc::sock_fprog { len: filter.len() as u16, filter: filter.as_mut_ptr() };
    // SAFETY: both are plain system calls, and the kernel copies `program` before it returns.
    unsafe {
        libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
        let (mode, flags) = (libc::SECCOMP_SET_MODE_FILTER, libc::SECCOMP_FILTER_FLAG_TSYNC);
        libc::syscall(libc::SYS_seccomp, mode, flags, &raw const program);
    }
}

/// Makes `SIGUSR1` start the fault in this process, which is a supervisor.
pub(crate) fn install_fault_handler() {
    // SAFETY: the handler makes only system calls.
    unsafe { libc::signal(libc::SIGUSR1, fail_syncs as *const () as libc::sighandler_t) };
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs QEMU; .ci/qemu runs it"]
async fn eager_guest_exits_after_a_failed_writeback() {
    for is_capture in [false, true] {
        let (machine, key) = (QemuMachine::<false>::default(), create_key(1));
        let driver = machine.open_qemu_driver().await;
        let vm = get_template().await.start_vm(&*driver, &key).await;
        assert_eq!(run_shell(&*vm, "echo data > /data; sync; cat /data").await, "data");

        let [supervisor, _] = machine.find_pids().await;
        let read_filter_status = || {
            let status = std::fs::read_to_string(format!("/proc/{supervisor}/status")).unwrap();
            status.lines().filter(|line| line.starts_with("Seccomp")).collect::<String>()
        };
        let old_status = read_filter_status();
        kill_process(supervisor, Signal::USR1).unwrap();
        wait_until(async || read_filter_status() != old_status).await;
        let result = match is_capture {
            true => vm.capture(create_snapshot_id(1), None, false).await.map(drop),
            false => wait_for_guest(call(&*vm, "POST", "/shell", "cat /data")).await.map(drop),
        };
        assert_eq!(result, Err(VmError::Exited), "is_capture={is_capture}");
        let reason = driver.read_exit_reason(&key).await.unwrap();
        assert!(reason.contains("a writeback of its disk failed"), "{reason}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs QEMU; .ci/qemu runs it"]
async fn eager_guest_bypasses_the_page_cache_on_ext4_and_xfs() {
    let machine = QemuMachine::<false>::default();
    let driver = machine.open_qemu_driver().await;
    let vm = get_template().await.start_vm(&*driver, &create_key(1)).await;
    assert_eq!(run_shell(&*vm, "echo data > /data; sync; cat /data").await, "data");
    let [_, qemu] = machine.find_pids().await;
    let has_direct_flag = |info: String| {
        let flags = info.lines().find_map(|line| line.strip_prefix("flags:")).unwrap();
        i32::from_str_radix(flags.trim(), 8).unwrap() & libc::O_DIRECT != 0
    };
    let entries = std::fs::read_dir(format!("/proc/{qemu}/fdinfo")).unwrap().flatten();
    let is_direct = entries.flat_map(|it| std::fs::read_to_string(it.path())).any(has_direct_flag);
    assert_eq!(is_direct, is_direct_mode_expected());
}

/// Returns the number of dirty pages of `file`, or `None` before Linux 6.5.
fn count_dirty_pages(file: &File) -> Option<u64> {
    const SYS_CACHESTAT: libc::c_long = 451;
    let (whole_file, mut counts) = ([0u64; 2], [0u64; 5]);
    // SAFETY: the arrays have the layouts of `cachestat_range` and `cachestat`.
    let result =
        unsafe { libc::syscall(SYS_CACHESTAT, file.as_raw_fd(), &whole_file, &mut counts, 0) };
    (result == 0).then_some(counts[1])
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs QEMU; .ci/qemu runs it"]
async fn eager_guest_leaves_no_dirty_page_after_zeroing_part_of_one() {
    const SCRIPT: &str = r#"python3 -c '
import fcntl, os, struct
BLKDISCARD, BLKZEROOUT, LENGTH = 0x1277, 0x127F, 1 << 20
disk = os.open("/dev/vda", os.O_RDWR)
base = os.lseek(disk, -LENGTH, os.SEEK_END)
os.write(disk, b"x" * LENGTH)
os.fsync(disk)
fcntl.ioctl(disk, BLKZEROOUT, struct.pack("QQ", base + 512, 512))
fcntl.ioctl(disk, BLKDISCARD, struct.pack("QQ", base + LENGTH // 2 + 512, 8192))
print("done")
'"#;
    let machine = QemuMachine::<false>::default();
    let driver = machine.open_qemu_driver().await;
    let vm = get_template().await.start_vm(&*driver, &create_key(1)).await;
    assert_eq!(run_shell(&*vm, SCRIPT).await, "done");
    let [_, qemu] = machine.find_pids().await;
    let mut paths =
        std::fs::read_dir(format!("/proc/{qemu}/fd")).unwrap().flatten().map(|it| it.path());
    let is_disk =
        |path: &PathBuf| path.read_link().is_ok_and(|it| it.starts_with(machine.get_data_dir()));
    let disk = File::open(paths.find(is_disk).unwrap()).unwrap();
    match count_dirty_pages(&disk).filter(|_| is_direct_mode_expected()) {
        Some(dirty_count) => assert_eq!(dirty_count, 0),
        None => eprintln!("skipped: this test needs `cachestat`, and ext4 or XFS"),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs QEMU; .ci/qemu runs it"]
async fn eager_guest_completes_an_unaligned_transfer_of_1024_buffers() {
    const SCRIPT: &str = r#"python3 -c '
import mmap, os
disk, buffer = os.open("/dev/vda", os.O_RDWR | os.O_DIRECT), mmap.mmap(-1, 1 << 20)
offset = os.lseek(disk, -(1 << 20), os.SEEK_END) + 512
sectors = [memoryview(buffer)[index * 1024 :][:512] for index in range(1024)]
print(sum(os.pwritev(disk, sectors, offset) + os.preadv(disk, sectors, offset) for _ in range(20)) >> 20)
'"#;
    let machine = QemuMachine::<false>::default();
    let driver = machine.open_qemu_driver().await;
    let vm = get_template().await.start_vm(&*driver, &create_key(1)).await;
    assert_eq!(run_shell(&*vm, SCRIPT).await, "20");
}

/// Returns whether an eager guest in the temporary directory should use `O_DIRECT`.
pub(crate) fn is_direct_mode_expected() -> bool {
    let file_system = rustix::fs::statfs(std::env::temp_dir()).unwrap().f_type;
    [libc::EXT4_SUPER_MAGIC, libc::XFS_SUPER_MAGIC].contains(&file_system)
}

/// Changes `page` in the file `name` of `supervisor`, as a lost write does.
fn corrupt_page(supervisor: Pid, name: &str, page: u32) {
    let mut paths = std::fs::read_dir(format!("/proc/{supervisor}/fd")).unwrap().flatten();
    let path = paths.find_map(|it| it.path().read_link().ok().filter(|it| it.ends_with(name)));
    let file = File::options().write(true).open(path.unwrap()).unwrap();
    file.write_all_at(&[0xa5; PAGE], u64::from(page) * PAGE as u64).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs QEMU; .ci/qemu runs it"]
async fn eager_guest_survives_the_loss_of_the_supervisors_pages() {
    let (machine, mut snapshot) = (QemuMachine::<false>::default(), get_template().await.clone());
    let driver = machine.open_qemu_driver().await;
    let vm = snapshot.start_vm(&*driver, &create_key(1)).await;
    let [supervisor, _] = machine.find_pids().await;
    let files = [(Device::Memory, "memory"), (Device::Disk, "disk")];

    // The pages are lost between two captures.
    for (pages, (_, name)) in snapshot.get_page_sets().iter().zip(files) {
        pages.iter().step_by(100).for_each(|page| corrupt_page(supervisor, name, page));
    }
    run_shell(&*vm, "echo memory > /run/file; echo disk > /file; sync").await;
    vm.freeze().await.unwrap();
    let mut captured = capture(&*vm, 1, None).await;

    // They are lost while a capture of the frozen guest is open.
    for ((device, name), size_limit) in files.into_iter().zip([None, Some(0)]) {
        let expected = read_captured(&*captured, device).await.unwrap();
        corrupt_page(supervisor, name, captured.info().pages[device as usize].min().unwrap());
        assert_failed(read_captured(&*captured, device).await, "differs from what was written");
        set_file_size_limit(supervisor, size_limit);
        captured = capture(&*vm, 1, None).await;
        assert!(read_captured(&*captured, device).await.unwrap() == expected, "{name}");
    }

    snapshot.apply_capture(&*captured).await;
    destroy_vm(&*driver, &create_key(1)).await;
    let vm = snapshot.start_vm(&*driver, &create_key(2)).await;
    assert_eq!(run_shell(&*vm, "cat /run/file /file").await, "memory\ndisk");
}
