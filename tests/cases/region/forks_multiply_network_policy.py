#!/usr/bin/env python3
"""One tenant's idle forks must neither exhaust the replicas' memory nor break the operator's list (deploy.md: Sizing,
0.4 KiB per idle session; Names and isolation).

Steps: a tenant creates a session with a network policy at the documented limits, and sends two requests of 12 KB, each
for 1,000 idle forks.
Expected: a follower grows by less than 50 MiB, and the operator's `session list` succeeds.
With --control the session has no policy.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case
from harness.region_support import (
    IS_CONTROL,
    SMALL_SIZES,
    Endpoint,
    create_largest_policy,
    describe_result,
    read_resident_mib,
)


def check_forked_policies():
    cluster = Cluster(1)
    leader = cluster.get_leader()
    api, follower = Endpoint(cluster, leader), next(node for node in cluster.coordinators if node is not leader)
    key = api.create_tenant("acme")
    network = {} if IS_CONTROL else create_largest_policy()
    assert api.call_api("POST", "sessions", {"id": "parent", "network": network, **SMALL_SIZES}, key).status == 201
    initial_mib = read_resident_mib(follower)
    for call in range(2):
        body = {"ids": [f"f{call}-{index}" for index in range(1000)], "idle": True}
        assert api.call_api("POST", "sessions/parent/fork", body, key).status == 201
    assert cluster.call_api("GET", "sessions/acme~f1-999", coordinator=follower).status == 200
    growth_mib = read_resident_mib(follower) - initial_mib
    check_that(growth_mib < 50, "2,000 idle forks take less than 50 MiB on a follower", f"{growth_mib} MiB")
    result = api.run_cli("session", "list", "--timeout", "10s")
    check_that(result.returncode == 0, "the operator lists the sessions", describe_result(result))


run_case(check_forked_policies)
