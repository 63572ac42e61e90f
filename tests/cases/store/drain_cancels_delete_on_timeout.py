#!/usr/bin/env python3
"""A sandbox with `on_timeout="kill"` is deleted after its timeout (docs/e2b.md), whatever an operator does to its host.

api.md#expiry says that a drain keeps such a session. It does not say that the timeout then never ends, and e2b.md says
neither.
Steps: create a sandbox through the adapter with `autoPause` off and a timeout of 50 s, and drain its host after 35 s.
Expected: it is deleted within 60 s after its timeout. With --control nothing is drained.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case
from harness.data_support import describe_session
from harness.store_support import IS_CONTROL, build_small_template, call_adapter, start_adapter


def check_deletion():
    cluster = Cluster(2)
    build_small_template(cluster, "base", b"base")
    body = {"templateID": "base", "timeout": 50, "autoPause": False}
    response = call_adapter(start_adapter(cluster), cluster.tokens["client"], "POST", "/sandboxes", body)
    assert response.status == 201, f"create: {response}"
    session_id = response.json["sandboxID"]
    assert cluster.get_session(session_id)["expiry"]["delete_on_timeout"], "delete_on_timeout is not set"
    time.sleep(35)
    if not IS_CONTROL:
        cluster.set_draining(cluster.get_session(session_id)["host"], True)
    check_that(cluster.wait_for_state(session_id, ["dead"], 75), "the sandbox is deleted")
    return describe_session(cluster, session_id)


run_case(check_deletion)
