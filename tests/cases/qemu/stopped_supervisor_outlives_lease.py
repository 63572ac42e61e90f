#!/usr/bin/env python3
"""A QEMU guest must stop at its lease deadline, also while its supervisor process is stopped.

Steps: on a host with eager restores, run a busy loop in a sandbox, and checkpoint. Stop the VM's supervisor with
SIGSTOP, and partition its host from the coordinators. When the lease has expired, accept a rollback, which starts the
session on the other host. Then measure the processor time of the old QEMU for 5 s.
Expected (sandboxes.md: "The supervisor stops QEMU at the deadline"): the old QEMU executes nothing.
With --control the supervisor is not stopped.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import SHORT_LEASE_FLAGS, QemuCluster, check_that, get_eager_flags, run_case, send_signal, wait_until
from harness.qemu_support import NO_CHECKPOINT_FLAGS, find_vm_processes, read_cpu_seconds

SAMPLE_SECONDS = 5
MAX_CPU_SECONDS = 0.3


def check_stopped_supervisor():
    host_flags = f"{NO_CHECKPOINT_FLAGS} {get_eager_flags()}"
    cluster = QemuCluster(memory="128MiB", coordinator_flags=SHORT_LEASE_FLAGS, host_flags=host_flags, proxy_nodes=True)
    sandbox = Sandbox.create(timeout=600, request_timeout=120)
    session_id, host = sandbox.sandbox_id, cluster.get_sandbox_host(sandbox)
    sandbox.commands.run("timeout 120 sh -c 'while :; do :; done' >/dev/null 2>&1 &")
    cluster.checkpoint_session(session_id)
    supervisor_pid, qemu_pid = find_vm_processes(cluster, session_id)
    if "--control" not in sys.argv:
        send_signal(supervisor_pid, signal.SIGSTOP)
    for proxy in host.proxies:
        proxy.is_blocked = True
    assert wait_until(lambda: cluster.get_session(session_id).get("rollback_required"), 20), "no expiry after 20 s"
    response = cluster.accept_rollback(session_id)
    assert response.status == 200 and response.json["host"] != host.name, f"rollback: {response}"
    start_seconds = read_cpu_seconds(qemu_pid)
    time.sleep(SAMPLE_SECONDS)
    cpu_seconds = read_cpu_seconds(qemu_pid) - start_seconds
    check_that(cpu_seconds < MAX_CPU_SECONDS, "the replaced guest is stopped")
    return f"the replaced guest executed for {cpu_seconds:.2f} s of {SAMPLE_SECONDS} s while its successor was active"


run_case(check_stopped_supervisor)
