#!/usr/bin/env python3
"""An acknowledged upload must survive a panic of the guest's kernel.

Steps: write a file and run `sync`. Start a root command that panics the kernel when a file in /dev/shm appears.
Replace the first file and create a second one with `files.write`. Trigger the panic, wait for the boot, and read both.
ext4 commits its journal every 5 s, so the steps are repeated at most 3 times.
Expected: both files have the uploaded contents, or the session reports rollback_required.
Options: --control runs `sync` after the uploads.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, capture_result, check_equal, get_stdout, run_case
from harness.guests_support import describe_session, start_root_command, wait_for_reboot
from harness.qemu_support import NO_CHECKPOINT_FLAGS

PANIC_COMMAND = "until [ -e /dev/shm/panic ]; do sleep 0.1; done; echo c > /proc/sysrq-trigger"


def check_uploads():
    cluster = QemuCluster(host_flags=NO_CHECKPOINT_FLAGS)
    sandbox = Sandbox.create(timeout=600)
    session_id = sandbox.sandbox_id
    for reboot_count in range(3):
        sandbox.commands.run("echo old > replaced && rm -f created && sync")
        start_root_command(sandbox, PANIC_COMMAND, delay_seconds=0)
        for name in ("replaced", "created"):
            sandbox.files.write(name, "new\n")
        if "--control" in sys.argv:
            sandbox.commands.run("sync")
        capture_result(sandbox.files.write, "/dev/shm/panic", "")
        wait_for_reboot(cluster, session_id, reboot_count)
        if cluster.get_session(session_id)["rollback_required"]:
            break
        output = get_stdout(sandbox, "cat replaced created 2>&1; true", timeout=90, request_timeout=90)
        if not check_equal(output, "new\nnew\n", "the uploaded files"):
            break
    return describe_session(cluster, session_id)


run_case(check_uploads)
