#!/usr/bin/env python3
"""A host's vm_count must not count an adopted VM twice.

Steps: run 3 VMs on a host with --max-vms 3. Restore a backup, and poll `GET /v1/hosts` until the recovery has ended.
Expected: vm_count is never above 3.
With --control the sessions are evicted before the restore.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, check_that, run_case, start_task, wait_until
from harness.recovery_support import HostSupervisor, start_restore, wait_for_recovery, write_backup


def check_vm_count():
    cluster, counts = Cluster(1, SHORT_LEASE_FLAGS, "--max-vms 3"), set()
    HostSupervisor(cluster)
    create = cluster.create_idle_session if "--control" in sys.argv else cluster.create_session
    for index in range(3):
        create(f"s{index}", b"data")
    start_restore(cluster, write_backup(cluster))
    recovery = start_task(wait_for_recovery, cluster)
    wait_until(lambda: counts.add(cluster.get_host("host-1").get("vm_count", 0)) or recovery.done(), 60, 0.001)
    check_that(max(counts) <= 3, "vm_count is at most 3", sorted(counts))
    return f"the highest vm_count was {max(counts)}"


run_case(check_vm_count)
