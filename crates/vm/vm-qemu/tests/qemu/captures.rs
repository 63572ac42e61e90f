//! What a capture of a real guest holds, and how captures and a full host disk affect the guest.

use std::time::Duration;

use sandplane_runtime_tokio::read_boot_clock;
use tokio::time::timeout;

use crate::guests::{run_shell, wait_for_guest};
use crate::machines::{QemuMachine, set_file_size_limit};
use crate::support::*;
use crate::template::{GUEST_SIZE, get_template};

test_both_modes!(
    zeroed_disk_range_stays_zero => check_zeroed_range(Mode::default()),
    dirty_page_count_is_exact_or_unknown => check_dirty_page_count(Mode::default()),
    guest_executes_between_consecutive_captures => check_consecutive_captures(Mode::default()),
    guest_continues_after_a_full_host_disk => check_full_disk(Mode::default()),
    guest_is_captured_on_a_full_host_disk => check_full_disk_eviction(Mode::default()),
    capture_keeps_a_disk_request_that_failed => check_failed_request(Mode::default()),
    capture_leaves_no_output_in_a_ring => check_pending_output(Mode::default()),
    capture_keeps_floating_point_flags => check_floating_point_flags(Mode::default()),
);

/// Sends WRITE_ZEROES for each block of `/data`.
const ZERO_BLOCKS: &str = r#"
import fcntl, os, struct
FIBMAP, BLKZEROOUT = 1, 0x127F
file, device = os.open("/data", os.O_RDONLY), os.open("/dev/vda", os.O_RDWR)
for index in range(256):
    (block,) = struct.unpack("i", fcntl.ioctl(file, FIBMAP, struct.pack("i", index)))
    fcntl.ioctl(device, BLKZEROOUT, struct.pack("QQ", block * 4096, 4096))
"#;

/// Fills the output ring of the control port, which the host does not read while the guest runs.
const FILL_OUTPUT_RING: &str = r#"
import ctypes, os, pathlib, select
PIDFD_GETFD = 438
ports = pathlib.Path("/sys/class/virtio-ports").iterdir()
name = next(it.name for it in ports if "control" in (it / "name").read_text())
number = next(it.name for it in pathlib.Path("/proc/1/fd").iterdir() if it.readlink().name == name)
port = ctypes.CDLL(None).syscall(PIDFD_GETFD, os.pidfd_open(1), int(number), 0)
while select.select([], [port], [], 2)[1]:
    os.write(port, bytes(16384))
"#;

/// Overflows a multiplication until `/run/stop` exists, and prints how often the flag was clear.
const COUNT_LOST_OVERFLOWS: &str = r#"
import ctypes, os
FE_OVERFLOW = 8
libm, large, lost_count = ctypes.CDLL("libm.so.6"), 1e308, 0
open("/run/started", "w").close()
while not os.path.exists("/run/stop"):
    libm.feclearexcept(FE_OVERFLOW)
    product = large * large
    for _ in range(1000):
        pass
    lost_count += not libm.fetestexcept(FE_OVERFLOW)
print(lost_count)
"#;

/// QEMU continues saved output when it loads a guest, which would change the ring in its memory.
async fn check_pending_output<const IS_LAZY: bool>(machine: QemuMachine<IS_LAZY>) {
    let driver = machine.open_qemu_driver().await;
    let mut snapshot = get_template().await.clone();
    let vm = snapshot.start_vm(&*driver, &create_key(1)).await;
    run_shell(&*vm, &format!("echo saved > /run/file; python3 -c '{FILL_OUTPUT_RING}'")).await;
    snapshot.apply_capture(&*capture(&*vm, 1, None).await).await;
    destroy_vm(&*driver, &create_key(1)).await;

    let unstarted = driver.create_vm(&create_key(2), GUEST_SIZE.into()).await.unwrap();
    snapshot.restore(&*unstarted, Some(create_snapshot_id(1))).await.unwrap();
    let captured = capture(&*unstarted, 2, Some(1)).await;
    snapshot.apply_capture(&*captured).await;
    let restored = snapshot.start_vm(&*driver, &create_key(3)).await;
    assert_eq!(run_shell(&*restored, "cat /run/file").await, "saved");
    assert_eq!(summarize(&*captured), (true, vec![]));
}

