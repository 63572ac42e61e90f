#!/usr/bin/env python3
"""A pause keeps a sandbox with `on_timeout="kill"`, also if a drain has already evicted it (docs/e2b.md).

Steps: create a sandbox with `autoPause` off and a timeout of 20 s, and drain the only host. Once the session is idle
and has an `expires_at`, pause the sandbox.
Expected: the pause reports that it is already paused, and the session is not deleted within 25 s.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case, wait_until
from harness.store_support import build_small_template, call_adapter, start_adapter

TIMEOUT_SECONDS = 20


def check_pause():
    cluster = Cluster(1)
    build_small_template(cluster, "base", b"base")
    adapter, token = start_adapter(cluster), cluster.tokens["client"]
    body = {"templateID": "base", "timeout": TIMEOUT_SECONDS, "autoPause": False}
    response = call_adapter(adapter, token, "POST", "/sandboxes", body)
    assert response.status == 201, f"create: {response}"
    session_id = response.json["sandboxID"]
    cluster.set_draining("host-1", True)
    assert wait_until(lambda: cluster.get_session(session_id)["expires_at"], 60), "no timeout follows the drain"
    check_equal(call_adapter(adapter, token, "POST", f"/sandboxes/{session_id}/pause", {}).status, 409, "the pause")
    cluster.wait_for_state(session_id, ["dead"], TIMEOUT_SECONDS + 5)
    check_equal(cluster.get_session(session_id)["state"], "idle", "the state after the timeout")


run_case(check_pause)
