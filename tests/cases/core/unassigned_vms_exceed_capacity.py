#!/usr/bin/env python3
"""Placement must not exceed --max-vms of a host that still has VMs without an assignment.

Steps: fill a host with --max-vms 3, and stop its agent until it is lost. Delete the sessions, and wait until
--deleted-retention 2s has removed their records. Restart the agent while clients retry the creation of three sessions.
Expected: the host never has more than 3 VM processes, and its vm_count stays at most 3.
A repeated delete gets no 409.
Options: --control keeps the records (--deleted-retention 12h). --store-latency delays each GET by 1 s.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, SHORT_LEASE_FLAGS, Cluster, check_that, read_arguments, run_case, start_task, wait_until

IS_CONTROL, MAX_VMS = "--control" in sys.argv, 3


def check_capacity():
    cluster = Cluster(
        1, f"{SHORT_LEASE_FLAGS} --deleted-retention {'12h' if IS_CONTROL else '2s'}", f"--max-vms {MAX_VMS}"
    )
    host, sizes = cluster.hosts["host-1"], dict(memory_bytes=MIB, disk_bytes=MIB)
    for index in range(MAX_VMS):
        cluster.create_session(f"old{index}", b"data", **sizes)
    host.stop_process()
    assert wait_until(lambda: cluster.get_host("host-1")["state"] == "lost", 30), "host-1 is not lost"
    for index in range(MAX_VMS):
        assert cluster.call_api("DELETE", f"sessions/old{index}?epoch=2").status == 204
    if not IS_CONTROL:
        assert wait_until(lambda: not cluster.call_api("GET", "sessions").json["sessions"], 20), "the records remain"
    if "--store-latency" in sys.argv:
        cluster.set_store_profile(get_latency="1s")

    def create_session(index):
        body = {"id": f"new{index % MAX_VMS}", **sizes}
        return wait_until(lambda: cluster.call_api("POST", "sessions", body).status in (200, 201), 20, 0.005)

    tasks = [
        start_task(lambda index=index: (time.sleep(index * 0.1), create_session(index))) for index in range(4 * MAX_VMS)
    ]
    time.sleep(1.5)
    host.start_process()
    max_names, max_count, deadline = [], 0, time.monotonic() + 8
    while time.monotonic() < deadline:
        names = [
            name.split("/")[3]
            for name in (read_arguments(pid)[-1] for pid in host.list_vms())
            if name.startswith("sandplane-vm-v1/")
        ]
        max_names, max_count = max(max_names, names, key=len), max(max_count, cluster.get_host("host-1")["vm_count"])
    assert all(task.result()[1] for task in tasks), "a create failed"
    check_that(len(max_names) <= MAX_VMS, "VM processes", max_names)
    check_that(max_count <= MAX_VMS, "vm_count", max_count)
    status = cluster.call_api("DELETE", "sessions/old0?epoch=2").status
    check_that(status in (204, 404), "status of the repeated delete", status)
    return f"{len(max_names)} VM processes and vm_count={max_count} with --max-vms {MAX_VMS}"


run_case(check_capacity)
