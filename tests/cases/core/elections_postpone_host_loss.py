#!/usr/bin/env python3
"""Repeated elections must not postpone the loss of a dead host without limit.

Steps: with --host-lost-timeout 9s, crash a host with a saved session. For 36 s, restart the leader every 5 s.
Expected: the host is `lost` within those 36 s, four times the timeout. --control restarts a follower instead.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, check_equal, run_case, wait_until

IS_CONTROL = "--control" in sys.argv


def check_host_loss():
    cluster = Cluster(1, SHORT_LEASE_FLAGS)
    cluster.create_session("s", b"data")
    cluster.checkpoint_session("s")
    cluster.hosts["host-1"].crash_host()
    start_time, restart_count = time.monotonic(), 0
    while time.monotonic() - start_time < 36:
        restart_time, leader = time.monotonic(), cluster.get_leader()
        node = next(node for node in cluster.coordinators if node is not leader) if IS_CONTROL else leader
        node.stop_process()
        node.start_process()
        assert node.wait_until_ready(), f"{node.name} is not ready after its restart"
        restart_count += 1
        if wait_until(lambda: cluster.get_host("host-1").get("state") == "lost", restart_time + 5 - time.monotonic()):
            break
    state = cluster.get_host("host-1")["state"]
    check_equal(state, "lost", "state of the dead host")
    return f"the host is {state} after {time.monotonic() - start_time:.0f} s and {restart_count} restarts"


run_case(check_host_loss)
