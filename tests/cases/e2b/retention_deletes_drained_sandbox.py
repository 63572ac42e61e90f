#!/usr/bin/env python3
"""A drain must not lead to the deletion of a sandbox whose client keeps sending requests.

Promise: a session expires only if it could have been used, and was not (R42).
Steps: a sandbox has `autoResume` off, a timeout of 6 s and a paused retention of 3 s. A drain evicts it. Its client,
which has never paused it, sends a request every second for 15 s.
Expected: the session is not deleted.
With --control there is no drain.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case, send_request
from harness.operations_support import get_state
from harness.store_support import IS_CONTROL, build_small_template, call_adapter, start_adapter


def check_drained_sandbox():
    cluster = Cluster(1)
    build_small_template(cluster, "base", b"base")
    adapter = start_adapter(cluster)
    body = {"templateID": "base", "timeout": 6, "pausedRetentionSeconds": 3, "autoResume": {"enabled": False}}
    response = call_adapter(adapter, cluster.tokens["client"], "POST", "/sandboxes", body)
    assert response.status == 201, f"create: {response}"
    session_id, token = response.json["sandboxID"], response.json["envdAccessToken"]
    headers = {"E2b-Sandbox-Id": session_id, "E2b-Sandbox-Port": "49983", "X-Access-Token": token}
    if not IS_CONTROL:
        with cluster.exclude_host("host-1"):
            assert cluster.wait_for_state(session_id, ["idle"]), "the drain has not evicted the sandbox"
    for _ in range(15):
        # A stand-in VM has no files, but its answer is activity.
        print(send_request(adapter.port, "GET", "/files?path=/file", headers=headers))
        time.sleep(1)
    state = get_state(cluster, session_id)
    check_that(state != "deleted", "the session is kept", state)
    return f"state={state}"


run_case(check_drained_sandbox, host_options=["evict_on_drain"])
