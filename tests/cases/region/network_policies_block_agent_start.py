#!/usr/bin/env python3
"""One tenant's valid network policies must not take a host from other tenants (deploy.md: Names and isolation;
architecture.md: VM processes, "VMs outlive their agent").

Steps: a host has --max-vms 300. Tenant a creates a session with a policy at the documented limits, and forks it 269
times. Tenant b writes to its session on the same host. The agent restarts after SIGTERM.
Expected: the agent is ready within 30 s, and b reads its data. With --control a's sessions have no policy.
"""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case, wait_until
from harness.region_support import IS_CONTROL, SMALL_SIZES, Endpoint, create_largest_policy


def check_agent_restart():
    cluster = Cluster(1, host_flags="--max-vms 300")
    api, host = Endpoint(cluster, cluster.coordinators[0]), cluster.hosts["host-1"]
    key_a, key_b = api.create_tenant("a"), api.create_tenant("b")
    network = {} if IS_CONTROL else create_largest_policy()
    response = api.call_api("POST", "sessions", {"id": "parent", "network": network, **SMALL_SIZES}, key_a)
    assert response.status == 201, response
    response = api.call_api("POST", "sessions/parent/fork", {"ids": [f"fork-{index}" for index in range(269)]}, key_a)
    assert response.status == 201 and not response.json["start_errors"], response
    assert api.call_api("POST", "sessions", {"id": "s1", **SMALL_SIZES}, key_b).status == 201
    assert api.call_api("PUT", "sessions/s1/guest/disk?offset=0", b"hello", key_b).status == 200

    host.stop_process(signal.SIGTERM)
    host.start_process()
    check_that(host.wait_until_ready(30), "the agent is ready", host.log_path.read_text().splitlines()[-1])
    wait_until(lambda: api.read_disk("s1", 5, key_b).status == 200, 5)
    response = api.read_disk("s1", 5, key_b)
    check_that(response.body == b"hello", "tenant b reads its session", response)


run_case(check_agent_restart)
