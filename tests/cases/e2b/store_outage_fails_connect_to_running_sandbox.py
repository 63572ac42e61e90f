#!/usr/bin/env python3
"""E2B's connect to a running sandbox must work during a store outage, also if its timeout kills it.

Promise: while the store is down, resumes of `active` sessions keep working (docs/concepts.md, Availability).
Steps: create a sandbox with `autoPause` off and a timeout of 300 s. Let every request to the store fail. Connect with
the same timeout, which the SDKs send by default.
Expected: 200 within 10 s.
With --control the sandbox has `autoPause`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case
from harness.store_support import IS_CONTROL, build_small_template, call_adapter, start_adapter


def check_connect():
    cluster = Cluster(1)
    build_small_template(cluster, "base", b"base")
    adapter, token = start_adapter(cluster), cluster.tokens["client"]
    body = {"templateID": "base", "timeout": 300, "autoPause": IS_CONTROL}
    response = call_adapter(adapter, token, "POST", "/sandboxes", body)
    assert response.status == 201, f"create: {response}"
    session_id = response.json["sandboxID"]
    cluster.set_store_profile(error_probability=1.0)
    assert cluster.send_command(session_id, "resume", {}).status == 200, "the resume during the outage has failed"
    response = call_adapter(adapter, token, "POST", f"/sandboxes/{session_id}/connect", {"timeout": 300})
    check_that(response.status == 200 and response.elapsed < 10, "the connect", response)
    return f"status={response.status} after {response.elapsed:.1f} s"


run_case(check_connect)
