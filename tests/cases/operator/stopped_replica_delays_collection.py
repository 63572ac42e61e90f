#!/usr/bin/env python3
"""Replaced snapshots must be collected while one replica is down.

Steps: kill one replica. Overwrite and evict each of 24 sessions of 1 MiB four times, and wait 30 s.
Expected: no session has more than 2 MiB in the store.
--control keeps the replica running.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, capture_result, check_equal, run_case, wait_until


def check_collection() -> str:
    cluster, session_ids = Cluster(2), [f"s{index}" for index in range(24)]
    if "--control" not in sys.argv:
        cluster.coordinators[2].stop_process()
        assert wait_until(lambda: cluster.call_api("GET", "sessions").status == 200, 30), "no quorum after 30 s"
    for session_id in session_ids:
        cluster.create_idle_session(session_id, os.urandom(MIB), memory_bytes=MIB, disk_bytes=MIB)
        for _ in range(4):
            cluster.write_disk(cluster.resume_session(session_id), os.urandom(MIB))
            cluster.evict_session(session_id)

    def count_uncollected_sessions() -> int:
        sizes = [sum(path.stat().st_size for path in cluster.list_objects(f"%2F{it}%2F")) for it in session_ids]
        return sum(size > 2 * MIB for size in sizes)

    wait_until(lambda: capture_result(count_uncollected_sessions) == 0, 30, 1)
    uncollected_count = count_uncollected_sessions()
    check_equal(uncollected_count, 0, "sessions that keep replaced snapshots")
    return f"{uncollected_count} of {len(session_ids)} sessions keep replaced snapshots"


run_case(check_collection)
