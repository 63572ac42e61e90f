#!/usr/bin/env python3
"""A delete that names an outdated epoch must not be applied.

Steps: create a session, evict it, resume it (epoch 2), write to it and take a checkpoint. Send DELETE with the body
{"epoch": 1}, which is how evict, checkpoint and resume take their epoch.
Expected: the delete is refused with 400 or 409, and the data is still there.
Options: --control passes the epoch as the query parameter.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, check_that, run_case


def check_delete():
    cluster = Cluster(1)
    old_epoch = cluster.create_idle_session("s", b"old")["epoch"]
    session = cluster.resume_session("s")
    assert session["epoch"] > old_epoch, f"the resume kept epoch={old_epoch}"
    cluster.write_disk(session, b"new")
    cluster.checkpoint_session("s")
    if "--control" in sys.argv:
        response = cluster.call_api("DELETE", f"sessions/s?epoch={old_epoch}")
    else:
        response = cluster.call_api("DELETE", "sessions/s", {"epoch": old_epoch})
    check_that(response.status in (400, 409), "the delete is refused", response)
    check_equal(cluster.read_disk("s", 3).body, b"new", "the session's data")
    return f"DELETE: {response.status}, state: {cluster.get_session('s')['state']}"


run_case(check_delete)
