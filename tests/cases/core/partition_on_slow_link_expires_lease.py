#!/usr/bin/env python3
"""A partition that ends 17 s before the lease does must not expire a host with a round trip of 3 s.

Steps: with the default lease of 120 s, delay every IP packet between six hosts and the coordinators by 1.5 s in each
direction. After 20 s, drop all of them for 103 s. Watch the guests and the hosts for 45 s. Needs root and /dev/net/tun.
Expected: every guest request succeeds, and no host is `expired`. The last grant is up to 2.5 s and one round trip older
than the partition, and a new stream needs two round trips, so 11.5 s plus one heartbeat interval are enough.
With --control the round trip is 2.3 s, which is just below the connect timeout.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, check_that, map_concurrently, run_case
from harness.lifecycle_support import PacketLinkCluster

ROUND_TRIP_SECONDS = 2.3 if "--control" in sys.argv else 3
HOST_COUNT, PARTITION_SECONDS, OBSERVATION_SECONDS = 6, 103, 45


def watch_session(cluster, session):
    """Return whether the host of session kept its lease."""
    start_time, first_times = time.monotonic(), {}
    while (elapsed := round(time.monotonic() - start_time, 1)) < OBSERVATION_SECONDS:
        first_times.setdefault(cluster.get_host(session["host"]).get("state"), elapsed)
        if cluster.call_guest(session, "GET", "status", timeout=5).status != 200:
            first_times.setdefault("guest_failure", elapsed)
        time.sleep(0.5)
    has_lease = not {"expired", "guest_failure"} & set(first_times)
    return check_that(has_lease, f"{session['host']} keeps its lease; seconds after the partition", first_times)


def check_partition():
    cluster = PacketLinkCluster(HOST_COUNT)
    sessions = [cluster.create_session(f"s{index}", memory_bytes=MIB, disk_bytes=MIB) for index in range(HOST_COUNT)]
    addresses = [address for host in cluster.hosts.values() for address in cluster.list_host_addresses(host)]
    cluster.set_round_trip_time(addresses, ROUND_TRIP_SECONDS)
    time.sleep(20)
    cluster.set_blocked(addresses, True)
    time.sleep(PARTITION_SECONDS)
    cluster.set_blocked(addresses, False)
    results = map_concurrently(lambda session: watch_session(cluster, session), sessions)
    assert all(isinstance(result, bool) for result in results), results
    return f"{results.count(False)} of {HOST_COUNT} hosts lost a lease of 120 s in a partition of {PARTITION_SECONDS} s"


run_case(check_partition, 300)
