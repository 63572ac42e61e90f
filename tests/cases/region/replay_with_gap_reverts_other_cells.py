#!/usr/bin/env python3
"""A recovery with --abandon-timeline gives up "what only that bucket has" (recovery.md), not what other cells have.

Steps: in a region of two cells, move cell 1 to a new bucket. Through the router, create tenant `late`, add a key to
acme, lower acme's quota, and delete tenant `former`. Lose the new bucket and the replicas of cell 1, recover cell 1
from the former bucket with --abandon-timeline, and run `cell sync`.
Expected: `cell sync` succeeds, and both cells have all four changes, as they do after an import.
With --control the changes precede the move.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, check_equal, check_that, run_case
from harness.move_support import get_timeline, move_bucket
from harness.operations_support import erase_replicas, recover_cluster
from harness.recovery_support import HostSupervisor
from harness.region_support import IS_CONTROL, Region, describe_result


def change_tenants(region):
    keys = {"late": region.create_tenant("late"), "acme": region.create_key("acme")}
    assert region.call_api("PUT", "tenants/acme", {"quotas": {"sessions": 1}}).status == 200
    assert region.call_api("DELETE", "tenants/former").status == 204
    return keys


def check_replay():
    region = Region(2, coordinator_flags=SHORT_LEASE_FLAGS)
    first = region.cells[0]
    region.create_tenant("acme", sessions=100)
    region.create_tenant("former")
    cluster_id = first.call_api("GET", "cluster").json["id"]
    keys = change_tenants(region) if IS_CONTROL else None
    new_store = move_bucket(first)
    keys = keys or change_tenants(region)

    lost_timeline = get_timeline(first)
    erase_replicas(first)
    new_store.stop_process()
    first.hosts["host-1"].stop_process()
    for node in first.nodes[1:]:
        node.set_flag("--s3-endpoint", first.store.url)
    for node in first.coordinators:
        node.arguments += ["--abandon-timeline", lost_timeline]
    HostSupervisor(first)
    recover_cluster(first, cluster_id)
    result = region.synchronize_cells()
    check_that(result.returncode == 0, "cell sync succeeds", describe_result(result))
    time.sleep(12)
    for cell in (1, 2):
        for name, key in keys.items():
            response = region.call_api("GET", "tenant", token=key, cell=cell)
            check_equal(response.status, 200, f"status of a request with the later key of {name} in cell {cell}")
        quotas = region.call_api("GET", "tenants/acme", cell=cell).json["quotas"]
        check_equal(quotas["sessions"], 1, f"session quota of acme in cell {cell}")
        for name, expected in (("late", 200), ("former", 404)):
            response = region.call_api("GET", f"tenants/{name}", cell=cell)
            check_equal(response.status, expected, f"status of tenant {name} in cell {cell}")


run_case(check_replay, 240)
