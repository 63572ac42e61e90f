//! What only a real guest shows: processes, files, clocks, random state and page faults.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use hyper_util::rt::TokioIo;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sandplane_vm::{Device, MissingPages, Pager, RoaringBitmap, Vm};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::machines::{Machine, QemuMachine};
use crate::support::*;
use crate::template::{GUEST_SIZE, Snapshot, get_template, split_into_batches};

test_both_modes!(
    busy_guest_resumes_from_any_capture => check_busy_guest(Mode::default()),
    clones_get_the_time_and_distinct_random_state => check_clones(Mode::default()),
    invalid_device_state_is_refused => check_invalid_state(Mode::default()),
    freeze_cuts_an_open_request => check_open_request(Mode::default()),
);

/// Counts in memory and on the disk, and stops if the two ever disagree.
const COUNTER: &str = r#"
import mmap, os
disk = os.open("/counter", os.O_RDWR | os.O_CREAT | os.O_DIRECT)
page, count = mmap.mmap(-1, 4096), 0
while True:
    count += 1
    page[:8] = count.to_bytes(8, "big")
    os.pwrite(disk, page, 0)
    page[:8] = bytes(8)
    os.preadv(disk, [page], 0)
    assert int.from_bytes(page[:8], "big") == count
"#;

/// Fails a test whose guest is stuck. It includes a boot on a busy machine.
const GUEST_TIMEOUT: Duration = Duration::from_secs(600);
const SHELL_LOOP_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) async fn wait_for_guest<T>(operation: impl Future<Output = T>) -> T {
    tokio::time::timeout(GUEST_TIMEOUT, operation).await.expect("the guest is stuck")
}

pub(crate) async fn run_shell(vm: &dyn Vm, command: &str) -> String {
    let output = wait_for_guest(call(vm, "POST", "/shell", command.to_owned())).await.unwrap();
    String::from_utf8(output.into()).unwrap().trim().to_owned()
}

async fn run_shell_loop(vm: &dyn Vm, command: &str) {
    let result = tokio::time::timeout(SHELL_LOOP_TIMEOUT, run_shell(vm, command)).await;
    assert!(result.is_ok(), "{command:?} did not end in {SHELL_LOOP_TIMEOUT:?}");
}

