#!/usr/bin/env python3
"""The dashboard and `fleet status` must not describe a cluster as healthy while its store answers no PUT.

Steps: give the store a PUT latency of 600 s, and evict a session. Wait 65 s: after 60 s an open PUT meets the condition
of the alert SandplaneStoreErrors. Needs root, and `chromium` in PATH.
Expected: `fleet status` does not exit with 0, and the page's visible text mentions the store.
With --control the store has no latency, and neither reports a fault.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import check_equal, run_case, wait_until
from harness.dashboard import DashboardCluster
from harness.operator_support import IS_CONTROL


def check_store_health():
    cluster = DashboardCluster(1)
    cluster.open_dashboard(cluster.coordinators[0])
    cluster.create_session("s1", b"unsaved")
    if not IS_CONTROL:
        cluster.set_store_profile(put_latency={"p50": "600s", "p99": "600s"})
    cluster.send_command("s1", "evict")
    is_reported = bool(wait_until(lambda: cluster.run_cli("fleet", "status").returncode, 5 if IS_CONTROL else 65, 1))
    state = cluster.get_session("s1")["state"]
    assert state == ("idle" if IS_CONTROL else "evicting"), f"s1 is {state}"
    is_shown = bool(cluster.wait_for_text("body", "store", 3))
    check_equal(is_reported, not IS_CONTROL, "whether fleet status fails")
    check_equal(is_shown, not IS_CONTROL, "whether the page mentions the store")
    return f"session {state}; health={cluster.get_host('host-1')['health']}; header: {cluster.read_text('header')}"


run_case(check_store_health)
