#!/usr/bin/env python3
"""A QEMU guest must get a background checkpoint after its last request.

Steps: with --checkpoint-idle-delay 2s, and eager restores if the product has them, write and sync a file. Wait 20 s,
crash the host, and accept the rollback.
Expected: the file exists.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import SHORT_LEASE_FLAGS, QemuCluster, capture_result, check_equal, get_eager_flags, run_case


def check_background_checkpoint():
    host_flags = f"--checkpoint-idle-delay 2s {get_eager_flags()}"
    cluster = QemuCluster(coordinator_flags=SHORT_LEASE_FLAGS, host_flags=host_flags)
    sandbox = Sandbox.create()
    sandbox.commands.run("head -c 20M /dev/urandom > data && echo saved > marker && sync")
    time.sleep(20)
    has_snapshot = bool(cluster.get_session(sandbox.sandbox_id)["saved_snapshot"])
    cluster.get_sandbox_host(sandbox).crash_host()
    assert cluster.wait_for_state(sandbox.sandbox_id, ["idle", "dead"]), "the session did not settle in 60 s"
    status = cluster.accept_rollback(sandbox.sandbox_id).status
    is_kept = check_equal(capture_result(sandbox.files.read, "marker"), "saved\n", "file after the rollback")
    return f"snapshot after 20 s: {has_snapshot}; rollback status {status}; file {'kept' if is_kept else 'lost'}"


run_case(check_background_checkpoint)
