#!/usr/bin/env python3
"""The snapshots of a deleted session must go "in seconds" (deploy.md, "Deleted data"), also after other deletes.

Steps: save six sessions. Delay the store's GETs and listings by 200 ms. Delete 75,000 idle sessions that have no
objects of their own, and then the six.
Expected: their packs and manifests are gone within 30 s, or `fleet status` reports the backlog.
With --control the 75,000 sessions are not deleted.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case, wait_until
from harness.overload_support import IS_CONTROL, SMALL_VM, create_idle_forks, delete_sessions
from harness.recovery_support import get_problems

COLLECTION_TIMEOUT = 30


def check_collection_time():
    cluster = Cluster(1)
    saved_ids = [f"user-{index}" for index in range(6)]
    for session_id in saved_ids:
        cluster.create_idle_session(session_id, b"secret", **SMALL_VM)
    paths = cluster.list_objects("%2Fsessions%2Fuser-")
    assert len(paths) >= 2 * len(saved_ids), f"the saved sessions have {len(paths)} objects"
    fork_ids = create_idle_forks(cluster, 75_000)
    cluster.set_store_profile(get_latency="200ms")
    if not IS_CONTROL:
        delete_sessions(cluster, fork_ids, worker_count=36)
    delete_sessions(cluster, saved_ids)

    def is_collected():
        return not any(path.exists() for path in paths)

    start_time = time.monotonic()
    is_prompt, problems = wait_until(is_collected, COLLECTION_TIMEOUT), get_problems(cluster)
    description = f"the objects go within {COLLECTION_TIMEOUT} s, or a problem is reported"
    check_that(is_prompt or problems, description, problems)
    remaining_count = sum(path.exists() for path in paths)
    return f"{remaining_count} of {len(paths)} objects remain after {time.monotonic() - start_time:.0f} s"


run_case(check_collection_time, timeout=300)
