#!/usr/bin/env python3
"""A host's `vm_count` must not include VMs that an earlier agent has reported absent after their lease was lost.

Steps: fill a host with --max-vms 4, kill it, and start it with an empty disk. After host_lost_timeout, create two
sessions on it. Restart its agent 5 times, and poll the host meanwhile.
Expected: `vm_count` stays 2.
--control deletes the lost sessions before the restarts.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, SHORT_LEASE_FLAGS, Cluster, check_equal, run_case, start_task, wait_until
from harness.data_support import IS_CONTROL, restart_agent


def restart_repeatedly(host):
    for _ in range(5):
        restart_agent(host)
        time.sleep(1)


def check_vm_count():
    cluster = Cluster(1, SHORT_LEASE_FLAGS, "--max-vms 4", proxy_nodes=True)
    host, lost_ids = cluster.hosts["host-1"], [f"lost-{index}" for index in range(4)]
    for session_id in lost_ids:
        cluster.create_session(session_id, b"saved", memory_bytes=MIB, disk_bytes=MIB)
        cluster.checkpoint_session(session_id)
    host.crash_host()
    host.erase_data()
    host.start_process()
    assert wait_until(lambda: cluster.get_host("host-1").get("vm_count") == 0, 40), "the VMs are not lost"
    for session_id in lost_ids if IS_CONTROL else ():
        assert cluster.call_api("DELETE", f"sessions/{session_id}").status == 204, f"cannot delete {session_id}"
    assert wait_until(lambda: cluster.get_host("host-1").get("vm_count") == 0, 20), "the VMs are not destroyed"
    for session_id in ("new-0", "new-1"):
        cluster.create_session(session_id, memory_bytes=MIB, disk_bytes=MIB)
    for proxy in host.proxies:
        proxy.request_delay = 0.05
    task, vm_counts = start_task(restart_repeatedly, host), set()
    while not task.done():
        vm_counts.add(cluster.get_host("host-1").get("vm_count", 2))
    assert task.result() is None, task.result()
    check_equal(vm_counts, {2}, "the values of vm_count")
    return f"vm_count up to {max(vm_counts)}, with {len(host.list_vms())} VM processes and --max-vms 4"


run_case(check_vm_count)
