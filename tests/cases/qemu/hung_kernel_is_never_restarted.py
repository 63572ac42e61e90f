#!/usr/bin/env python3
"""A guest whose kernel hangs after its boot must boot again or exit, so that its saved files stay reachable.

Steps: write and sync a file, and checkpoint. As root, set kernel.panic=0 and panic the kernel, which then neither halts
nor reboots. Wait up to 20 s for a reboot or an exit. If there is none, evict the session and resume it with
allow_rollback. Read the file.
Expected: the file is read, after a boot or after a rollback.
With --control kernel.panic keeps its value.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, run_case, wait_until
from harness.guests_support import describe_session, read_with_rollback, start_root_command
from harness.qemu_support import NO_CHECKPOINT_FLAGS


def check_hung_kernel():
    cluster = QemuCluster(1, host_flags=f"{NO_CHECKPOINT_FLAGS} --eviction-grace-period 100ms")
    sandbox = Sandbox.create(timeout=600)
    session_id = sandbox.sandbox_id
    sandbox.commands.run("echo work > saved && sync")
    cluster.checkpoint_session(session_id)
    if "--control" not in sys.argv:
        sandbox.commands.run("echo 0 > /proc/sys/kernel/panic", user="root")
    start_root_command(sandbox, "echo c > /proc/sysrq-trigger")

    def is_failure_detected():
        session = cluster.get_session(session_id)
        return session["reboot_count"] or session["rollback_required"]

    if not wait_until(is_failure_detected, 20, 0.5):
        print(f"20 s after the panic: {describe_session(cluster, session_id)}")
        cluster.evict_session(session_id)
        print(f"resume with allow_rollback: {cluster.accept_rollback(session_id).status}")
    output = read_with_rollback(cluster, sandbox, "cat saved", 90 if is_failure_detected() else 15)
    check_equal(output, "work\n", "the file after the panic")
    return describe_session(cluster, session_id)


run_case(check_hung_kernel)
