#!/usr/bin/env python3
"""A host whose agent restarts after host_lost_timeout must not hold more VMs than --max-vms.

Steps: fill a host that has --max-vms 4 with four sessions, and checkpoint them. Kill only its agent, and wait until
the host is `lost`; the VMs stay frozen. Eight clients repeat creates, which get 503 `no_capacity`. Start the agent.
Expected: at most four VMs run on the host, and at most four sessions are `active` on it.
With --control the agent restarts while the host is `expired`, before host_lost_timeout.
"""

import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, start_task, wait_until

MAX_VMS, SIZES = 4, dict(memory_bytes=4 * MIB, disk_bytes=4 * MIB)
IS_CONTROL = "--control" in sys.argv


def check_capacity():
    cluster = Cluster(1, "--suspect-timeout 2s --lease-duration 4s --host-lost-timeout 9s", f"--max-vms {MAX_VMS}")
    host, stop_event = cluster.hosts["host-1"], threading.Event()
    for index in range(MAX_VMS):
        cluster.create_session(f"old-{index}", b"data", **SIZES)
        cluster.checkpoint_session(f"old-{index}")
    host.stop_process()
    state = "expired" if IS_CONTROL else "lost"
    assert wait_until(lambda: cluster.get_host("host-1")["state"] == state, 30), f"host-1 is not {state} after 30 s"

    def repeat_create(index):
        while (
            not stop_event.is_set()
            and cluster.call_api("POST", "sessions", {"id": f"new-{index}", **SIZES}).status >= 500
        ):
            time.sleep(0.005)

    tasks = [start_task(repeat_create, index) for index in range(8)]
    host.start_process()
    assert host.wait_until_ready(), "host-1 is not ready after its restart"
    time.sleep(5)
    stop_event.set()
    for task in tasks:
        task.result()
    active = [it["id"] for it in cluster.call_api("GET", "sessions?state=active&host=host-1").json["sessions"]]
    vm_count = len(host.list_vms())
    check_that(len(active) <= MAX_VMS, f"at most {MAX_VMS} sessions are active on host-1", active)
    check_that(vm_count <= MAX_VMS, f"host-1 has at most {MAX_VMS} VM processes", vm_count)
    return f"{len(active)} active sessions and {vm_count} VMs on a host with --max-vms {MAX_VMS}"


run_case(check_capacity)