async fn check_floating_point_flags<const IS_LAZY: bool>(machine: QemuMachine<IS_LAZY>) {
    let driver = machine.open_qemu_driver().await;
    let mut snapshot = get_template().await.clone();
    let mut vm = snapshot.start_vm(&*driver, &create_key(0)).await;
    let wait_for = |test| format!("until [ {test} ]; do sleep 0.1; done");
    let start = format!("python3 -c '{COUNT_LOST_OVERFLOWS}' > /run/count 2>&1 &");
    run_shell(&*vm, &format!("{start} {}", wait_for("-e /run/started"))).await;
    for generation in 1..=4 {
        run_shell(&*vm, "true").await;
        tokio::time::sleep(Duration::from_millis(300)).await;
        snapshot.apply_capture(&*capture(&*vm, 1, None).await).await;
        destroy_vm(&*driver, &create_key(generation - 1)).await;
        vm = snapshot.start_vm(&*driver, &create_key(generation)).await;
    }
    let stop = format!("touch /run/stop; {}; cat /run/count", wait_for("-s /run/count"));
    assert_eq!(run_shell(&*vm, &stop).await, "0");
}

async fn check_zeroed_range<const IS_LAZY: bool>(machine: QemuMachine<IS_LAZY>) {
    let driver = machine.open_qemu_driver().await;
    let mut snapshot = get_template().await.clone();
    let vm = snapshot.start_vm(&*driver, &create_key(1)).await;
    run_shell(&*vm, "yes | head -c 1M > /data; sync").await;
    snapshot.apply_capture(&*capture(&*vm, 1, None).await).await;
    // A read of the range before the capture would make the host report it as allocated.
    run_shell(&*vm, &format!("python3 -c '{ZERO_BLOCKS}'")).await;
    snapshot.apply_capture(&*capture(&*vm, 2, Some(1)).await).await;

    let restored = snapshot.start_vm(&*driver, &create_key(2)).await;
    let command = r"dd if=/data iflag=direct bs=1M | tr -cd '\0' | wc -c";
    assert_eq!(run_shell(&*restored, command).await, "1048576");
}

async fn check_dirty_page_count<const IS_LAZY: bool>(machine: QemuMachine<IS_LAZY>) {
    let driver = machine.open_qemu_driver().await;
    let vm = get_template().await.start_vm(&*driver, &create_key(1)).await;
    let count_since =
        async |sequence| vm.count_dirty_pages(Some(create_snapshot_id(sequence))).await;
    drop(capture(&*vm, 1, None).await);
    assert_eq!(count_since(1).await, Ok(None));
    fill_memory_page(&*vm, 0, 1).await;
    vm.freeze().await.unwrap();
    assert_eq!(count_since(1).await, Ok(None));
    let page_count = capture(&*vm, 2, Some(1)).await.info().pages.iter().map(|it| it.len()).sum();
    assert_ne!(page_count, 0);
    assert_eq!((count_since(1).await, count_since(2).await), (Ok(Some(page_count)), Ok(Some(0))));
}

/// The guest's uptime advances only while it executes.
async fn check_consecutive_captures<const IS_LAZY: bool>(machine: QemuMachine<IS_LAZY>) {
    let driver = machine.open_qemu_driver().await;
    let vm = get_template().await.start_vm(&*driver, &create_key(1)).await;
    let read_uptime = async || -> f64 {
        run_shell(&*vm, "read seconds _ < /proc/uptime; echo $seconds").await.parse().unwrap()
    };
    let start_seconds = read_uptime().await;
    for sequence in 0..=20 {
        drop(capture(&*vm, sequence, None).await);
    }
    let executed_seconds = read_uptime().await - start_seconds;
    assert!(executed_seconds >= 1.9, "{executed_seconds} s in 20 intervals between captures");
}

