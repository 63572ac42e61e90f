#!/usr/bin/env python3
"""A tenant that has a session must not be deleted (deploy.md: Tenant routes), and a later tenant of its name must not
reach that session (deploy.md: Names and isolation).

Steps: in a region of two cells, a tenant's create in cell 2 and the operator's delete of that tenant are sent to the
router at the same time, for up to 100 tenants. There is no fault.
Expected: if the create succeeds, the tenant still exists. `cell sync` succeeds, and a new tenant of the name has no
session. With --control each create returns before the delete is sent.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import check_that, run_case, start_task
from harness.region_support import IS_CONTROL, SMALL_SIZES, Region, describe_result


def check_concurrent_delete():
    region = Region(2, host_flags="--max-vms 128")

    def create_session(key, delay):
        time.sleep(delay)
        return region.call_api(
            "POST", "sessions", {"id": "cell2-s", "metadata": {"owner": "former"}, **SMALL_SIZES}, key
        )

    for attempt in range(100):
        name = f"tenant-{attempt}"
        create = start_task(create_session, region.create_tenant(name), attempt % 20 * 0.0005)
        if IS_CONTROL:
            create.result()
        delete = region.call_api("DELETE", f"tenants/{name}")
        if create.result().status == 201 and region.call_api("GET", f"tenants/{name}").status == 404:
            break
    else:
        return "no tenant with a session was deleted in 100 attempts"
    check_that(False, f"attempt {attempt + 1}: the create got 201, and the tenant is gone", delete)
    result = region.synchronize_cells()
    check_that(result.returncode == 0, "cell sync succeeds", describe_result(result))
    response = region.call_api("GET", "sessions/cell2-s", token=region.create_tenant(name))
    actual = (response.status, response.json.get("metadata"), "binding" in response.json)
    check_that(response.status == 404, "a new tenant of the name gets no status, metadata or binding of it", actual)


run_case(check_concurrent_delete)
