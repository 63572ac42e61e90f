#!/usr/bin/env python3
"""`session delete` must succeed if the coordinators answer well within its default timeout of 30 s.

Steps: set the latency of the store's GETs and PUTs to 6 s (--latency DURATION). Delete one idle session through the
API, and another with `session delete`.
Expected: the API gives 204, and the command exits with 0. With --control the latency is 2 s.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case
from harness.operator_support import IS_CONTROL

LATENCY = sys.argv[sys.argv.index("--latency") + 1] if "--latency" in sys.argv else "2s" if IS_CONTROL else "6s"


def check_delete():
    cluster = Cluster(1)
    for session_id in ("api", "cli"):
        cluster.create_idle_session(session_id, b"data")
    cluster.set_store_profile(get_latency=LATENCY, put_latency=LATENCY)
    response = cluster.call_api("DELETE", "sessions/api", timeout=60)
    assert response.status == 204, f"the delete through the API: {response}"
    result = cluster.run_cli("session", "delete", "cli")
    check_equal(result.returncode, 0, "the exit code of session delete")
    return f"API: 204 after {response.elapsed:.1f} s; CLI: {result.returncode} {result.stderr.strip()}"


run_case(check_delete)
