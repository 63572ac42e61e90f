#!/usr/bin/env python3
"""A session that is forked again and again is in use, and must not expire.

Promise: a session expires only if it was not used for its whole timeout or retention (R42).
Steps: an active session has `delete_on_timeout` and a timeout of 6 s, and an idle one a retention of 6 s. Each is
forked every 2.5 s for 15 s.
Expected: neither is deleted.
With --control each also gets the update that restarts its timeout or retention.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case
from harness.operations_support import SIZES, get_state, require_command
from harness.operator_support import IS_CONTROL

UPDATES = {"active": ("idle-timeout", {"seconds": 6}), "idle": ("expiry", {"expiry": {"retention_seconds": 6}})}


def check_forked_sessions():
    cluster = Cluster(1)
    cluster.create_session("active", b"data", **SIZES)
    cluster.create_idle_session("idle", b"data", **SIZES)
    require_command(cluster, "active", "expiry", {"expiry": {"delete_on_timeout": True}})
    for index in range(6):
        for session_id, update in UPDATES.items():
            if IS_CONTROL or index == 0:
                require_command(cluster, session_id, *update)
            print(cluster.send_command(session_id, "fork", {"ids": [f"{session_id}-{index}"], "idle": True}))
        time.sleep(2.5)
    states = {session_id: get_state(cluster, session_id) for session_id in UPDATES}
    check_that("deleted" not in states.values(), "both sessions are kept", states)
    return f"states={states}"


run_case(check_forked_sessions)
