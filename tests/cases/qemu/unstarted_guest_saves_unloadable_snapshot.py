#!/usr/bin/env python3
"""The eviction of a restored guest that has not run yet must save a snapshot that can be resumed.

Steps:
1. Write a file in a sandbox. Fill the virtio-serial ring of its control port, which the host does not read while the
   guest runs, and evict it.
2. Resume it on the other host, and kill that host's agent after it has reported the restore and before it receives the
   activation. If the snapshot has pending output, QEMU has now written it, which changes the ring in guest memory.
3. Drain that host, and start the agent. When the session is idle, resume it and read the file.
The steps are repeated 5 times with 16 downloads instead, which fill the other port's ring in some rounds.
Expected: each resume succeeds and the file is intact. With --control the guest has no output.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, check_that, get_stdout, run_case, start_task, wait_until
from harness.qemu_support import Downloads, find_vm_processes, read_cpu_seconds

IS_CONTROL = "--control" in sys.argv
DOWNLOAD_ROUND_COUNT = 5
# It exits only once the ring has been full for 2 s.
FILL_OUTPUT_RING = """
import ctypes, os, pathlib, select
PIDFD_GETFD = 438
ports = pathlib.Path("/sys/class/virtio-ports").iterdir()
name = next(it.name for it in ports if "control" in (it / "name").read_text())
number = next(it.name for it in pathlib.Path("/proc/1/fd").iterdir() if it.readlink().name == name)
port = ctypes.CDLL(None).syscall(PIDFD_GETFD, os.pidfd_open(1), int(number), 0)
while select.select([], [port], [], 2)[1]:
    os.write(port, bytes(16384))
"""


def has_guest_run(qemu_pid: int) -> bool:
    """Return whether a thread other than QEMU's main one, such as a vCPU's, has user time after one more second."""
    time.sleep(1)
    thread_ids = {int(path.name) for path in Path(f"/proc/{qemu_pid}/task").iterdir()} - {qemu_pid}
    return sum(read_cpu_seconds(f"{qemu_pid}/task/{thread_id}") for thread_id in thread_ids) > 0.02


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


def check_unstarted_guest():
    cluster = QemuCluster(host_flags="--eviction-grace-period 100ms --evict-on-drain", proxy_nodes=True)
    sandbox = Sandbox.create(timeout=1800)
    session_id = sandbox.sandbox_id
    sandbox.commands.run("echo work > saved && sync && truncate -s 64M /dev/shm/large")
    assert has_guest_run(find_vm_processes(cluster, session_id)[1]), "the running guest has no user time"
    if not IS_CONTROL:
        sandbox.commands.run(f"python3 -c '{FILL_OUTPUT_RING}'", user="root")
    for download_count in [0] + [0 if IS_CONTROL else 16] * DOWNLOAD_ROUND_COUNT:
        source_host = cluster.get_sandbox_host(sandbox)
        host = cluster.hosts[cluster.get_other_host(source_host.name)]
        downloads = Downloads(cluster, session_id, "/dev/shm/large", download_count)
        time.sleep(1.5)
        assert not download_count or wait_until(lambda: downloads.received_bytes, 30), "no download has started"
        cluster.evict_session(session_id)
        downloads.stop_downloads()
        assert wait_until(lambda: not source_host.list_vms(), 10), "the evicted VM still exists"
        resume_and_kill_agent(cluster, session_id, host)
        assert not has_guest_run(find_vm_processes(cluster, session_id)[1]), "the guest has run before the drain"
        cluster.set_draining(host.name, True)
        host.start_process()
        assert cluster.wait_for_state(session_id, ["idle"]), f"after the drain: {cluster.get_session(session_id)}"
        cluster.set_draining(host.name, False)
        response = cluster.send_command(session_id, "resume", {}, timeout=60)
        if not check_that(response.status == 200, "the resume succeeds", response.json.get("message", "")):
            return
        check_equal(get_stdout(sandbox, "cat saved", timeout=20, request_timeout=20), "work\n", "the file")


run_case(check_unstarted_guest, 300)
