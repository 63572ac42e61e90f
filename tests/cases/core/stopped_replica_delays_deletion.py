#!/usr/bin/env python3
"""The snapshots of deleted sessions must leave the store in seconds, also while one of the three replicas is down.

Steps: save 30 sessions, kill one replica, and delete the sessions through the other two.
Expected: the store has no object of them 30 s later.
With --control no replica is killed.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_equal, run_case, wait_until

SESSION_IDS, COLLECTION_SECONDS = [f"session-{index:02}" for index in range(30)], 30


def check_collection_with_two_replicas():
    cluster = Cluster(1)
    for session_id in SESSION_IDS:
        cluster.create_idle_session(session_id, b"secret", memory_bytes=MIB, disk_bytes=MIB)
    if "--control" not in sys.argv:
        cluster.coordinators[2].stop_process()
        time.sleep(3)
    for session_id in SESSION_IDS:
        response = cluster.call_api("DELETE", f"sessions/{session_id}")
        assert response.status == 204, f"delete {session_id}: {response}"

    def list_snapshot_objects(name):
        return [path for path in cluster.list_objects(name) if "sessions" in path.name]

    wait_until(lambda: not list_snapshot_objects("session-"), COLLECTION_SECONDS)
    stored_ids = [session_id for session_id in SESSION_IDS if list_snapshot_objects(session_id)]
    check_equal(stored_ids, [], f"deleted sessions with objects after {COLLECTION_SECONDS} s")
    return f"{len(stored_ids)} of {len(SESSION_IDS)} deleted sessions still have objects"


run_case(check_collection_with_two_replicas)
