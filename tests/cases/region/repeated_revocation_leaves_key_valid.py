#!/usr/bin/env python3
"""A repeat of `tenant revoke-key` must finish a revocation that missed a cell (cells.md: Requests to a router).

Steps: the replicas of cell 2 are down during `tenant revoke-key`, which exits with 3. They return, and the same
command is repeated.
Expected: the key opens nothing. With --control no cell is down.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import check_equal, check_that, run_case
from harness.region_support import IS_CONTROL, SMALL_SIZES, Region, describe_result, hash_key


def check_repeated_revocation():
    region = Region(2)
    key = region.create_tenant("acme")
    assert region.call_api("POST", "sessions", {"id": "cell2-a", **SMALL_SIZES}, key).status == 201
    assert region.call_api("PUT", "sessions/cell2-a/guest/disk?offset=0", b"secret", key).status == 200
    command = ("tenant", "revoke-key", "acme", hash_key(key), "--timeout", "5s")
    if not IS_CONTROL:
        region.stop_cell(2)
        result = region.run_cli(*command)
        print(f"first attempt: {describe_result(result)}")
        assert result.returncode == 3, describe_result(result)
        region.restart_cell(2)
    print(f"with all cells up: {describe_result(region.run_cli(*command))}")
    print(f"keys that the router lists: {region.call_api('GET', 'tenants/acme/keys').json}")
    response = region.read_disk("cell2-a", 6, key)
    check_that(response.status == 401, "a read with the key gets 401", response)
    response = region.call_api("POST", "sessions", {"id": "cell2-b", **SMALL_SIZES}, key)
    check_equal(response.status, 401, "status of a create with the key")


run_case(check_repeated_revocation)
