#!/usr/bin/env python3
"""The eviction of a restored guest that has not run yet must save a snapshot that can be resumed.

Steps:
1. Write a file in a sandbox. Evict it during 16 downloads, so that its snapshot has output in the virtio-serial ring.
2. Resume it on the other host, and kill that host's agent after it has reported the restore and before it receives the
   activation. QEMU has loaded the device state and has written that output, which changes the ring in guest memory.
3. Drain that host, and start the agent. When the session is idle, resume it and read the file.
The output of step 1 depends on a race, so the steps are repeated 5 times.
Expected: each resume succeeds and the file is intact. With --control the evictions have no downloads.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, check_that, get_stdout, run_case, start_task, wait_until
from harness.qemu_support import Downloads

IS_CONTROL = "--control" in sys.argv
ROUND_COUNT = 5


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
    cluster = QemuCluster(host_flags="--eviction-grace-period 100ms", proxy_nodes=True)
    sandbox = Sandbox.create(timeout=1800)
    session_id = sandbox.sandbox_id
    sandbox.commands.run("echo work > saved && sync && truncate -s 64M /dev/shm/large")
    for _ in range(ROUND_COUNT):
        source_host = cluster.get_sandbox_host(sandbox)
        host = cluster.hosts[cluster.get_other_host(source_host.name)]
        downloads = Downloads(cluster, session_id, "/dev/shm/large", 0 if IS_CONTROL else 16)
        time.sleep(1.5)
        cluster.evict_session(session_id)
        downloads.stop_downloads()
        assert wait_until(lambda: not source_host.list_vms(), 10), "the evicted VM still exists"
        resume_and_kill_agent(cluster, session_id, host)
        cluster.set_draining(host.name, True)
        host.start_process()
        assert cluster.wait_for_state(session_id, ["idle"]), f"after the drain: {cluster.get_session(session_id)}"
        cluster.set_draining(host.name, False)
        response = cluster.send_command(session_id, "resume", {}, timeout=60)
        if not check_that(response.status == 200, "the resume succeeds", response.json.get("message", "")):
            return
        check_equal(get_stdout(sandbox, "cat saved", timeout=20, request_timeout=20), "work\n", "the file")


run_case(check_unstarted_guest, 300)
