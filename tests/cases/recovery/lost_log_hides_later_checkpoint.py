#!/usr/bin/env python3
"""After a rollback of all replicas' disks, a later checkpoint of a recorded VM must not be ignored.

Steps: create s1 on host-1, and copy the replicas' directories. Write `new`, and checkpoint. Kill host-1 with its VM for
good, and put the copies back on all three replicas. Confirm its loss, and resume s1 with allow_rollback.
Expected: the read returns `new`.
With --control the directories are copied after the checkpoint.
With --saved s1 also has a checkpoint before the copy. With --create s1 is created after the copy, and again after the
rollback.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, check_equal, run_case, wait_until
from harness.leads_support import IS_CONTROL
from harness.recovery_support import HostSupervisor, copy_directories, roll_back_directories, wait_for_log_recovery


def check_later_checkpoint():
    cluster, data = Cluster(2, f"{SHORT_LEASE_FLAGS} --sweep-interval 2s"), os.urandom(4096)
    is_created_again = "--create" in sys.argv
    with cluster.exclude_host("host-1"):
        cluster.create_idle_session("other", b"other")
    if is_created_again and not IS_CONTROL:
        copy_directories(cluster)
    with cluster.exclude_host("host-2"):
        session = cluster.create_session("s1", b"old")
    if "--saved" in sys.argv:
        cluster.checkpoint_session("s1")
    if not is_created_again and not IS_CONTROL:
        copy_directories(cluster)
    cluster.write_disk(session, data)
    cluster.checkpoint_session("s1")
    if IS_CONTROL:
        copy_directories(cluster)
    cluster.hosts["host-1"].crash_host()
    roll_back_directories(cluster)
    if is_created_again:
        print(f"the repeated create: {cluster.call_api('POST', 'sessions', {'id': 's1'}).status}")
    if not IS_CONTROL:
        HostSupervisor(cluster, excluded=["host-1"])
        wait_for_log_recovery(cluster, ["host-1"])
    wait_until(lambda: cluster.get_host("host-1").get("state") == "lost", 30)
    time.sleep(6)  # Three sweeps.
    check_equal(cluster.accept_rollback("s1").status, 200, "the status of the rollback")
    check_equal(cluster.read_disk("s1", len(data)).body, data, "the checkpointed write")


run_case(check_later_checkpoint)
