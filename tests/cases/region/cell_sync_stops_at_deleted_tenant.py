#!/usr/bin/env python3
"""`cell sync` finishes a change that has not reached all cells (cells.md: Requests to a router).

Steps: the replicas of cell 2 are down while a tenant deletes its only template. They return, and the operator deletes
the tenant, which has nothing in the router's lists. That fails, and says to run `cell sync`.
Expected: `cell sync` succeeds, and no cell has the tenant. With --control no cell is down.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import check_equal, check_that, run_case
from harness.region_support import IS_CONTROL, Region, describe_result


def check_synchronization():
    region = Region(2)
    key = region.create_tenant("acme")
    region.build_template("app", b"build-1", "--tenant", "acme")
    if not IS_CONTROL:
        region.stop_cell(2)
    region.run_cli("template", "delete", "app", "--timeout", "3s", token=key)
    if not IS_CONTROL:
        region.restart_cell(2)
    assert not any(build["tags"] for build in region.call_api("GET", "templates").json["templates"])
    print(f"tenant delete: {describe_result(region.run_cli('tenant', 'delete', 'acme', '--timeout', '3s'))}")
    for attempt in (1, 2):
        result = region.synchronize_cells()
        check_that(result.returncode == 0, f"cell sync {attempt} succeeds", describe_result(result))
    statuses = [region.call_api("GET", "tenants/acme", cell=cell).status for cell in (1, 2)]
    check_equal(statuses, [404, 404], "status of the tenant in each cell")


run_case(check_synchronization)
