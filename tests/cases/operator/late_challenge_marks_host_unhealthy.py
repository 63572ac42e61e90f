#!/usr/bin/env python3
"""A stall of the link between one replica and a host must not make that host `store_unreachable` after it has healed.

Steps: hold the data of the link between host-1 and one follower for 11 s (--seconds N). Meanwhile send
`POST /v1/hosts/host-1/verify`, as `fleet roll` does. The store has no fault. Repeat that up to 6 times.
Expected: 30 s after the stall host-1 is healthy and gets sessions, and `fleet status` exits with 0.
With --control the link has no stall. With --long the case waits 700 s.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case, wait_until

STALL_SECONDS = float(sys.argv[sys.argv.index("--seconds") + 1]) if "--seconds" in sys.argv else 11
SIZE = {"memory_bytes": 16 << 20, "disk_bytes": 16 << 20}


def check_health():
    cluster = Cluster(2, proxy_nodes=True, store_profile={"get_latency": "26ms", "put_latency": "70ms"})
    host, leader = cluster.hosts["host-1"], cluster.get_leader()
    follower = next(node for node in reversed(cluster.coordinators) if node is not leader)
    proxy = next(it for it in host.proxies if it.source is host and it.target_port == follower.port)
    # The host learns the store's id from a later heartbeat.
    is_verified = wait_until(lambda: cluster.call_api("POST", "hosts/host-1/verify").json == {"problem": None}, 30)
    assert is_verified, "host-1 fails its verification without a fault"
    # The former stream must deliver its data before its replacement does, so the steps are repeated.
    for round_count in range(1, 7):
        time.sleep(1)
        proxy.is_blocked = "--control" not in sys.argv
        response = cluster.call_api("POST", "hosts/host-1/verify")
        assert response.status == 200 and response.json["problem"] is None, response
        time.sleep(STALL_SECONDS)
        proxy.is_blocked, start_time = False, time.monotonic()
        time.sleep(4)
        if cluster.get_host("host-1")["health"] != "healthy":
            print(f"host-1 is unhealthy after stall {round_count}")
            break
    wait_until(lambda: cluster.get_host("host-1")["health"] == "healthy", 700 if "--long" in sys.argv else 26, 1)
    health, elapsed = cluster.get_host("host-1")["health"], time.monotonic() - start_time
    check_equal(health, "healthy", "the health of host-1")
    check_equal(cluster.run_cli("fleet", "status").returncode, 0, "the exit code of fleet status")
    names = [cluster.create_session(f"s{index}", **SIZE)["host"] for index in range(6)]
    return f"{health} {elapsed:.0f} s after stall {round_count}; host-1 got {names.count('host-1')} of 6 sessions"


run_case(check_health, 900)
