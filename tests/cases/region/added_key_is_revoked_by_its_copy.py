#!/usr/bin/env python3
"""A 201 for a new key means that the key works; a revoked key gets 409 (deploy.md: Keys).

Steps: in a region of two cells, add a key with `--cell 2`, and wait until cell 2 has undone that. Add the same key
through the router.
Expected: the request is refused, or the key works in both cells.
With --control the request with `--cell 2` is omitted.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import check_that, run_case, wait_until
from harness.region_support import IS_CONTROL, Region, hash_key


def check_added_key():
    region, key = Region(2), os.urandom(20).hex()
    region.create_tenant("acme")
    key_path = f"tenants/acme/keys/{hash_key(key)}"

    def get_key_status(cell):
        return region.call_api("GET", "tenant", token=key, cell=cell).status

    if not IS_CONTROL:
        response = region.call_api("PUT", key_path, {}, cell=2)
        assert response.status == 201, f"add the key in cell 2: {response}"
        assert wait_until(lambda: get_key_status(2) == 401, 30), "cell 2 still has the key after 30 s"
    status = region.call_api("PUT", key_path, {}).status
    key_statuses = [get_key_status(cell) for cell in (1, 2)]
    check_that(status == 409 or key_statuses == [200, 200], "the key is refused, or works in both cells")
    return f"add {status}; requests with the key {key_statuses}"


run_case(check_added_key)
