#!/usr/bin/env python3
"""Once a deleted session's record is removed, its history must read as 404, like every other request for it.

Steps: with --deleted-retention 2s, delete a session, wait until it reads as 404, and request its history from each
replica.
Expected: 404. --control requests the history of an id that was never created.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case, wait_until

IS_CONTROL = "--control" in sys.argv


def check_removed_history():
    cluster = Cluster(1, "--deleted-retention 2s")
    cluster.create_session("s")
    assert cluster.call_api("DELETE", "sessions/s").status == 204, "the delete failed"
    assert wait_until(lambda: cluster.call_api("GET", "sessions/s").status == 404, 30), "the record is not removed"
    path = f"sessions/{'missing' if IS_CONTROL else 's'}/history"
    statuses = [cluster.call_api("GET", path, coordinator=node).status for node in cluster.coordinators]
    check_equal(statuses, [404] * 3, "status of the history on each replica")
    return f"statuses: {statuses}"


run_case(check_removed_history)
