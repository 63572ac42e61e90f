#!/usr/bin/env python3
"""After two replicas lose their disks, the archive of the lost commands must stop a stale resume.

Steps: save "old" in s1. Cut replica 3 off briefly, so that it lags. Resume s1 on host-1, write "new", checkpoint it.
Replicas 1 and 2 lose their disks, and host-1 goes down with them. Both replicas start empty, as architecture.md says
or as their supervisor does, and the partition ends. Read s1 without allow_rollback. Confirm the loss of host-1,
and accept the rollback.
Expected: the first read is refused or returns "new", and the last returns "new".
With --control replica 3 is restarted too. With --live-host, host-1 stays up.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, SHORT_LEASE_FLAGS, Cluster, check_equal, check_that, run_case, wait_until
from harness.recovery_support import (
    HostSupervisor,
    wait_for_log_recovery,
    wait_for_restart,
)


def reset_connection(_chunk):
    raise ConnectionResetError


def check_lost_commands():
    cluster = Cluster(2, SHORT_LEASE_FLAGS, proxy_nodes=True)
    cluster.create_idle_session("s1", b"old", disk_bytes=4 * MIB)
    assert wait_until(lambda: not any(cluster.get_host(it)["vm_count"] for it in cluster.hosts), 10), "a VM is left"
    leader = cluster.get_leader()
    survivor = next(it for it in reversed(cluster.coordinators) if it is not leader)
    cluster.coordinators.sort(key=lambda it: it is survivor)
    time.sleep(2)
    for proxy in survivor.proxies:
        proxy.request_observer = reset_connection
    cluster.write_disk(cluster.resume_session("s1", host="host-1"), b"new")
    cluster.checkpoint_session("s1")

    if "--live-host" not in sys.argv:
        cluster.hosts["host-1"].crash_host()
    for node in cluster.coordinators[:2]:
        node.stop_process()
    for node in cluster.coordinators[:2]:
        node.erase_data()
        node.start_process()
    if "--control" in sys.argv:
        survivor.stop_process()
        survivor.start_process()
    for proxy in survivor.proxies:
        proxy.request_observer = None
    wait_for_restart(cluster)
    time.sleep(10)
    response = cluster.read_disk("s1", 3)
    check_that(response.status != 200 or response.body == b"new", "the read is refused or current", response)
    lost_hosts = [] if "--live-host" in sys.argv else ["host-1"]
    HostSupervisor(cluster, excluded=lost_hosts)
    wait_for_log_recovery(cluster, lost_hosts)
    assert cluster.accept_rollback("s1").status == 200, "the rollback failed"
    content = cluster.read_disk("s1", 3).body
    check_equal(content, b"new", "the read after the recovery")
    return f"read: {response}; after the recovery: {content}"


run_case(check_lost_commands)
