#!/usr/bin/env python3
"""A deleted session's snapshots are removed "in seconds" (deploy.md#deleted-data).

Steps: take 200 named snapshots of each of eight sessions, each after a write, and give the store's GETs a latency of
100 ms. Delete those sessions and then, a second later, nine unrelated ones.
Expected: the unrelated sessions' objects are gone within MAX_SECONDS. With --control each has two named snapshots.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, map_concurrently, run_case, wait_until
from harness.store_support import IS_CONTROL, SMALL_SIZES

MAX_SECONDS = 10


def create_lender(cluster, session_id):
    session = cluster.create_session(session_id, **SMALL_SIZES)
    for index in range(2 if IS_CONTROL else 200):
        cluster.write_disk(session, str(index).encode())
        response = cluster.send_command(session_id, "snapshots", {"name": f"{session_id}-{index}"})
        assert response.status == 201, response


def check_collection():
    cluster, session_ids = Cluster(1), [f"unrelated-{index}" for index in range(9)]
    for session_id in session_ids:
        cluster.create_idle_session(session_id, b"data", **SMALL_SIZES)
    lender_ids = [f"lender-{index}" for index in range(8)]
    errors = map_concurrently(lambda session_id: create_lender(cluster, session_id), lender_ids)
    assert not any(errors), errors
    cluster.set_store_profile(get_latency="100ms")
    responses = map_concurrently(lambda session_id: cluster.call_api("DELETE", f"sessions/{session_id}"), lender_ids)
    assert all(response.status == 204 for response in responses), responses
    time.sleep(1)
    responses = map_concurrently(lambda session_id: cluster.call_api("DELETE", f"sessions/{session_id}"), session_ids)
    assert all(response.status == 204 for response in responses), responses
    start_time = time.monotonic()
    wait_until(lambda: not [path for path in cluster.list_objects("unrelated") if path.suffix == ".pack"], 90, 0.5)
    figure = f"the unrelated packs were gone after {time.monotonic() - start_time:.0f} s"
    check_that(time.monotonic() - start_time <= MAX_SECONDS, "the objects go in seconds", figure)
    return figure


run_case(check_collection, timeout=300)
