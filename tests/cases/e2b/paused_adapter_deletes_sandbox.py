#!/usr/bin/env python3
"""A sandbox must not time out while its only adapter is paused and its client keeps sending requests.

Promise: time in which a session is unreachable does not count toward a timeout that deletes (R42).
Steps: a sandbox has `on_timeout=kill` and a timeout of 8 s. Its client sends a request every 2 s for 16 s, while the
adapter is stopped with SIGSTOP.
Expected: the session is not deleted.
With --control the adapter is not stopped.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case, send_request
from harness.operations_support import get_state
from harness.store_support import IS_CONTROL, build_small_template, call_adapter, start_adapter


def check_paused_adapter():
    cluster = Cluster(1)
    build_small_template(cluster, "base", b"base")
    adapter = start_adapter(cluster)
    body = {"templateID": "base", "timeout": 8, "autoPause": False}
    response = call_adapter(adapter, cluster.tokens["client"], "POST", "/sandboxes", body)
    assert response.status == 201, f"create: {response}"
    session_id, token = response.json["sandboxID"], response.json["envdAccessToken"]
    headers = {"E2b-Sandbox-Id": session_id, "E2b-Sandbox-Port": "49983", "X-Access-Token": token}
    if not IS_CONTROL:
        adapter.process.send_signal(signal.SIGSTOP)
    for _ in range(8):
        print(send_request(adapter.port, "GET", "/files?path=/file", timeout=1, headers=headers))
        time.sleep(1)
    adapter.process.send_signal(signal.SIGCONT)
    state = get_state(cluster, session_id)
    check_that(state != "deleted", "the session is kept", state)
    return f"state={state}"


run_case(check_paused_adapter)