/// Fails if process `pid` ends before it has counted again.
async fn wait_for_counter(vm: &dyn Vm, pid: &str) {
    let read = "$(od -An -N8 /counter)";
    let wait =
        format!(r#"while [ "{read}" = "$first" ]; do kill -0 {pid} || exit; sleep 0.1; done"#);
    run_shell_loop(vm, &format!("first={read}; {wait}")).await;
}

/// Each capture is made while the guest writes its disk and receives a large request.
async fn check_busy_guest<const IS_LAZY: bool>(machine: QemuMachine<IS_LAZY>) {
    let driver = machine.open_qemu_driver().await;
    let mut snapshot = get_template().await.clone();
    let mut vm = snapshot.start_vm(&*driver, &create_key(0)).await;
    let pid = run_shell(&*vm, &format!("python3 -c '{COUNTER}' >/dev/null 2>&1 & echo $!")).await;
    let mut body = vec![0; 4 << 20];
    ChaCha8Rng::seed_from_u64(1).fill(&mut body[..]);
    let body = Bytes::from(body);

    for generation in 1..=3 {
        wait_for_counter(&*vm, &pid).await;
        run_shell(&*vm, &format!("echo -n {generation} | tee -a /run/memory-file >> /disk-file"))
            .await;
        let make_captures = async {
            for sequence in 1..=4 {
                let captured = capture(&*vm, sequence, (sequence > 1).then(|| sequence - 1)).await;
                assert!(captured.info().is_incremental);
                snapshot.apply_capture(&*captured).await;
            }
        };
        let (echo, ()) = tokio::join!(call(&*vm, "POST", "/echo", body.clone()), make_captures);
        assert!(echo.unwrap() == body, "a capture changed an open request");
        destroy_vm(&*driver, &create_key(generation - 1)).await;
        vm = snapshot.start_vm(&*driver, &create_key(generation)).await;
    }
    wait_for_counter(&*vm, &pid).await;
    let command = format!(
        "echo 3 > /proc/sys/vm/drop_caches; cat /run/memory-file /disk-file /proc/{pid}/comm"
    );
    assert_eq!(run_shell(&*vm, &command).await, "123123python3");
}

async fn check_clones<const IS_LAZY: bool>(machine: QemuMachine<IS_LAZY>) {
    let driver = machine.open_qemu_driver().await;
    let mut snapshot = get_template().await.clone();
    let vm = snapshot.start_vm(&*driver, &create_key(0)).await;
    assert_eq!(run_shell(&*vm, "ls /sys/class/net").await, "eth0\nlo");
    run_shell(&*vm, "date --set 2001-01-01").await;
    vm.freeze().await.unwrap();
    snapshot.apply_capture(&*capture(&*vm, 1, None).await).await;

    let get_host_seconds = || SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let mut random_values = Vec::new();
    for index in 1..=2 {
        let start_seconds = get_host_seconds();
        let vm = snapshot.start_vm(&*driver, &create_key(index)).await;
        let output = run_shell(&*vm, "date +%s; od -An -N16 /dev/urandom").await;
        let (seconds, random_value) = output.split_once('\n').unwrap();
        assert!(
            (start_seconds..get_host_seconds() + 3600).contains(&seconds.parse().unwrap()),
            "{seconds}"
        );
        random_values.push(random_value.to_owned());
    }
    assert_ne!(random_values[0], random_values[1]);
}

async fn check_invalid_state<const IS_LAZY: bool>(machine: QemuMachine<IS_LAZY>) {
    let driver = machine.open_qemu_driver().await;
    let state = &get_template().await.device_state;
    let vm = driver.create_vm(&create_key(1), GUEST_SIZE.into()).await.unwrap();
    assert_eq!(vm.get_pager().is_some(), IS_LAZY);
    assert_failed(vm.finish_restore(Bytes::new(), None).await, "QEMU did not write it");
    let foreign = [b"x", &state[..]].concat();
    assert_failed(vm.finish_restore(foreign.into(), None).await, "is for platform xqemu");
    assert_failed(vm.run(PERIOD).await, "restore has not finished");
    assert_failed(vm.capture(create_snapshot_id(1), None, true).await, "restore has not finished");

    grant_lease(&*driver, PERIOD);
    let truncated = vm.finish_restore(state.slice(..state.len() / 2), None).await;
    assert_failed(truncated, "load of migration failed");
    assert_failed(vm.run(PERIOD).await, "restore has not finished");
    assert_eq!(vm.has_run().await, Ok(false));
}

async fn check_open_request<const IS_LAZY: bool>(machine: QemuMachine<IS_LAZY>) {
    let driver = machine.open_qemu_driver().await;
    let vm = get_template().await.start_vm(&*driver, &create_key(1)).await;
    let (result, ()) = tokio::join!(call(&*vm, "POST", "/shell", "tail -f /dev/null"), async {
        run_shell_loop(&*vm, "until pgrep --exact tail; do sleep 0.1; done").await;
        vm.freeze().await.unwrap();
    });
    // `Frozen` would claim that the request was not applied.
    assert_failed(result, "cannot reach VM");
    // QEMU saves only once after each stop.
    let first = capture(&*vm, 1, None).await.info().device_state.clone();
    let second = capture(&*vm, 2, Some(1)).await;
    assert_eq!((summarize(&*second), &second.info().device_state), ((true, vec![]), &first));
    vm.run(PERIOD).await.unwrap();
    assert_eq!(run_shell(&*vm, "pgrep --count --exact tail").await, "1");
    // A connection that was closed and not reset would be in CLOSE_WAIT, and keep its request.
    assert_eq!(run_shell(&*vm, "grep --count ' 08 ' /proc/net/tcp; true").await, "0");
}

/// Runs `operation` while each fault gets its page and the missing ones among the next 15.
pub(crate) async fn serve_faults<T>(
    snapshot: &Snapshot,
    pager: &dyn Pager,
    operation: impl Future<Output = T>,
) -> T {
    let page_sets = snapshot.get_page_sets();
    let serve = async {
        loop {
            let fault = pager.wait_for_fault(None).await.unwrap();
            let pages: RoaringBitmap =
                page_sets[fault.device as usize].range(fault.page..fault.page + 16).collect();
            let data = snapshot.read_pages(fault.device, &pages);
            pager.install_pages(fault.device, &pages, data).await.unwrap();
        }
    };
    tokio::select! {
        output = operation => output,
        never = serve => never,
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs QEMU and userfaultfd; .ci/qemu runs it"]
async fn lazy_guest_runs_and_is_captured_while_pages_are_missing() {
    let machine = QemuMachine::<true>::default();
    let (template, driver) = (get_template().await, machine.open_qemu_driver().await);
    let start_lazy_vm = async |index| -> (Arc<dyn Vm>, Arc<dyn Pager>) {
        let vm = driver.create_vm(&create_key(index), GUEST_SIZE.into()).await.unwrap();
        let pager = vm.get_pager().unwrap();
        let missing = MissingPages { pages: template.get_page_sets(), source: Bytes::new() };
        pager.mark_missing(missing).await.unwrap();
        let finish = vm.finish_restore(template.device_state.clone(), None);
        serve_faults(template, &*pager, finish).await.unwrap();
        let [_, disk_pages] = vm.take_accessed_pages().await.unwrap().read;
        assert!(disk_pages.is_empty(), "QEMU read the disk or the boot files");
        vm.run(PERIOD).await.unwrap();
        pager.wait_for_fault(None).await.unwrap();
        (vm, pager)
    };
    grant_lease(&*driver, PERIOD);
    let (blocked, _) = start_lazy_vm(1).await;
    machine.crash_vm(&create_key(1));
    blocked.wait_for_exit().await;

    let (blocked, pager) = start_lazy_vm(2).await;
    let mut freeze = blocked.freeze();
    let early_result = tokio::time::timeout(Duration::from_secs(1), &mut freeze).await;
    assert!(early_result.is_err(), "the freeze ended while QEMU was inside a memory access");
    serve_faults(template, &*pager, freeze).await.unwrap();
    let driver = machine.open_qemu_driver().await;
    grant_lease(&*driver, PERIOD);
    let vm = adopt_vm(&*driver, &create_key(2)).await;
    let pager = vm.get_pager().unwrap();
    vm.run(PERIOD).await.unwrap();
    let captured = serve_faults(template, &*pager, async {
        run_shell(&*vm, "git --version > /version").await;
        capture(&*vm, 1, None).await
    });
    let mut snapshot = template.clone();
    snapshot.apply_capture(&*captured.await).await;
    let missing = pager.get_missing_pages().await.unwrap().pages;
    assert!(missing.iter().all(|pages| !pages.is_empty()));

    let restored = snapshot.start_vm(&*driver, &create_key(3)).await;
    assert!(run_shell(&*restored, "cat /version").await.starts_with("git version"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs QEMU and userfaultfd; .ci/qemu runs it"]
async fn lazy_guest_is_frozen_and_captured_while_a_disk_read_is_blocked() {
    let machine = QemuMachine::<true>::default();
    let (template, driver) = (get_template().await, machine.open_qemu_driver().await);
    grant_lease(&*driver, PERIOD);
    let vm = driver.create_vm(&create_key(1), GUEST_SIZE.into()).await.unwrap();
    let (pager, pages) = (vm.get_pager().unwrap(), template.get_page_sets());
    pager.mark_missing(MissingPages { pages: pages.clone(), source: Bytes::new() }).await.unwrap();
    for batch in split_into_batches(pages[Device::Memory as usize].iter()) {
        let data = template.read_pages(Device::Memory, &batch);
        pager.install_pages(Device::Memory, &batch, data).await.unwrap();
    }
    vm.finish_restore(template.device_state.clone(), None).await.unwrap();
    vm.run(PERIOD).await.unwrap();
    let checksum = "cat /usr/bin/git /usr/bin/python3 | cksum";
    let start = format!("(sleep 2; {checksum} > /checksum) > /dev/null 2>&1 &");
    serve_faults(template, &*pager, run_shell(&*vm, &start)).await;

    let mut snapshot = template.clone();
    let save_blocked_guest = async {
        pager.wait_for_fault(None).await.unwrap();
        snapshot.apply_capture(&*capture(&*vm, 1, None).await).await;
        pager.wait_for_fault(None).await.unwrap();
        vm.freeze().await.unwrap();
        snapshot.apply_capture(&*capture(&*vm, 2, Some(1)).await).await;
    };
    wait_for_guest(save_blocked_guest).await;

    let read = "until [ -s /checksum ]; do sleep 0.1; done; cat /checksum";
    let restored = snapshot.start_vm(&*driver, &create_key(2)).await;
    let restored_checksum = run_shell(&*restored, read).await;
    let uncached_checksum = format!("echo 3 > /proc/sys/vm/drop_caches; {checksum}");
    let expected = run_shell(&*restored, &uncached_checksum).await;
    assert_eq!(restored_checksum, expected);
    vm.run(PERIOD).await.unwrap();
    assert_eq!(serve_faults(template, &*pager, run_shell(&*vm, read)).await, expected);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs QEMU and userfaultfd; .ci/qemu runs it"]
async fn lazy_guest_reports_its_reads_of_installed_pages() {
    let machine = QemuMachine::<true>::default();
    let (template, driver) = (get_template().await, machine.open_qemu_driver().await);
    let vm = template.start_vm(&*driver, &create_key(1)).await;
    run_shell(&*vm, "true").await;
    drop(capture(&*vm, 1, None).await);
    let [restored, _] = template.get_page_sets();
    let read_count = vm.take_accessed_pages().await.unwrap().read[0].intersection_len(&restored);
    assert!((100..restored.len()).contains(&read_count), "{read_count} of {}", restored.len());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs QEMU; .ci/qemu runs it"]
async fn tunnel_carries_the_reply_to_the_end_of_its_input() {
    let machine = QemuMachine::<false>::default();
    let driver = machine.open_qemu_driver().await;
    let vm = get_template().await.start_vm(&*driver, &create_key(1)).await;
    let mut request = create_request("GET", "/tunnel", ());
    request.headers_mut().insert("upgrade", "tcp".parse().unwrap());
    let response = wait_for_guest(vm.send_request(request)).await.unwrap();
    let mut tunnel = TokioIo::new(hyper::upgrade::on(response).await.unwrap());
    tunnel.write_all(&vec![0; 3_000_000]).await.unwrap();
    tunnel.shutdown().await.unwrap();
    let mut reply = String::new();
    wait_for_guest(tunnel.read_to_string(&mut reply)).await.unwrap();
    assert_eq!(reply, "3000000");
}

/// A client cannot see a rollback or a reboot, and names a command by its process id.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs QEMU; .ci/qemu runs it"]
async fn runs_of_one_snapshot_use_distinct_process_ids() {
    let machine = QemuMachine::<false>::default();
    let driver = machine.open_qemu_driver().await;
    let mut pids = Vec::new();
    for index in 0..3 {
        let vm = get_template().await.start_vm(&*driver, &create_key(index)).await;
        pids.push(run_shell(&*vm, "echo $$").await.parse::<u32>().unwrap());
        destroy_vm(&*driver, &create_key(index)).await;
    }
    // Three random ids are this close once in 10^9 runs.
    assert!(pids.iter().any(|pid| pid.abs_diff(pids[0]) > 50), "{pids:?}");
}
