//! A lease that ends while the supervisor is blocked.

use std::fs;
use std::panic::AssertUnwindSafe;
use std::path::PathBuf;
use std::time::Duration;

use futures::FutureExt;
use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use sandplane_runtime_tokio::read_boot_clock;

use crate::guests::run_shell;
use crate::machines::QemuMachine;
use crate::support::*;
use crate::template::get_template;

test_both_modes!(
    blocked_supervisor_stops_its_guest => check_blocked_supervisor(Mode::default()),
    guest_of_a_stopped_supervisor_is_stopped => check_stopped_supervisor(Mode::default()),
);

fn is_process_stopped(pid: Pid) -> bool {
    fs::read_to_string(format!("/proc/{pid}/status")).unwrap().contains("State:\tT")
}

/// Returns the thread of the supervisor's runtime, which is the only one that waits for `epoll`.
async fn find_runtime_thread(supervisor: Pid) -> libc::pid_t {
    let mut thread = None;
    wait_until(async || {
        thread =
            fs::read_dir(format!("/proc/{supervisor}/task")).unwrap().flatten().find(|entry| {
                let text = fs::read_to_string(entry.path().join("syscall")).unwrap_or_default();
                let number = text.split(' ').next().and_then(|it| it.parse().ok());
                matches!(number, Some(libc::SYS_epoll_wait | libc::SYS_epoll_pwait))
            });
        thread.is_some()
    })
    .await;
    thread.unwrap().file_name().to_str().unwrap().parse().unwrap()
}

fn send_ptrace_request(request: libc::c_uint, thread_id: libc::pid_t) {
    // SAFETY: the requests of this test take no address and no data.
    let result = unsafe { libc::ptrace(request, thread_id, 0usize, 0usize) };
    assert_eq!(result, 0, "{}", std::io::Error::last_os_error());
}

/// `ptrace` blocks one thread, as a write to a stalled disk does.
async fn check_blocked_supervisor<const IS_LAZY: bool>(machine: QemuMachine<IS_LAZY>) {
    let driver = machine.open_qemu_driver().await;
    let vm = get_template().await.start_vm(&*driver, &create_key(1)).await;
    run_shell(&*vm, "echo memory > /run/file").await;
    let [supervisor, qemu] = machine.find_pids().await;
    let thread_id = find_runtime_thread(supervisor).await;
    driver.set_lease(PERIOD, read_boot_clock() + Duration::from_secs(5));
    // The supervisor reads the lease for each request.
    call(&*vm, "GET", "/health", ()).await.ok();
    send_ptrace_request(libc::PTRACE_SEIZE, thread_id);
    send_ptrace_request(libc::PTRACE_INTERRUPT, thread_id);
    // A supervisor with a traced thread cannot exit, so a failure must not skip the detach.
    let result =
        AssertUnwindSafe(wait_until(async || is_process_stopped(qemu))).catch_unwind().await;
    send_ptrace_request(libc::PTRACE_DETACH, thread_id);
    assert!(result.is_ok(), "QEMU was not stopped");

    drop(capture(&*vm, 1, None).await);
    grant_lease(&*driver, PERIOD);
    assert_eq!(run_shell(&*vm, "cat /run/file").await, "memory");
}

async fn check_stopped_supervisor<const IS_LAZY: bool>(machine: QemuMachine<IS_LAZY>) {
    let driver = machine.open_qemu_driver().await;
    let vm = get_template().await.start_vm(&*driver, &create_key(1)).await;
    run_shell(&*vm, "echo memory > /run/file").await;
    let [supervisor, qemu] = machine.find_pids().await;
    driver.set_lease(PERIOD, read_boot_clock() + Duration::from_secs(5));
    call(&*vm, "GET", "/health", ()).await.ok();
    kill_process(supervisor, Signal::STOP).unwrap();
    // A thread that waits for the supervisor's file system stops only after the reply.
    let is_stop_pending = || {
        let status = fs::read_to_string(format!("/proc/{qemu}/status")).unwrap();
        let mask = status.lines().find_map(|line| line.strip_prefix("ShdPnd:\t")).unwrap();
        u64::from_str_radix(mask, 16).unwrap() & (1 << (libc::SIGSTOP - 1)) != 0
    };
    wait_until(async || is_process_stopped(qemu) || is_stop_pending()).await;

    kill_process(supervisor, Signal::CONT).unwrap();
    grant_lease(&*driver, PERIOD);
    assert_eq!(run_shell(&*vm, "cat /run/file").await, "memory");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs QEMU; .ci/qemu runs it"]
async fn stopped_children_end_with_their_supervisor() {
    let machine = QemuMachine::<false>::default();
    let driver = machine.open_qemu_driver().await;
    let vm = get_template().await.start_vm(&*driver, &create_key(1)).await;
    run_shell(&*vm, "true").await;
    let [supervisor, _] = machine.find_pids().await;
    let read_status = |path: &PathBuf| fs::read_to_string(path).unwrap_or_default();
    let paths = fs::read_dir("/proc").unwrap().flatten().map(|it| it.path().join("status"));
    let parent_line = format!("\nPPid:\t{supervisor}\n");
    let children = Vec::from_iter(paths.filter(|it| read_status(it).contains(&parent_line)));
    assert_eq!(children.len(), 2);
    kill_process_group(supervisor, Signal::STOP).unwrap();
    let count_stopped =
        || children.iter().filter(|it| read_status(it).contains("State:\tT")).count();
    wait_until(async || count_stopped() == children.len()).await;
    kill_process(supervisor, Signal::KILL).unwrap();
    wait_until(async || count_stopped() == 0).await;
}
