#!/usr/bin/env python3
"""A backup of release 9804ebf must be restored although its sessions were deleted since.

Needs RELEASED_PROGRAM, the binary of 9804ebf.
Steps: with the released binary, save the session "early" and take a backup. Delete "early", wait until its objects are
collected, and save the session "late". Upgrade all nodes. Restore the backup as recovery.md says.
Expected: the recovery ends, and "late" has its data ("Its age matters little").
With --control "early" is not deleted.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import harness.cluster
from harness import SHORT_LEASE_FLAGS, Cluster, check_equal, check_that, run_case, wait_until
from harness.recovery_support import HostSupervisor, start_restore, write_backup
from harness.runner import BINARY


def check_restore():
    harness.cluster.BINARY = Path(os.environ["RELEASED_PROGRAM"])
    cluster = Cluster(1, SHORT_LEASE_FLAGS)
    cluster.create_idle_session("early", b"early")
    backup_path = write_backup(cluster)
    if "--control" not in sys.argv:
        assert cluster.call_api("DELETE", "sessions/early").status == 204, "the delete failed"
        assert wait_until(lambda: not cluster.list_objects("early"), 60), "the objects were not collected"
    cluster.create_idle_session("late", b"late")

    harness.cluster.BINARY = BINARY
    for node in cluster.nodes[1:]:
        node.stop_process()
    for node in cluster.nodes[1:]:
        node.start_process()
    assert all(node.wait_until_ready() for node in cluster.nodes[1:]), "a node is not ready after the upgrade"
    cluster.resume_session("late")
    cluster.evict_session("late")

    HostSupervisor(cluster)
    start_time = time.monotonic()
    start_restore(cluster, backup_path)
    if not check_that(cluster.coordinators[0].wait_until_ready(60), "the recovery ends within 60 s"):
        print(*cluster.get_leader().log_path.read_text().splitlines()[-4:], sep="\n")
        return "the recovery has not ended after 60 s"
    duration = time.monotonic() - start_time
    assert wait_until(lambda: cluster.accept_rollback("late").status == 200, 20), "the resume failed"
    check_equal(cluster.read_disk("late", 4).body, b"late", "the data of the later session")
    return f"the recovery took {duration:.0f} s"


run_case(check_restore)
