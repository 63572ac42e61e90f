#!/usr/bin/env python3
"""After a rollback of all replicas' disks, a VM that the log shows as starting must not be replaced if it has run.

Steps: evict s1 with `old`. Pause both hosts, resume s1, and copy the replicas' directories while it is `resuming`.
Continue the host of its VM, write `new`, crash that host and continue the other. Put the copies back on all three
replicas. Read s1 once `suspect_timeout` has passed.
Expected: the read fails, or returns `new`.
With --control the directories are copied after the resume. With --checkpoint the write is saved. With --create the VM
is that of the session's create.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case, start_task, wait_until
from harness.leads_support import IS_CONTROL
from harness.qemu_support import NO_CHECKPOINT_FLAGS
from harness.recovery_support import copy_directories, roll_back_directories

SUSPECT_SECONDS = 10


def check_lost_activation():
    cluster = Cluster(2, host_flags=NO_CHECKPOINT_FLAGS)
    request = ("sessions", {"id": "s1"})
    if "--create" not in sys.argv:
        request = ("sessions/s1/resume", {})
        cluster.create_idle_session("s1", b"old")
        has_no_vms = wait_until(lambda: not any(cluster.get_host(name)["vm_count"] for name in cluster.hosts), 10)
        assert has_no_vms, "the evicted VM still exists"
    for host in cluster.hosts.values():
        host.process.send_signal(signal.SIGSTOP)
    start = start_task(cluster.call_api, "POST", *request)
    assert cluster.wait_for_state("s1", ["resuming"], 3), f"s1 is not resuming: {cluster.get_session('s1')}"
    vm_host = cluster.hosts[cluster.get_session("s1")["host"]]
    if not IS_CONTROL:
        copy_directories(cluster)
    vm_host.process.send_signal(signal.SIGCONT)
    session = start.result().json
    cluster.hosts[cluster.get_other_host(vm_host.name)].process.send_signal(signal.SIGCONT)
    if IS_CONTROL:
        copy_directories(cluster)
    cluster.write_disk(session, b"new")
    if "--checkpoint" in sys.argv:
        cluster.checkpoint_session("s1")
    time.sleep(1)
    vm_host.crash_host()
    roll_back_directories(cluster)
    time.sleep(SUSPECT_SECONDS + 3)
    response = cluster.read_disk("s1", 3, timeout=15)
    check_that(response.status != 200 or response.body == b"new", "s1 has the acknowledged write", response.body)
    return f"read: {response}"


run_case(check_lost_activation)
