#!/usr/bin/env python3
"""`set_timeout(0)` must end the timeout of a sandbox that no client has paused, and of no other.

Promise: "0 pauses or kills at once" (e2b.md), and a pause keeps a sandbox.
Steps: both sandboxes have `on_timeout=kill`. A drain has evicted the first. The second has a confirmed evict call,
whose upload a store outage delays. Each gets `set_timeout(0)`.
Expected: the first is deleted, and the second is paused.
With --control the first is running, and the second is saved.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case, start_task
from harness.operations_support import get_state
from harness.store_support import IS_CONTROL, build_small_template, call_adapter, start_adapter


def check_zero_timeout():
    cluster = Cluster(1, proxy_store=True)
    build_small_template(cluster, "base", b"base")
    adapter, key = start_adapter(cluster), cluster.tokens["client"]

    def create_sandbox():
        response = call_adapter(adapter, key, "POST", "/sandboxes", {"templateID": "base", "autoPause": False})
        assert response.status == 201, f"create: {response}"
        return response.json["sandboxID"]

    def end_timeout(session_id):
        response = call_adapter(adapter, key, "POST", f"/sandboxes/{session_id}/timeout", {"timeout": 0})
        assert response.status == 204, f"set_timeout(0): {response}"
        return get_state(cluster, session_id)

    drained_id = create_sandbox()
    if not IS_CONTROL:
        with cluster.exclude_host("host-1"):
            assert cluster.wait_for_state(drained_id, ["idle"]), "the drain has not evicted the sandbox"
    check_equal(end_timeout(drained_id), "deleted", "the drained sandbox")

    paused_id, proxy = create_sandbox(), cluster.hosts["host-1"].store_proxy
    proxy.is_blocked = not IS_CONTROL
    assert cluster.send_command(paused_id, "evict").status == 202, "the evict call has failed"
    time.sleep(2)
    task = start_task(end_timeout, paused_id)
    time.sleep(2)
    proxy.is_blocked = False
    check_equal(task.result(), "idle", "the paused sandbox")


run_case(check_zero_timeout, host_options=["evict_on_drain"])
