//! Measures a lazy guest's paging. Run it with
//! `SANDPLANE_MEASURE=1 cargo test --release --test qemu -- --ignored --nocapture measure_`.

use std::time::Instant;

use crate::guests::run_shell;
use crate::machines::QemuMachine;
use crate::support::*;
use crate::template::get_template;

/// Times each step inside the guest, on a file of 128 MiB in its memory.
const STEPS: &str = r#"
import mmap, os, sys, time
LENGTH = 128 << 20
file = os.open("/run/large/data", os.O_RDWR | os.O_CREAT)
os.ftruncate(file, LENGTH)
buffer = mmap.mmap(-1, 1 << 20)
disk = os.open("/data", os.O_RDWR | os.O_CREAT | os.O_DIRECT)
small = memoryview(buffer)[:4096]
offsets = range(0, LENGTH, len(buffer))
for step in sys.argv[1:]:
    buffer[:] = os.urandom(len(buffer))
    start = time.perf_counter()
    match step:
        case "write": [os.pwrite(file, buffer, offset) for offset in offsets]
        case "read": [os.preadv(file, [buffer], offset) for offset in offsets]
        case "disk-write": [os.pwrite(disk, buffer, offset) for offset in offsets]
        case "disk-read": [os.preadv(disk, [buffer], offset) for offset in offsets]
        case "1000-disk-reads": [os.preadv(disk, [small], index << 16) for index in range(1000)]
    print(f"{step} {(time.perf_counter() - start) * 1000:.0f} ms", end="; ")
"#;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "a benchmark"]
async fn measure_lazy_guest() {
    if std::env::var_os("SANDPLANE_MEASURE").is_none() {
        return;
    }
    let machine = QemuMachine::<true>::default();
    let (driver, mut snapshot) = (machine.open_qemu_driver().await, get_template().await.clone());
    let create_command = |steps| format!("python3 -c '{STEPS}' {steps}");
    let vm = snapshot.start_vm(&*driver, &create_key(1)).await;
    run_shell(&*vm, "mkdir /run/large; python3 -c \"import ctypes; ctypes.CDLL(None).mount(b'x', b'/run/large', b'tmpfs', 0, b'size=130m')\"").await;
    println!("new memory: {}", run_shell(&*vm, &create_command("write write")).await);
    snapshot.apply_capture(&*capture(&*vm, 1, None).await).await;
    destroy_vm(&*driver, &create_key(1)).await;

    let vm = snapshot.start_vm(&*driver, &create_key(2)).await;
    println!("loaded memory: {}", run_shell(&*vm, &create_command("read read write write")).await);
    let watch = "import os, time\nlongest, previous = 0, time.time()\nopen(\"/run/started\", \"w\")\n\
        while not os.path.exists(\"/run/stop\"):\n    time.sleep(0.002)\n    now = time.time()\n    \
        longest, previous = max(longest, now - previous), now\nprint(round(longest * 1000))";
    let wait_for = |test| format!("until [ {test} ]; do sleep 0.1; done");
    run_shell(
        &*vm,
        &format!("python3 -c '{watch}' > /run/pause 2>&1 & {}", wait_for("-e /run/started")),
    )
    .await;
    let start = Instant::now();
    let captured = capture(&*vm, 1, None).await;
    let (elapsed, page_count) = (start.elapsed(), captured.info().pages[0].len());
    let stop = format!("sleep 0.5; touch /run/stop; {}; cat /run/pause", wait_for("-s /run/pause"));
    let pause = run_shell(&*vm, &stop).await;
    println!("capture of {page_count} pages: {elapsed:.0?}; the guest's longest stall: {pause} ms");
    drop(captured);
    println!("{}", run_shell(&*vm, &create_command("disk-write disk-read 1000-disk-reads")).await);
}
