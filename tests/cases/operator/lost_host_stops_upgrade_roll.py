#!/usr/bin/env python3
"""Step 4 of the changelog's upgrade must replace all adopted VMs in a fleet that has once lost a host for good.

RELEASED_PROGRAM names the binary of 9804ebf or 0dd6cdd, and defaults to the present one.
Steps: with that binary, drain host-1 and stop it for good. Create sessions on the other hosts. Follow steps 1 to 4.
Expected: the roll exits with 0, and no VM of the released binary is left.
With --control host-1 is drained and keeps running.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, check_equal, run_case, wait_until
from harness.operator_support import IS_CONTROL, install_binary
from harness.runner import BINARY
from harness.upgrade_support import list_vm_pids, replace_nodes, roll_fleet, stage_binary


def check_roll():
    install_binary(os.environ.get("RELEASED_PROGRAM", BINARY))
    cluster = Cluster(3, SHORT_LEASE_FLAGS)
    cluster.set_draining("host-1", True)
    if not IS_CONTROL:
        cluster.hosts["host-1"].stop_process()
        assert wait_until(lambda: cluster.get_host("host-1")["state"] == "lost", 60), "host-1 is not lost"
    for index in range(4):
        cluster.create_session(f"s{index}", b"data")
    stage_binary(cluster)
    replace_nodes(cluster, [node for node in cluster.nodes[1:] if node.is_running()])
    adopted_pids = list_vm_pids(cluster)
    assert len(adopted_pids) == 4, f"the VM processes before the roll: {adopted_pids}"
    roll_fleet(cluster, lost_host=None if IS_CONTROL else "host-1")
    vm_count = len(list_vm_pids(cluster) & adopted_pids)
    check_equal(vm_count, 0, "the number of adopted VMs after step 4")
    return f"{vm_count} of 4 adopted VMs are left"


run_case(check_roll)
