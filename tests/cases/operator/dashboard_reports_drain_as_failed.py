#!/usr/bin/env python3
"""The dashboard must not report a drain with an unknown outcome as failed.

Steps: on the leader's page, kill both followers and click Drain. Start them again, and select the other host.
Expected: if the host is drained, the page did not say that the request failed. No message about the first host stays
beside the second. --control kills no replica.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import check_equal, check_that, run_case, wait_until
from harness.dashboard import DashboardCluster

IS_CONTROL = "--control" in sys.argv


def check_drain_message():
    cluster = DashboardCluster(2)
    leader = cluster.get_leader()
    cluster.open_dashboard(leader)
    cluster.select_host("host-1")
    followers = [] if IS_CONTROL else [node for node in cluster.coordinators if node is not leader]
    for node in followers:
        node.stop_process()
    cluster.click_element("#drain")
    message = wait_until(lambda: cluster.read_text("#host-error"), 2 if IS_CONTROL else 20, 0.2) or ""
    for node in followers:
        node.start_process()
    for node in followers:
        assert node.wait_until_ready(), f"{node.name} is not ready after its restart"
    is_drained = bool(cluster.wait_for_text("#legend", "1 drained", 10))
    check_that(not (is_drained and "failed" in message), "an applied drain is not reported as failed", message)
    cluster.select_host("host-2")
    check_equal(cluster.read_text("#host-error"), "", "the message beside another host")
    return f"the host is {'' if is_drained else 'not '}drained, and the page said {message[:100]!r}"


run_case(check_drain_message)
