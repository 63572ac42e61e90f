#!/usr/bin/env python3
"""A recovery that has not loaded its state must not report that the cluster has no templates and no hosts.

Steps: build a template. Lose the replicas, and start them with --restore-cluster while the store fails.
Expected: `GET /v1/templates` and `GET /v1/hosts` give 503 or the confirmed items, as the other lists do.
With --control the store works, and the requests follow the recovery.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, check_that, run_case, wait_until
from harness.operations_support import erase_replicas
from harness.recovery_support import HostSupervisor, get_problems, wait_for_recovery
from harness.region_support import IS_CONTROL, Endpoint


def check_lists():
    cluster = Cluster(1, SHORT_LEASE_FLAGS)
    HostSupervisor(cluster)
    Endpoint(cluster, cluster.coordinators[0]).build_template("base", b"image")
    cluster_id = cluster.call_api("GET", "cluster").json["id"]
    erase_replicas(cluster)
    if not IS_CONTROL:
        cluster.set_store_profile(error_probability=1.0)
    for node in cluster.coordinators:
        node.start_process("--restore-cluster", cluster_id)
    if IS_CONTROL:
        wait_for_recovery(cluster)
    else:
        is_waiting = wait_until(lambda: "cannot access" in (get_problems(cluster) or {}).get("recovering", ""), 60)
        assert is_waiting, f"the recovery does not wait for the store: {get_problems(cluster)}"
    for name in ("templates", "hosts"):
        response = cluster.call_api("GET", name)
        check_that(response.status == 503 or len(response.json.get(name, [])) == 1, f"GET /v1/{name}", response)


run_case(check_lists)
