#!/usr/bin/env python3
"""A sudden round trip of 3 s between replicas that use TLS must not stop the cluster for a whole lease.

Steps: with TLS and the default lease of 120 s, delay every IP packet between the replicas by 1.5 s in each direction,
and lose none. The hosts' links stay fast. Send a request to a guest twice a second for 150 s. Needs root, /dev/net/tun
and `openssl`.
Expected: every guest request succeeds.
With --beyond-limit the round trip is 9.5 s, which concepts.md does not cover, and the VM can freeze.
"""

import itertools
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, check_equal, run_case
from harness.tls_link_support import TlsPacketLinkCluster

ROUND_TRIP_SECONDS = 9.5 if "--beyond-limit" in sys.argv else 3
DURATION_SECONDS = 150


def check_slow_replicas():
    cluster = TlsPacketLinkCluster(1)
    session = cluster.create_session("s1", memory_bytes=MIB, disk_bytes=MIB)
    addresses = [cluster.get_link_address(*pair) for pair in itertools.permutations(cluster.coordinators, 2)]
    cluster.set_round_trip_time(addresses, ROUND_TRIP_SECONDS)
    start_time, failure_times = time.monotonic(), []
    while (elapsed := round(time.monotonic() - start_time)) < DURATION_SECONDS:
        if cluster.call_guest(session, "GET", "status", timeout=10).status != 200:
            failure_times.append(elapsed)
        time.sleep(0.5)
    check_equal(failure_times[:1], [], "seconds until the first failed guest request")
    return f"{len(failure_times)} guest requests failed at a round trip of {ROUND_TRIP_SECONDS} s"


run_case(check_slow_replicas, 240)
