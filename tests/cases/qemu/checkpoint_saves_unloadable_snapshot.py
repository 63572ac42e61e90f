#!/usr/bin/env python3
"""A checkpoint during downloads must save a snapshot that can be resumed, however the host schedules its threads.

Steps:
1. Write a file in a sandbox, checkpoint, and start 32 downloads.
2. Request a second checkpoint while CPU load on one core delays three threads in turn: the supervisor's runtime
   thread, QEMU's main thread and QEMU's monitor thread. The virtio-serial ring is then full when the guest stops.
3. When QEMU's migration thread appears, delay only QEMU's main thread, until the migration thread has ended. The main
   thread then writes the rest of the ring to the supervisor, which changes the ring in guest memory.
4. When the checkpoint has answered, kill the VM, accept the rollback and read the file.
Steps 2 to 4 are repeated at most 12 times. No process is signalled before step 4.
Expected: the rollback succeeds and the file is intact.
Options: --control does not delay any thread. --eager uses eager restores.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import (
    QemuCluster,
    check_equal,
    check_that,
    get_eager_flags,
    get_stdout,
    run_case,
    send_signal,
    start_task,
    wait_until,
)
from harness.guests_support import BusyCore, describe_session, find_monitor_thread, list_threads, read_wait_channel
from harness.qemu_support import NO_CHECKPOINT_FLAGS, Downloads, find_vm_processes

IS_CONTROL = "--control" in sys.argv
MAX_ATTEMPT_COUNT = 12
MAX_ROUND_COUNT = 60


def checkpoint_under_load(cluster, core, session_id, supervisor_pid, qemu_pid):
    """Return the checkpoint's response. The id of a process's first thread is its pid."""
    if IS_CONTROL:
        return cluster.send_command(session_id, "checkpoint", timeout=60)
    monitor_thread = wait_until(lambda: find_monitor_thread(qemu_pid), 5)
    assert monitor_thread, f"QEMU {qemu_pid} has no monitor thread"
    known_threads = list_threads(qemu_pid)

    def has_migration_thread():
        # New workers of QEMU's thread pool wait on a futex.
        return any("futex" not in read_wait_channel(qemu_pid, it) for it in list_threads(qemu_pid) - known_threads)

    core.starve_threads(supervisor_pid)
    task = start_task(cluster.send_command, session_id, "checkpoint", timeout=60)
    for _ in range(MAX_ROUND_COUNT):
        # In each round the supervisor sends at most one QMP command, and reads one socket buffer of guest output.
        core.starve_threads(qemu_pid, monitor_thread)
        core.release_threads(supervisor_pid)
        time.sleep(0.01)
        core.starve_threads(supervisor_pid)
        core.release_threads(qemu_pid)
        time.sleep(0.04)
        core.release_threads(monitor_thread)
        time.sleep(0.01)
        if task.done() or has_migration_thread():
            break
    core.starve_threads(qemu_pid)
    core.release_threads(supervisor_pid)
    wait_until(lambda: not has_migration_thread(), 1, 0.005)
    core.release_threads(qemu_pid)
    return task.result()


def check_checkpoint():
    cluster = QemuCluster(host_flags=f"{NO_CHECKPOINT_FLAGS} {get_eager_flags() if '--eager' in sys.argv else ''}")
    sandbox = Sandbox.create(timeout=1800)
    session_id = sandbox.sandbox_id
    sandbox.commands.run("echo work > saved && sync && truncate -s 64M /dev/shm/large")
    cluster.checkpoint_session(session_id)
    core = BusyCore(timeout=170)
    for attempt_count in range(1, MAX_ATTEMPT_COUNT + 1):
        supervisor_pid, qemu_pid = find_vm_processes(cluster, session_id)
        downloads = Downloads(cluster, session_id, "/dev/shm/large", 32)
        assert wait_until(lambda: downloads.received_bytes > 16 << 20, 30), "less than 16 MiB downloaded in 30 s"
        response = checkpoint_under_load(cluster, core, session_id, supervisor_pid, qemu_pid)
        downloads.stop_downloads()
        print(f"checkpoint {attempt_count}: {response.status}, {response.json.get('saved_snapshot')}")
        send_signal(supervisor_pid, signal.SIGKILL)
        assert wait_until(lambda: cluster.get_session(session_id)["rollback_required"], 20), "the exit is not reported"
        response = cluster.accept_rollback(session_id)
        if not check_that(response.status == 200, "the rollback succeeds", response.json.get("message", "")):
            break
        if not check_equal(get_stdout(sandbox, "cat saved", timeout=30, request_timeout=30), "work\n", "the file"):
            break
    return (
        f"after {attempt_count} checkpoints: resume {cluster.accept_rollback(session_id).status}, "
        f"{describe_session(cluster, session_id)}, fleet verify: exit code {cluster.verify_fleet().returncode}"
    )


run_case(check_checkpoint)
