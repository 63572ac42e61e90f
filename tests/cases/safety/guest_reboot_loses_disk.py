#!/usr/bin/env python3
"""A guest's reboot on a healthy host must not discard its disk.

Steps: in one sandbox without a snapshot and one with a snapshot, write and sync a file, then reboot the guest kernel.
Connect and read the file for up to 45 s. After the first 15 s, accept a rollback if one is required.
Expected: the synced file survives in both sandboxes.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, capture_result, check_that, map_concurrently, run_case, wait_until


def reboot_and_read(cluster, has_snapshot):
    """Return whether the file survived, and the session's state."""
    sandbox = Sandbox.create()
    if has_snapshot:
        cluster.migrate_sandbox(sandbox)
    sandbox.commands.run("echo work > synced && sync")
    capture_result(sandbox.commands.run, "echo b > /proc/sysrq-trigger; touch /not-rebooted", user="root", timeout=5)
    rollback_time = time.monotonic() + 15

    def is_file_readable():
        if time.monotonic() > rollback_time and cluster.get_session(sandbox.sandbox_id)["rollback_required"]:
            cluster.accept_rollback(sandbox.sandbox_id)
        capture_result(sandbox.connect, request_timeout=20)
        return capture_result(sandbox.files.read, "synced", request_timeout=10) == "work\n"

    is_kept = bool(wait_until(is_file_readable, 45, 1))
    assert not (is_kept and sandbox.files.exists("/not-rebooted")), "the guest did not reboot"
    return is_kept, cluster.get_session(sandbox.sandbox_id)["state"]


def check_guest_reboot():
    cluster = QemuCluster(host_flags="--checkpoint-idle-delay 0s --checkpoint-interval 0s")
    results = map_concurrently(lambda has_snapshot: reboot_and_read(cluster, has_snapshot), (False, True))
    figures = []
    for label, result in zip(("without a snapshot", "with a snapshot"), results, strict=False):
        if isinstance(result, Exception):
            raise result
        is_kept, state = result
        check_that(is_kept, f"{label}: the synced file survives")
        figures.append(f"{label}: file {'kept' if is_kept else 'lost'}, {state}")
    return "; ".join(figures)


run_case(check_guest_reboot)
