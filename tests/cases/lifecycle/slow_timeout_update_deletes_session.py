#!/usr/bin/env python3
"""A timeout must not run out while the call that sets it waits for the store.

Promise: time under an open request is not idle, and a confirmed extension wins (R42).
Steps: a session has `delete_on_timeout`. The store fails for 12 s, during which its client sets a timeout of 11 s.
Expected: the session exists 8 s after that call's 200.
With --control the store does not fail.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case, start_task
from harness.operations_support import SIZES, get_state, require_command
from harness.operator_support import IS_CONTROL


def check_slow_update():
    cluster = Cluster(1)
    cluster.create_session("s1", **SIZES)
    require_command(cluster, "s1", "expiry", {"expiry": {"delete_on_timeout": True}})

    def end_outage():
        time.sleep(12)
        cluster.set_store_profile()

    if not IS_CONTROL:
        cluster.set_store_profile(error_probability=1.0)
        start_task(end_outage)
    response = cluster.send_command("s1", "idle-timeout", {"seconds": 11})
    assert response.status == 200, response
    time.sleep(8)
    state = get_state(cluster, "s1")
    check_that(state != "deleted", "the session is kept", state)
    return f"state={state} 8 s after a call that took {response.elapsed:.0f} s"


run_case(check_slow_update)
