#!/usr/bin/env python3
"""A follower with a round trip of 200 ms to its peers must become ready after a restart.

Steps: with one session, delay every IP packet between one follower and its peers by 100 ms in each direction, and lose
none. Restart that follower with SIGTERM, and wait 30 s. Needs root and /dev/net/tun.
Expected: the follower is ready within 30 s, and is still ready in each of the following 15 s.
With --control the round trip is 100 ms. --empty erases the follower's directory, and --commands
commits 5 commands a second.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, check_equal, check_that, run_case, send_request, start_task
from harness.lifecycle_support import PacketLinkCluster

ROUND_TRIP_SECONDS = 0.1 if "--control" in sys.argv else 0.2
CATCH_UP_SECONDS, OBSERVATION_SECONDS = 30, 15


def check_restart_of_distant_replica():
    cluster = PacketLinkCluster(1)
    cluster.create_session("s1", b"data", memory_bytes=MIB, disk_bytes=MIB)
    cluster.evict_session("s1")
    leader = cluster.get_leader()
    follower = next(replica for replica in cluster.coordinators if replica is not leader)
    for peer in cluster.coordinators:
        if peer is not follower:
            addresses = [cluster.get_link_address(peer, follower), cluster.get_link_address(follower, peer)]
            cluster.set_round_trip_time(addresses, ROUND_TRIP_SECONDS)
    time.sleep(5)
    assert follower.wait_until_ready(10), "the follower is not ready before its restart"

    def send_commands():
        for _ in range(5 * (CATCH_UP_SECONDS + OBSERVATION_SECONDS)):
            cluster.send_command("s1", "idle-timeout", {"seconds": 3600}, coordinator=leader)
            time.sleep(0.2)

    if "--commands" in sys.argv:
        start_task(send_commands)
    follower.stop_process(signal.SIGTERM)
    if "--empty" in sys.argv:
        follower.erase_data()
    follower.start_process()
    start_time = time.monotonic()
    is_ready = check_that(
        follower.wait_until_ready(CATCH_UP_SECONDS), f"the follower is ready within {CATCH_UP_SECONDS} s"
    )
    elapsed, statuses = time.monotonic() - start_time, set()
    for _ in range(OBSERVATION_SECONDS):
        statuses.add(send_request(follower.port, "GET", "/readyz").status)
        time.sleep(1)
    check_equal(statuses, {200}, "statuses of /readyz afterwards")
    print("a read through the follower:", cluster.call_api("GET", "sessions/s1", coordinator=follower))
    state = "ready" if is_ready else "not ready"
    return f"the follower was {state} after {elapsed:.0f} s at a round trip of {ROUND_TRIP_SECONDS} s"


run_case(check_restart_of_distant_replica)
