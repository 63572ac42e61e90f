#!/usr/bin/env python3
"""A change of a tenant with `--cell 2` must not last (cells.md: Requests to a router).

Steps: in a region of two cells, create tenant acme with `--cell 2`, and wait until cell 2 has undone that. Create acme
through the router. Then run `cell sync`, and build a public template.
Expected: acme and its key work in both cells, and both commands succeed.
With --delete acme exists in both cells, with a session in cell 1, and the request with `--cell 2` deletes it.
With --control the request with `--cell 2` is omitted.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import check_equal, check_that, run_case, wait_until
from harness.region_support import IS_CONTROL, SMALL_SIZES, Region, describe_result, hash_key


def check_tenant_change():
    region = Region(2)
    assert wait_until(lambda: region.call_api("GET", "cell", cell=2).status == 200, 30), "the router lacks cell 2"

    def get_tenant_status(cell):
        return region.call_api("GET", "tenants/acme", cell=cell).status

    if "--delete" in sys.argv:
        key = region.create_tenant("acme")
        assert region.call_api("POST", "sessions", {"id": "cell1-work", **SMALL_SIZES}, key).status == 201
        if not IS_CONTROL:
            print(f"delete in cell 2: {region.call_api('DELETE', 'tenants/acme', cell=2)}")
    else:
        if not IS_CONTROL:
            response = region.call_api("PUT", "tenants/acme", {}, cell=2)
            print(f"create in cell 2: {response}")
            assert wait_until(lambda: get_tenant_status(2) == 404, 30), "cell 2 still has acme after 30 s"
        response = region.call_api("PUT", "tenants/acme", {})
        check_that(response.status == 201, "the router creates acme", response)
        key = "1" * 40
        response = region.call_api("PUT", f"tenants/acme/keys/{hash_key(key)}", {})
        check_that(response.status == 201, "the router adds a key of acme", response)
    check_that(wait_until(lambda: get_tenant_status(2) == 200, 20), "cell 2 has acme within 20 s")
    result = region.synchronize_cells()
    check_that(result.returncode == 0, "cell sync succeeds", describe_result(result))
    for cell in (1, 2):
        response = region.call_api("POST", "sessions", {"id": f"cell{cell}-new", **SMALL_SIZES}, key)
        check_equal(response.status, 201, f"status of a create of acme in cell {cell}")
    result = region.try_template_build("public", b"public")
    check_that(result.returncode == 0, "the build of a public template succeeds", describe_result(result))
    response = region.call_api("POST", "sessions", {"id": "cell2-public", "template": "public"})
    check_that(response.status == 201, "cell 2 starts the public template", response)


run_case(check_tenant_change)