async fn check_full_disk<const IS_LAZY: bool>(machine: QemuMachine<IS_LAZY>) {
    let driver = machine.open_qemu_driver().await;
    let vm = get_template().await.start_vm(&*driver, &create_key(1)).await;
    let write = "echo $$ | dd of=/data oflag=direct conv=sync,fsync bs=4096 && \
                 [ $(dd if=/data iflag=direct bs=4096 | head -n 1) = $$ ] && echo written";
    assert_eq!(run_shell(&*vm, write).await, "written");
    let pids = machine.find_pids().await;
    let set_limits = |limit| pids.into_iter().for_each(|pid| set_file_size_limit(pid, limit));
    set_limits(Some(0));
    let mut blocked_write = std::pin::pin!(run_shell(&*vm, write));
    assert!(timeout(Duration::from_secs(3), &mut blocked_write).await.is_err());
    set_limits(None);
    assert_eq!(wait_for_guest(blocked_write).await, "written");
}

async fn check_full_disk_eviction<const IS_LAZY: bool>(machine: QemuMachine<IS_LAZY>) {
    let driver = machine.open_qemu_driver().await;
    let mut snapshot = get_template().await.clone();
    let vm = snapshot.start_vm(&*driver, &create_key(1)).await;
    snapshot.apply_capture(&*capture(&*vm, 1, None).await).await;
    let read = "echo 3 > /proc/sys/vm/drop_caches; cksum /run/data /data";
    let write = format!("head -c 4M /dev/urandom | tee /run/data > /data; sync; {read}");
    let expected = run_shell(&*vm, &write).await;
    let [pid, _] = machine.find_pids().await;
    set_file_size_limit(pid, Some(0));
    snapshot.apply_capture(&*wait_for_guest(capture(&*vm, 2, Some(1))).await).await;
    wait_for_guest(vm.freeze()).await.unwrap();
    snapshot.apply_capture(&*wait_for_guest(capture(&*vm, 3, Some(2))).await).await;
    let restored = snapshot.start_vm(&*driver, &create_key(2)).await;
    assert_eq!(run_shell(&*restored, read).await, expected);

    vm.run(PERIOD).await.unwrap();
    set_file_size_limit(pid, None);
    assert_eq!(run_shell(&*vm, read).await, expected);
}

async fn check_failed_request<const IS_LAZY: bool>(machine: QemuMachine<IS_LAZY>) {
    let driver = machine.open_qemu_driver().await;
    let mut snapshot = get_template().await.clone();
    let vm = snapshot.start_vm(&*driver, &create_key(1)).await;
    let write = |text| format!("echo {text} | dd of=/data oflag=direct conv=sync,notrunc bs=4096");
    run_shell(&*vm, &format!("{}; sync", write("old"))).await;
    let ([supervisor, qemu], command) = (machine.find_pids().await, write("new"));
    if IS_LAZY {
        // The supervisor blocks the request, and fails it when it stops the guest at the lease's end.
        set_file_size_limit(supervisor, Some(0));
        assert!(timeout(Duration::from_secs(5), run_shell(&*vm, &command)).await.is_err());
        driver.set_lease(PERIOD, read_boot_clock());
        tokio::time::sleep(Duration::from_secs(3)).await;
        snapshot.apply_capture(&*wait_for_guest(capture(&*vm, 1, None)).await).await;
    } else {
        set_file_size_limit(qemu, Some(0));
        let capture_stopped_guest = async {
            let check_health = || {
                timeout(Duration::from_secs(3), async {
                    for _ in 0..10 {
                        call(&*vm, "GET", "/health", ()).await.unwrap();
                    }
                })
            };
            wait_until(async || check_health().await.is_err()).await;
            capture(&*vm, 1, None).await
        };
        tokio::select! {
            _ = run_shell(&*vm, &command) => panic!("the write has succeeded"),
            captured = capture_stopped_guest => snapshot.apply_capture(&*captured).await,
        }
    }
    let restored = snapshot.start_vm(&*driver, &create_key(2)).await;
    let read = "dd if=/data iflag=direct bs=4096 | head -n 1";
    wait_until(async || run_shell(&*restored, read).await == "new").await;
}
