#!/usr/bin/env python3
"""Another user's create must not delete a session long before its timeout.

Promise: a session expires only after its whole current timeout, and any doubt evicts and keeps (R42).
Steps: the only host has one slot. Its session has an idle timeout of an hour and a retention of 5 s. After 16 s without
a request, another session is created, which evicts it.
Expected: the session exists 12 s later.
With --control the host has a second slot.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case
from harness.operations_support import SIZES, get_state, require_command
from harness.operator_support import IS_CONTROL


def check_early_eviction():
    cluster = Cluster(1, host_flags=f"--max-vms {2 if IS_CONTROL else 1}")
    cluster.create_session("s1", b"data", **SIZES)
    require_command(cluster, "s1", "idle-timeout", {"seconds": 3600})
    require_command(cluster, "s1", "expiry", {"expiry": {"retention_seconds": 5}})
    time.sleep(16)
    cluster.create_session("other", **SIZES)
    time.sleep(12)
    state = get_state(cluster, "s1")
    check_that(state != "deleted", "the session is kept", state)
    return f"state={state}"


run_case(check_early_eviction)
