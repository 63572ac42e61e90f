#!/usr/bin/env python3
"""A replica with a round trip of 200 ms to its peers must be replaceable by an empty directory.

Steps: create and evict 400 sessions with 4,000 bytes of metadata, so that the replicated state has about 1.7 MB. Delay
every IP packet between one follower and its peers by 100 ms in each direction, and lose none. Stop that follower, empty
its data directory and start it, as architecture.md says for a lost disk. Commit 5 commands a second meanwhile, without
which distant_replica_gets_no_heartbeats.py would apply too. Needs root and /dev/net/tun.
Expected: the follower is ready within 60 s.
With --control each session has 1 byte of metadata, and the state has 36 kB.
"""

import signal
import socket
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, check_that, map_concurrently, run_case, start_task, wait_until
from harness.lifecycle_support import PacketLinkCluster

ROUND_TRIP_SECONDS, METADATA_BYTES = 0.2, 1 if "--control" in sys.argv else 4000
CLIENT_COUNT, SESSIONS_PER_CLIENT, CATCH_UP_SECONDS = 8, 50, 60


def measure_transfer_seconds(address, length):
    """Return the time in which a new TCP connection to address carries length bytes."""
    with socket.create_server(("0.0.0.0", 0)) as listener:
        start_time = time.monotonic()
        with socket.create_connection((address, listener.getsockname()[1])) as sender, listener.accept()[0] as receiver:
            start_task(sender.sendall, bytes(length))
            receiver.settimeout(30)
            assert len(receiver.makefile("rb").read(length)) == length, f"the connection to {address} ended early"
        return time.monotonic() - start_time


def check_replacement_of_distant_replica():
    cluster = PacketLinkCluster(1)

    def create_sessions(client_index):
        for index in range(SESSIONS_PER_CLIENT):
            fields = {"memory_bytes": MIB, "disk_bytes": MIB, "metadata": {"key": "x" * METADATA_BYTES}}
            cluster.create_idle_session(f"s{client_index}-{index}", b"", **fields)

    errors = list(filter(None, map_concurrently(create_sessions, range(CLIENT_COUNT))))
    assert not errors, errors
    leader = cluster.get_leader()
    follower = next(replica for replica in cluster.coordinators if replica is not leader)
    for peer in cluster.coordinators:
        if peer is not follower:
            addresses = [cluster.get_link_address(peer, follower), cluster.get_link_address(follower, peer)]
            cluster.set_round_trip_time(addresses, ROUND_TRIP_SECONDS)
    seconds = [
        measure_transfer_seconds(cluster.get_link_address(leader, follower), length) for length in (MIB, 8 * MIB)
    ]
    print(f"a new TCP connection on the link carries 1 MiB in {seconds[0]:.2f} s, and 8 MiB in {seconds[1]:.2f} s")
    assert seconds[1] < 10, "the link is too slow for this case"
    time.sleep(3)
    has_answered = wait_until(lambda: cluster.call_api("GET", "sessions/s0-0", coordinator=follower).status == 200, 20)
    assert has_answered, "the follower does not answer before its replacement"

    def send_commands():
        for _ in range(5 * CATCH_UP_SECONDS):
            cluster.send_command("s0-0", "idle-timeout", {"seconds": 3600}, coordinator=leader)
            time.sleep(0.2)

    start_task(send_commands)
    follower.stop_process(signal.SIGTERM)
    follower.erase_data()
    follower.start_process()
    start_time = time.monotonic()
    is_ready = follower.wait_until_ready(CATCH_UP_SECONDS)
    elapsed = time.monotonic() - start_time
    for replica in (leader, follower):
        print(replica.name, "applied index:", cluster.get_metrics(replica).get("sandplane_replica_applied_index"))
    check_that(is_ready, f"the follower is ready within {CATCH_UP_SECONDS} s")
    state = "ready" if is_ready else "not ready"
    return f"the follower was {state} after {elapsed:.0f} s at a round trip of {ROUND_TRIP_SECONDS} s"


run_case(check_replacement_of_distant_replica, 240)
