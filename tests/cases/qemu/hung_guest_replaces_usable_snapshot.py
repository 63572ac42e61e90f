#!/usr/bin/env python3
"""A guest that hangs without a panic must not be saved so that no call reaches its files again.

A real-time busy loop on the only CPU, with throttling off, stands for a deadlocked kernel: no other task runs again.

Steps: write and sync a file, and checkpoint. As root, start that loop. Evict the session, resume it with
allow_rollback, and read the file.
Expected: the file is read within 20 s, after a boot or after a rollback.
With --control the loop has the default scheduling policy.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, get_stdout, run_case, wait_until
from harness.guests_support import describe_session, read_with_rollback, start_root_command
from harness.leads_support import IS_CONTROL
from harness.qemu_support import NO_CHECKPOINT_FLAGS


def check_hung_guest():
    cluster = QemuCluster(1, host_flags=f"--eviction-grace-period 100ms {NO_CHECKPOINT_FLAGS}")
    sandbox = Sandbox.create(timeout=600)
    sandbox.commands.run("echo -1 > /proc/sys/kernel/sched_rt_runtime_us", user="root")
    sandbox.commands.run("echo work > saved && sync")
    cluster.checkpoint_session(sandbox.sandbox_id)
    start_root_command(sandbox, f"{'' if IS_CONTROL else 'chrt --fifo 99'} sh -c 'while :; do :; done'")
    is_hung = wait_until(lambda: get_stdout(sandbox, "true", timeout=5, request_timeout=5) != "", 10, 0.5)
    assert IS_CONTROL or is_hung, "the guest still answers"
    cluster.evict_session(sandbox.sandbox_id)
    print(f"resume with allow_rollback: {cluster.accept_rollback(sandbox.sandbox_id).status}")
    check_equal(read_with_rollback(cluster, sandbox, "cat saved", 20), "work\n", "the file after the resume")
    return describe_session(cluster, sandbox.sandbox_id)


run_case(check_hung_guest)
