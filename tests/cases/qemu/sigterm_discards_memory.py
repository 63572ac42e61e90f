#!/usr/bin/env python3
"""A QEMU that a signal terminates must not be taken for a guest that rebooted.

Steps: start a process in a sandbox, write a file without syncing it, and checkpoint. Send SIGTERM, the default of
`kill` and the first signal of earlyoom, to the sandbox's QEMU. Evict and resume the session, and accept a rollback if
one is required.
Expected (sandboxes.md, "QEMU crashes or is killed"): the VM exits and the session needs a rollback, or the guest is
unaffected. In both cases the resumed guest has the process and the files that the checkpoint saved.
Options: --control sends SIGKILL instead.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, get_stdout, run_case, send_signal
from harness.qemu_support import NO_CHECKPOINT_FLAGS, find_vm_processes

READ_COMMAND = "echo file=$(cat file) memory=$(cat /dev/shm/file) processes=$(pgrep -c -x sleep)"


def check_terminated_qemu():
    cluster = QemuCluster(host_flags=NO_CHECKPOINT_FLAGS)
    sandbox = Sandbox.create(timeout=600)
    session_id = sandbox.sandbox_id
    sandbox.commands.run("setsid sleep 9999 >/dev/null 2>&1 & echo saved | tee file > /dev/shm/file")
    expected_output = sandbox.commands.run(READ_COMMAND).stdout
    cluster.checkpoint_session(session_id)
    _, qemu_pid = find_vm_processes(cluster, session_id)
    send_signal(qemu_pid, signal.SIGKILL if "--control" in sys.argv else signal.SIGTERM)
    time.sleep(3)
    cluster.evict_session(session_id)
    session = cluster.get_session(session_id)
    if session["rollback_required"]:
        assert cluster.accept_rollback(session_id).status == 200, "the rollback failed"
    output = get_stdout(sandbox, READ_COMMAND, timeout=90, request_timeout=90)
    check_equal(output, expected_output, "the state that the checkpoint saved")
    return ", ".join(f"{name}={session.get(name)}" for name in ("rollback_required", "reboot_count", "exit_reason"))


run_case(check_terminated_qemu)
