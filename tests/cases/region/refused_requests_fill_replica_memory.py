#!/usr/bin/env python3
"""Requests that change nothing must not exhaust the replicas (deploy.md: Sizing, whose memory depends only on hosts and
sessions; api.md: a 4xx applied nothing).

Steps: a tenant without any template, and with quotas of 0, sends 500 tag requests of 1 MB one after another. Each has a
wrong generation, and is refused. A follower is then restarted.
Expected: it has grown by less than 200 MiB, also after the restart. With --control each request has one tag.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case
from harness.region_support import IS_CONTROL, Endpoint, read_resident_mib


def check_refused_requests():
    cluster = Cluster(1)
    leader = cluster.get_leader()
    api, follower = Endpoint(cluster, leader), next(node for node in cluster.coordinators if node is not leader)
    key = api.create_tenant("acme", sessions=0, running_sessions=0, memory_bytes=0, snapshots=0)
    initial_mib = read_resident_mib(follower)
    body = {"tags": {f"{index:0128d}": None for index in range(1 if IS_CONTROL else 7400)}, "generation": 99}
    for _ in range(500):
        response = api.call_api("POST", "templates/missing/tags", body, key)
        assert 400 <= response.status < 500, response

    def check_growth(description):
        assert cluster.call_api("GET", "sessions", coordinator=follower).status == 200
        growth_mib = read_resident_mib(follower) - initial_mib
        file_mib = sum(path.stat().st_size for path in follower.data_directory.iterdir()) // MIB
        check_that(growth_mib < 200, description, f"{growth_mib} MiB more memory, {file_mib} MiB of files")

    check_growth("a follower has not grown")
    follower.stop_process()
    follower.start_process()
    assert follower.wait_until_ready(60), "the follower is not ready"
    check_growth("it has not grown after a restart")


run_case(check_refused_requests)
