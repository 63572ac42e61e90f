#!/usr/bin/env python3
"""A fork has every write that was acknowledged before the call (R36). Only a repeat may return earlier children.

Steps: write "old", and fork the ids `a` and `b`. Write "new", and fork only `a`, with other `metadata` and `priority`.
Expected: 409 `already_exists`, as for a create with another body, or a child with "new" and that `metadata`.
With --control the second call names the unused id `c`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case
from harness.store_support import IS_CONTROL, SMALL_SIZES


def check_fork():
    cluster, child_id = Cluster(1), "c" if IS_CONTROL else "a"
    session = cluster.create_session("parent", b"old", **SMALL_SIZES)
    assert cluster.send_command("parent", "fork", {"ids": ["a", "b"], "metadata": {"job": "1"}}).status == 201
    cluster.write_disk(session, b"new")
    response = cluster.send_command(
        "parent", "fork", {"ids": [child_id], "metadata": {"job": "2"}, "priority": "batch"}
    )
    child = (cluster.read_disk(child_id, 3).body, cluster.get_session(child_id)["metadata"])
    figure = f"status {response.status}; the child has {child}"
    check_that(response.status == 409 or child == (b"new", {"job": "2"}), "the call is refused or applied", figure)
    return figure


run_case(check_fork)
