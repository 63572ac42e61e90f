#!/usr/bin/env python3
"""A host whose network round trip is far below --lease-duration must keep its lease.

Steps: with --lease-duration 30s and --host-lost-timeout 40s, delay every IP packet between three hosts and the
coordinators by 2.5 s in each direction, and lose none. The delay also applies to TCP handshakes, unlike that of a
proxy. Send a request to each host's guest twice a second for 65 s. Needs root and /dev/net/tun.
Expected: every guest request succeeds, no host is `expired` or `lost`, and no session needs a rollback.
With --control the round trip is 2 s instead of 5 s.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, check_equal, check_that, map_concurrently, run_case
from harness.lifecycle_support import PacketLinkCluster

ROUND_TRIP_SECONDS = 2 if "--control" in sys.argv else 5
DURATION_SECONDS = 65


def watch_session(cluster, session):
    """Return whether the host of session kept its lease."""
    start_time, first_times_by_state, failure_times = time.monotonic(), {}, []
    while (elapsed := round(time.monotonic() - start_time, 1)) < DURATION_SECONDS:
        first_times_by_state.setdefault(cluster.get_host(session["host"]).get("state"), elapsed)
        if cluster.call_guest(session, "GET", "status", timeout=5).status != 200:
            failure_times.append(elapsed)
        time.sleep(0.5)
    session_id, has_lease = session["id"], not {"expired", "lost"} & set(first_times_by_state)
    check_equal(failure_times[:1], [], f"seconds until the first failed request to {session_id}")
    check_that(has_lease, f"{session['host']} keeps its lease", first_times_by_state)
    check_equal(cluster.get_session(session_id).get("rollback_required"), False, f"rollback_required of {session_id}")
    return has_lease


def check_slow_link():
    cluster = PacketLinkCluster(3, "--lease-duration 30s --host-lost-timeout 40s")
    sessions = [cluster.create_session(f"s{index}", b"saved", memory_bytes=MIB, disk_bytes=MIB) for index in range(3)]
    for session in sessions:
        cluster.checkpoint_session(session["id"])
        cluster.write_disk(session, b"newer")
    for host in cluster.hosts.values():
        cluster.set_round_trip_time(cluster.list_host_addresses(host), ROUND_TRIP_SECONDS)
    results = map_concurrently(lambda session: watch_session(cluster, session), sessions)
    assert all(isinstance(result, bool) for result in results), results
    return f"{results.count(False)} of 3 hosts lost a lease of 30 s at a round trip of {ROUND_TRIP_SECONDS} s"


run_case(check_slow_link)
