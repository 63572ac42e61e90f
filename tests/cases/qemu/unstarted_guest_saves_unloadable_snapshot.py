#!/usr/bin/env python3
"""The eviction of a restored guest that has not run yet must save a snapshot that can be resumed.

Steps:
1. Write a file in a sandbox. Evict it during 16 downloads, so that its snapshot has output in the virtio-serial ring.
2. Resume it on the other host, and kill that host's agent after it has reported the restore and before it receives the
   activation. QEMU has loaded the device state and has written that output, which changes the ring in guest memory.
   Steps 1 and 2 are repeated, at most 15 times, until QEMU has a dirty page of guest memory.
3. Drain that host, wait for 40 s, and start the agent. A kernel with default settings writes the dirty page back after
   30 s. If vm.dirty_expire_centisecs is higher, the case calls fsync on QEMU's memory file instead.
4. When the session is idle, resume it and read the file.
Expected: the resume succeeds and the file is intact.
Options: --control evicts without downloads. --no-fsync waits for the kernel's writeback for up to 15 min.
"""

import os
import re
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, check_that, get_stdout, run_case, start_task, wait_until
from harness.qemu_support import Downloads, find_vm_processes

IS_CONTROL = "--control" in sys.argv
MAX_ATTEMPT_COUNT = 1 if IS_CONTROL else 15
OUTAGE_SECONDS = 40
WRITEBACK_TIMEOUT = 900 if "--no-fsync" in sys.argv else 0


def has_dirty_guest_memory(qemu_pid):
    mapping = Path(f"/proc/{qemu_pid}/smaps").read_text().partition("/memory\n")[2].partition("VmFlags")[0]
    return any(int(size) for size in re.findall(r"_Dirty:\s+(\d+)", mapping))


def write_back_guest_memory(qemu_pid):
    for path in Path(f"/proc/{qemu_pid}/fd").iterdir():
        if os.readlink(path).endswith("/memory"):
            with open(path, "rb") as file:
                os.fsync(file.fileno())


def resume_and_kill_agent(cluster, session_id, host):
    """Resume on host. Its report of the restore reaches the leader, and the agent receives nothing afterwards."""

    def block_replies_after_report(chunk):
        if session_id.encode() in chunk and host.log_path.read_text().count("VM restored") > restore_count:
            for proxy in host.proxies:
                proxy.is_reply_blocked = True

    restore_count = host.log_path.read_text().count("VM restored")
    for proxy in host.proxies:
        proxy.request_observer = block_replies_after_report
    start_task(cluster.send_command, session_id, "resume", {"host": host.name}, timeout=2)
    assert cluster.wait_for_state(session_id, ["active"], 20), f"not activated: {cluster.get_session(session_id)}"
    host.stop_process()
    for proxy in host.proxies:
        proxy.is_reply_blocked, proxy.request_observer = False, None


def start_agent(host):
    host.start_process()
    assert host.wait_until_ready(), f"{host.name} is not ready"


def check_unstarted_guest():
    coordinator_flags = "--lease-duration 20m --host-lost-timeout 30m" if WRITEBACK_TIMEOUT else ""
    host_flags = "--eviction-grace-period 100ms"
    cluster = QemuCluster(coordinator_flags=coordinator_flags, host_flags=host_flags, proxy_nodes=True)
    sandbox = Sandbox.create(timeout=1800)
    session_id = sandbox.sandbox_id
    sandbox.commands.run("echo work > saved && sync && truncate -s 64M /dev/shm/large")
    for attempt_count in range(1, MAX_ATTEMPT_COUNT + 1):
        source_host = cluster.get_sandbox_host(sandbox)
        host = cluster.hosts[cluster.get_other_host(source_host.name)]
        downloads = Downloads(cluster, session_id, "/dev/shm/large", 0 if IS_CONTROL else 16)
        time.sleep(1.5)
        cluster.evict_session(session_id)
        downloads.stop_downloads()
        assert wait_until(lambda: not source_host.list_vms(), 10), "the evicted VM still exists"
        resume_and_kill_agent(cluster, session_id, host)
        _, qemu_pid = find_vm_processes(cluster, session_id)
        if has_dirty_guest_memory(qemu_pid) or attempt_count == MAX_ATTEMPT_COUNT:
            break
        start_agent(host)
        assert wait_until(lambda: get_stdout(sandbox, "cat saved") == "work\n", 20), "no file before the trigger"

    cluster.set_draining(host.name, True)
    time.sleep(OUTAGE_SECONDS)
    wait_until(lambda: not has_dirty_guest_memory(qemu_pid), WRITEBACK_TIMEOUT, 1)
    if has_dirty_guest_memory(qemu_pid):
        print("the kernel has not written the page back; calling fsync")
        write_back_guest_memory(qemu_pid)
    start_agent(host)
    assert cluster.wait_for_state(session_id, ["idle"]), f"not idle after the drain: {cluster.get_session(session_id)}"
    session = cluster.get_session(session_id)
    print(f"after {attempt_count} evictions and the drain: {session['state']}, {session['saved_snapshot']}")
    cluster.set_draining(host.name, False)
    response = cluster.send_command(session_id, "resume", {}, timeout=60)
    if check_that(response.status == 200, "the resume succeeds", response.json.get("message", "")):
        check_equal(get_stdout(sandbox, "cat saved", timeout=20, request_timeout=20), "work\n", "the file")
    rollback_status = cluster.accept_rollback(session_id).status
    return (
        f"resume: {response.status}, with allow_rollback: {rollback_status}, "
        f"state: {cluster.get_session(session_id)['state']}, "
        f"fleet verify: exit code {cluster.verify_fleet().returncode}"
    )


run_case(check_unstarted_guest, 180 + WRITEBACK_TIMEOUT)
