#!/usr/bin/env python3
"""Capacity pressure must not lead to the deletion of a sandbox whose client keeps sending requests.

Promise: a timeout deletes only a session that could have been used, and was not, for the whole timeout (R42).
Steps: the only host has one slot. A sandbox has `autoPause` and `autoResume` off, which is the default of the Python
SDK 2.40, and a timeout of 30 s. After 16 s without a request, another session is created and deleted, which evicts the
sandbox. Its client, which has never paused it, then sends a request every 5 s for 45 s.
Expected: the session is not deleted.
With --control the host has a second slot.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case, send_request
from harness.operations_support import SIZES, get_state
from harness.store_support import IS_CONTROL, build_small_template, call_adapter, start_adapter


def check_evicted_sandbox():
    cluster = Cluster(1, host_flags=f"--max-vms {2 if IS_CONTROL else 1}")
    build_small_template(cluster, "base", b"base")
    adapter = start_adapter(cluster)
    body = {"templateID": "base", "timeout": 30, "autoPause": False, "autoResume": {"enabled": False}}
    response = call_adapter(adapter, cluster.tokens["client"], "POST", "/sandboxes", body)
    assert response.status == 201, f"create: {response}"
    session_id, token = response.json["sandboxID"], response.json["envdAccessToken"]
    headers = {"E2b-Sandbox-Id": session_id, "E2b-Sandbox-Port": "49983", "X-Access-Token": token}
    time.sleep(16)
    cluster.create_session("other", **SIZES)
    assert cluster.call_api("DELETE", "sessions/other").status == 204, "the other session is not deleted"
    for _ in range(9):
        # A stand-in VM has no files, but its answer is activity.
        print(send_request(adapter.port, "GET", "/files?path=/file", headers=headers))
        time.sleep(5)
    state = get_state(cluster, session_id)
    check_that(state != "deleted", "the session is kept", state)
    return f"state={state}"


run_case(check_evicted_sandbox)
