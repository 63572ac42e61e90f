#!/usr/bin/env python3
"""A dead host must become `lost` although every leader's term is shorter than `suspect_timeout`.

Steps: with --suspect-timeout 6s and --host-lost-timeout 12s, crash a host. For 48 s, restart each leader 3 s after its
election.
Expected: the host is `lost` within those 48 s, four times the timeout. --control restarts a follower instead.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case
from harness.leads_support import IS_CONTROL

TERM_SECONDS, TOTAL_SECONDS = 3, 48


def restart_replica(cluster):
    leader = cluster.get_leader()
    replica = next(node for node in cluster.coordinators if (node is leader) != IS_CONTROL)
    replica.stop_process()
    replica.start_process()
    assert replica.wait_until_ready(), f"{replica.name} is not ready after its restart"


def check_short_terms():
    cluster = Cluster(1, "--suspect-timeout 6s --lease-duration 9s --host-lost-timeout 12s")
    cluster.create_session("s1")
    cluster.hosts["host-1"].crash_host()
    deadline, states = time.monotonic() + TOTAL_SECONDS, []
    while time.monotonic() < deadline and "lost" not in states:
        restart_replica(cluster)
        time.sleep(TERM_SECONDS)
        states.append(cluster.get_host("host-1").get("state"))
    check_equal(states[-1], "lost", "state of the dead host")
    return f"the host is {states[-1]} after {len(states)} restarts"


run_case(check_short_terms)
