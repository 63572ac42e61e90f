#!/usr/bin/env python3
"""A guest that is suspended to RAM when its lease ends must not run afterwards.

Steps: checkpoint a sandbox. As root, run `rtcwake -m mem -s 20` followed by a busy loop. Cut its host off from the
coordinators until the session is `unreachable`, and accept the rollback, which starts it on the other host. After the
alarm, measure the CPU time of the old QEMU for 5 s.
Expected (sandboxes.md, Lease): the old QEMU is stopped, and uses less than 0.5 s.
Options: --control runs `sleep 20` instead of rtcwake.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import SHORT_LEASE_FLAGS, QemuCluster, check_that, get_stdout, run_case
from harness.guests_support import start_root_command
from harness.qemu_support import NO_CHECKPOINT_FLAGS, find_vm_processes

ALARM_SECONDS = 20


def get_user_seconds(pid):
    """Return 0 for a process that has exited."""
    try:
        return int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11]) / os.sysconf("SC_CLK_TCK")
    except OSError:
        return 0


def check_suspended_guest():
    cluster = QemuCluster(coordinator_flags=SHORT_LEASE_FLAGS, host_flags=NO_CHECKPOINT_FLAGS, proxy_nodes=True)
    sandbox = Sandbox.create(timeout=600)
    session_id, host = sandbox.sandbox_id, cluster.get_sandbox_host(sandbox)
    sandbox.commands.run("/usr/sbin/rtcwake --version")
    cluster.checkpoint_session(session_id)
    _, qemu_pid = find_vm_processes(cluster, session_id)
    command = f"sleep {ALARM_SECONDS}" if "--control" in sys.argv else f"rtcwake -m mem -s {ALARM_SECONDS}"
    start_root_command(sandbox, f"{command}; while :; do :; done", delay_seconds=0.3)
    alarm_time = time.monotonic() + ALARM_SECONDS
    time.sleep(2)
    for proxy in host.proxies:
        proxy.is_blocked = True
    assert cluster.wait_for_state(session_id, ["unreachable", "idle"]), "the lease has not expired after 60 s"
    assert cluster.accept_rollback(session_id).status == 200, "the rollback failed"
    assert get_stdout(sandbox, "echo new") == "new\n", "the new VM does not answer"
    time.sleep(max(0, alarm_time + 5 - time.monotonic()))
    previous_seconds = get_user_seconds(qemu_pid)
    time.sleep(5)
    seconds = max(0, get_user_seconds(qemu_pid) - previous_seconds)
    check_that(seconds < 0.5, "the old guest does not run beside its replacement")
    return f"the old QEMU used {seconds:.2f} s of user time in 5 s"


run_case(check_suspended_guest)
