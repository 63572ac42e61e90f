#!/usr/bin/env python3
"""A resume that names an outdated epoch must not be applied.

Steps: create a session, and evict it twice. Send a resume with the first epoch in its query, as for a delete.
Expected: the resume is refused with 400 or 409, and the session stays idle.
Options: --control passes the epoch in the body.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, check_that, run_case


def check_resume():
    cluster = Cluster(1)
    old_epoch = cluster.create_idle_session("s", b"old")["epoch"]
    cluster.resume_session("s")
    cluster.evict_session("s")
    if "--control" in sys.argv:
        response = cluster.call_api("POST", "sessions/s/resume", {"epoch": old_epoch})
    else:
        response = cluster.call_api("POST", f"sessions/s/resume?epoch={old_epoch}")
    check_that(response.status in (400, 409), "the resume is refused", response)
    check_equal(cluster.get_session("s")["state"], "idle", "the session's state")
    return f"resume: {response.status}"


run_case(check_resume)
