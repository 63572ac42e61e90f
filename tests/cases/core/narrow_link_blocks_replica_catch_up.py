#!/usr/bin/env python3
"""A follower whose link carries 4 Mbit/s must catch up with 1.7 MB of commands.

Steps: limit the packets from each peer to one follower to 4 Mbit/s with a tc-tbf queue of 20 ms, and add no delay. Stop
the follower with SIGTERM. Create and evict 400 sessions with 4,000 bytes of metadata. Start the follower, which needs
about 4 s to receive them. Needs root, /dev/net/tun and `tc`.
Expected: the follower is ready within 60 s.
With --control the link carries 40 Mbit/s. --empty also erases the follower's directory, so that it needs a snapshot.
"""

import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, check_that, map_concurrently, run_case
from harness.lifecycle_support import PacketLinkCluster

MEGABITS_PER_SECOND = 40 if "--control" in sys.argv else 4
CLIENT_COUNT, SESSIONS_PER_CLIENT, CATCH_UP_SECONDS = 8, 50, 60


def run_tc(command):
    return subprocess.run(["tc", *command.split()], check=True, capture_output=True, text=True).stdout


def limit_bandwidth(port):
    """Limit the packets to port on the device of the links."""
    run_tc("qdisc add dev links root handle 1: htb")
    run_tc("class add dev links parent 1: classid 1:1 htb rate 1gbit")
    run_tc(f"qdisc add dev links parent 1:1 handle 2: tbf rate {MEGABITS_PER_SECOND}mbit burst 32k latency 20ms")
    run_tc(f"filter add dev links parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:1")


def get_sent_bytes():
    return int(run_tc("-s qdisc show dev links parent 1:1").split("Sent ")[1].split()[0])


def check_catch_up():
    cluster = PacketLinkCluster(1)
    leader = cluster.get_leader()
    follower = next(replica for replica in cluster.coordinators if replica is not leader)
    limit_bandwidth(follower.port)
    follower.stop_process(signal.SIGTERM)

    def create_sessions(client_index):
        for index in range(SESSIONS_PER_CLIENT):
            fields = {"memory_bytes": MIB, "disk_bytes": MIB, "metadata": {"key": "x" * 4000}}
            cluster.create_idle_session(f"s{client_index}-{index}", b"", **fields)

    errors = list(filter(None, map_concurrently(create_sessions, range(CLIENT_COUNT))))
    assert not errors, errors
    if "--empty" in sys.argv:
        follower.erase_data()
    start_time, start_bytes = time.monotonic(), get_sent_bytes()
    follower.start_process()
    is_ready = follower.wait_until_ready(CATCH_UP_SECONDS)
    elapsed, megabytes = time.monotonic() - start_time, (get_sent_bytes() - start_bytes) / 1e6
    for replica in (leader, follower):
        print(replica.name, "applied index:", cluster.get_metrics(replica).get("sandplane_replica_applied_index"))
    check_that(is_ready, f"the follower is ready within {CATCH_UP_SECONDS} s")
    return f"the follower was {'ready' if is_ready else 'not ready'} after {elapsed:.0f} s and {megabytes:.1f} MB"


run_case(check_catch_up, 300)
