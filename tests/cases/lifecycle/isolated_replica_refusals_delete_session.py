#!/usr/bin/env python3
"""A session must not time out while a replica that is cut off from its peers gives its requests 503.

Promise: the timeout starts again if a coordinator gives any request for the session 503 (docs/api.md, "Expiry").
Steps: a session has `delete_on_timeout` and an idle timeout of 10 s. For 25 s one follower reaches no other replica.
The session's client knows only that follower, and repeats a read through it a second after each 503.
Expected: the session has its data afterwards.
With --control the client uses the leader.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case
from harness.operations_support import SIZES, get_state, require_command
from harness.operator_support import IS_CONTROL

DATA = b"acknowledged and saved"
TIMEOUT_SECONDS, PARTITION_SECONDS = 10, 25


def check_isolated_replica():
    cluster = Cluster(1, proxy_nodes=True)
    cluster.create_session("s1", DATA, **SIZES)
    require_command(cluster, "s1", "expiry", {"expiry": {"delete_on_timeout": True}})
    require_command(cluster, "s1", "idle-timeout", {"seconds": TIMEOUT_SECONDS})
    leader = cluster.get_leader()
    follower = next(node for node in cluster.coordinators if node is not leader)
    proxies = set(follower.proxies) - set(cluster.hosts["host-1"].proxies)
    for proxy in proxies:
        proxy.is_blocked = True
    deadline = time.monotonic() + PARTITION_SECONDS
    while time.monotonic() < deadline:
        response = cluster.call_api("GET", "sessions/s1/guest/status", coordinator=leader if IS_CONTROL else follower)
        assert response.status == (200 if IS_CONTROL else 503), f"a read during the partition: {response}"
        time.sleep(1)
    state = cluster.call_api("GET", "sessions/s1", coordinator=leader).json["state"]
    print(f"state={state} at the end of the partition")
    for proxy in proxies:
        proxy.is_blocked = False
    assert follower.wait_until_ready(), f"{follower.name} is not ready after the partition"
    check_equal(cluster.read_disk("s1", len(DATA)).body, DATA, "the data")
    return f"state={get_state(cluster, 's1')}"


run_case(check_isolated_replica)
