#!/usr/bin/env python3
"""A snapshot of a guest whose boots fail must not replace the last snapshot that can run.

Steps: write a file, start a process, and checkpoint. As root, overwrite the file system's superblock and reboot. Once
reboot_count has risen, call pause. Then resume, accept every rollback that is offered, and read the file.
Expected (sandboxes.md, "Three boots in a row end before the guest's init answers, for example because the file system
is destroyed"): the VM exits, and a rollback returns the checkpoint. An idle session has a snapshot that can run.
Options: --control omits the pause, so that the boots fail before any capture.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, capture_result, check_equal, run_case, wait_until
from harness.guests_support import describe_session, read_with_rollback, start_root_command, wait_for_reboot
from harness.qemu_support import NO_CHECKPOINT_FLAGS

READ_COMMAND = "echo file=$(cat file) processes=$(pgrep -c -x sleep)"
DAMAGE_COMMAND = "dd if=/dev/zero of=/dev/vda bs=4096 count=1 oflag=direct; echo b > /proc/sysrq-trigger"
MAX_ROLLBACK_COUNT = 2
MAX_REQUEST_COUNT = 30


def check_failed_boots():
    cluster = QemuCluster(host_count=1, host_flags=f"{NO_CHECKPOINT_FLAGS} --qemu-restore eager")
    sandbox = Sandbox.create(timeout=600)
    session_id = sandbox.sandbox_id
    sandbox.commands.run("setsid sleep 9999 >/dev/null 2>&1 & echo saved > file; sync")
    expected_output = sandbox.commands.run(READ_COMMAND).stdout
    cluster.checkpoint_session(session_id)
    start_root_command(sandbox, DAMAGE_COMMAND)
    wait_for_reboot(cluster, session_id)
    if "--control" in sys.argv:
        assert wait_until(lambda: cluster.get_session(session_id)["rollback_required"], 150), "the VM did not exit"
    else:
        print("pause:", capture_result(sandbox.pause, request_timeout=150))
    print(describe_session(cluster, session_id)[:200])
    for _ in range(MAX_REQUEST_COUNT):
        session = cluster.get_session(session_id)
        if session["rollback_required"] and session["rollback_count"] >= MAX_ROLLBACK_COUNT:
            break
        output = read_with_rollback(cluster, sandbox, READ_COMMAND, 150)
        if isinstance(output, str):
            break
        time.sleep(1)
    check_equal(output, expected_output, f"the checkpoint's state within {MAX_ROLLBACK_COUNT} rollbacks")
    print(describe_session(cluster, session_id)[:300])
    session = cluster.get_session(session_id)
    return f"rollback_count={session['rollback_count']}, fleet verify exits with {cluster.verify_fleet().returncode}"


run_case(check_failed_boots, timeout=600)
