#!/usr/bin/env python3
"""Placement must not exceed --max-vms of a host whose agent finds the VMs of another cluster.

Steps: fill a host with --max-vms 3, and kill its agent. Restart all replicas with empty directories, so that they
initialize another cluster. Start the agent while clients retry the creation of three sessions. Its requests to the
replicas take 50 ms.
Expected: the host never has more than 3 VM processes, and its vm_count stays at most 3.
With --control the clients begin 3 s after the agent is ready.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, read_arguments, run_case, start_task, wait_until
from harness.recovery_support import wait_for_recovery

MAX_VMS = 3


def check_capacity():
    cluster = Cluster(1, host_flags=f"--max-vms {MAX_VMS}", proxy_nodes=True)
    host, sizes = cluster.hosts["host-1"], dict(memory_bytes=MIB, disk_bytes=MIB)
    for index in range(MAX_VMS):
        cluster.create_session(f"old{index}", b"data", **sizes)
    for node in (host, *cluster.coordinators):
        node.stop_process()
    for node in cluster.coordinators:
        node.erase_data()
        node.start_process()
    wait_for_recovery(cluster)
    for proxy in host.proxies:
        proxy.request_delay = 0.05 if proxy.source is host else 0

    def create_session(index):
        body = {"id": f"new{index}", **sizes}
        return wait_until(lambda: cluster.call_api("POST", "sessions", body).status in (200, 201), 8, 0.005)

    host.start_process()
    if "--control" in sys.argv:
        assert host.wait_until_ready(), "host-1 is not ready"
        time.sleep(3)
    tasks = [start_task(create_session, index) for index in range(MAX_VMS)]
    created_count = sum(bool(task.result()) for task in tasks)
    assert host.wait_until_ready(), "host-1 is not ready"
    time.sleep(2)
    process_count = sum(read_arguments(pid)[-1].startswith("sandplane-vm-v1/") for pid in host.list_vms())
    vm_count = cluster.get_host("host-1")["vm_count"]
    check_that(process_count == MAX_VMS, "VM processes", process_count)
    check_that(vm_count == MAX_VMS, "vm_count", vm_count)
    return f"{process_count} VM processes and vm_count={vm_count} with --max-vms {MAX_VMS}; {created_count} creates"


run_case(check_capacity)
