#!/usr/bin/env python3
"""One replica with a round trip below 10 s must not keep the other replicas from restarting.

Steps: with --lease-duration 30s, delay every IP packet between replica 3 and its peers by 0.3 s in each direction, and
lose none. Replicas 1 and 2 stay close to each other. Restart replica 1, and wait 40 s. Then restart replica 2 as well,
and wait 45 s. All three processes run throughout, apart from the restarts. Needs root and /dev/net/tun.
Expected: each restarted replica becomes ready, a command succeeds, and the guest serves at the end.
With --control the round trip is 0.2 s instead of 0.6 s.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, check_equal, check_that, run_case, wait_until
from harness.lifecycle_support import PacketLinkCluster

ROUND_TRIP_SECONDS = 0.2 if "--control" in sys.argv else 0.6


def restart_replica(replica, timeout):
    """Return whether replica is ready within timeout seconds of its restart."""
    replica.stop_process(signal.SIGTERM)
    replica.start_process()
    is_ready = replica.wait_until_ready(timeout)
    last_line = replica.log_path.read_text().splitlines()[-1]
    return check_that(
        is_ready, f"{replica.name} is ready within {timeout} s of its restart", "" if is_ready else last_line
    )


def check_restarts_with_slow_replica():
    cluster = PacketLinkCluster(1, "--lease-duration 30s")
    session = cluster.create_session("s1", b"data", memory_bytes=MIB, disk_bytes=MIB)
    *near_replicas, slow_replica = cluster.coordinators
    for replica in near_replicas:
        addresses = [cluster.get_link_address(replica, slow_replica), cluster.get_link_address(slow_replica, replica)]
        cluster.set_round_trip_time(addresses, ROUND_TRIP_SECONDS)
    time.sleep(10)

    def send_commands():
        body = {"seconds": 3600}
        return any(
            cluster.send_command("s1", "idle-timeout", body, timeout=15, coordinator=it).status == 200
            for it in cluster.coordinators
        )

    assert wait_until(send_commands, 30, 1), "no command succeeds before the restarts"
    ready_count = restart_replica(near_replicas[0], 40) + restart_replica(near_replicas[1], 45)
    check_that(wait_until(send_commands, 20, 1), "a command succeeds after the restarts")
    check_equal(cluster.call_guest(session, "GET", "status").status, 200, "status of a guest request at the end")
    return f"{ready_count} of 2 restarted replicas became ready with one peer at a round trip of {ROUND_TRIP_SECONDS} s"


run_case(check_restarts_with_slow_replica, 240)
