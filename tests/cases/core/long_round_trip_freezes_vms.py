#!/usr/bin/env python3
"""Guests must keep serving after a sudden rise of their hosts' round trip to 25 s.

Steps: delay every IP packet between four hosts and the coordinators by 12.5 s in each direction, and lose none. Send a
request to each host's guest twice a second for 240 s. Needs root and /dev/net/tun.
Expected: every guest request succeeds.
With --beyond-limit the round trip is 50 s, which concepts.md does not cover, and VMs can freeze.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, check_that, map_concurrently, run_case
from harness.lifecycle_support import PacketLinkCluster

ROUND_TRIP_SECONDS = 50 if "--beyond-limit" in sys.argv else 25
HOST_COUNT, DURATION_SECONDS = 4, 240


def watch_session(cluster, session):
    """Return whether the guest of session answered every request."""
    start_time, failure_times, states = time.monotonic(), [], set()
    while (elapsed := round(time.monotonic() - start_time)) < DURATION_SECONDS:
        if cluster.call_guest(session, "GET", "status", timeout=10).status != 200:
            failure_times.append(elapsed)
            states.add(cluster.get_session(session["id"]).get("state"))
        time.sleep(0.5)
    detail = f"{len(failure_times)} failures, first at {failure_times[:1]} s, session states {states}"
    return check_that(not failure_times, f"the guest on {session['host']} answers", detail)


def check_long_round_trip():
    cluster = PacketLinkCluster(HOST_COUNT)
    sessions = [cluster.create_session(f"s{index}", memory_bytes=MIB, disk_bytes=MIB) for index in range(HOST_COUNT)]
    for host in cluster.hosts.values():
        cluster.set_round_trip_time(cluster.list_host_addresses(host), ROUND_TRIP_SECONDS)
    results = map_concurrently(lambda session: watch_session(cluster, session), sessions)
    assert all(isinstance(result, bool) for result in results), results
    for host in cluster.hosts.values():
        print(*[line for line in host.log_path.read_text().splitlines() if "heartbeat failed" in line][:2], sep="\n")
    return f"{results.count(False)} of {HOST_COUNT} VMs froze at a round trip of {ROUND_TRIP_SECONDS} s"


run_case(check_long_round_trip, 330)
