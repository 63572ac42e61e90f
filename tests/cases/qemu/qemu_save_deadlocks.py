#!/usr/bin/env python3
"""A checkpoint of a healthy QEMU guest must finish, and the guest must answer afterwards (sandboxes.md).

Steps: on a cluster that shares three cores, four guests each write a file and are checkpointed, repeatedly for 120 s.
After a checkpoint that takes over 20 s, stop that load, and try a command and an eviction of that session.
Expected: each checkpoint gives 200. It depends on a race. With --control the guests only write.
"""

import os
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, check_that, get_stdout, map_concurrently, run_case
from harness.checks_support import IS_CONTROL
from harness.guests_support import describe_session, list_threads, read_wait_channel
from harness.qemu_support import find_vm_processes


def check_checkpoints():
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-3:])
    cluster = QemuCluster(1)
    sandboxes = [Sandbox.create(timeout=900) for _ in range(4)]
    deadline, stop_event, statuses = time.monotonic() + 120, threading.Event(), []

    def repeat_checkpoints(sandbox):
        """Return the first response that is no success."""
        while time.monotonic() < deadline and not stop_event.is_set():
            sandbox.files.write("data", str(time.time()))
            if IS_CONTROL:
                time.sleep(0.1)
                continue
            response = cluster.send_command(sandbox.sandbox_id, "checkpoint", timeout=20)
            statuses.append(response.status)
            if response.status != 200:
                stop_event.set()
                return response
        return None

    for sandbox, failure in zip(sandboxes, map_concurrently(repeat_checkpoints, sandboxes), strict=True):
        session_id = sandbox.sandbox_id
        if check_that(failure is None, f"each checkpoint of {session_id} finishes", failure):
            continue
        _, qemu_pid = find_vm_processes(cluster, session_id)
        print("wait channels of QEMU:", [read_wait_channel(qemu_pid, it) for it in list_threads(qemu_pid)])
        check_equal(get_stdout(sandbox, "echo ok", timeout=15, request_timeout=15), "ok\n", "a later command")
        cluster.send_command(session_id, "evict")
        is_idle = cluster.wait_for_state(session_id, ["idle"], 30)
        check_that(is_idle, "an eviction finishes", describe_session(cluster, session_id))
    return f"{len(statuses) - statuses.count(200)} of {len(statuses)} checkpoints failed"


run_case(check_checkpoints, 400)
