#!/usr/bin/env python3
"""A revocation reaches all cells before its reply, or gives 503 (cells.md: Requests to a router), and a recovery keeps
every confirmed revocation (recovery.md).

Steps: the replicas of cell 2 lose their disks and restart, so they form a new cluster at the same URLs, to which the
router forwards no request. A key is revoked through the router. Cell 2 is then recovered from its archive.
Expected: the revocation fails, or else the key opens nothing after the recovery.
With --control the replicas stay down until the recovery.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import check_that, run_case, wait_until
from harness.region_support import IS_CONTROL, SMALL_SIZES, Region, describe_result, hash_key


def check_revocation():
    region = Region(2)
    key, cell = region.create_tenant("acme"), region.cells[1]
    assert region.call_api("POST", "sessions", {"id": "cell2-a", **SMALL_SIZES}, key).status == 201
    cluster_id = cell.call_api("GET", "cluster").json["id"]

    def erase_replicas():
        for node in cell.coordinators:
            node.stop_process()
        for node in cell.coordinators:
            node.erase_data()

    erase_replicas()
    if not IS_CONTROL:
        for node in cell.coordinators:
            node.start_process()
        assert all(node.wait_until_ready() for node in cell.coordinators), "no new cluster has formed"
    print(f"a request for cell 2: {region.call_api('GET', 'sessions/cell2-a', token=key)}")
    result = region.run_cli("tenant", "revoke-key", "acme", hash_key(key), "--timeout", "5s")
    print(f"revoke-key: {describe_result(result)}{result.stdout.strip()}")

    erase_replicas()
    for node in cell.coordinators:
        node.start_process("--restore-cluster", cluster_id)

    def is_cell_recovered():
        if not cell.hosts["host-1"].is_running():
            cell.hosts["host-1"].start_process()
        return region.call_api("GET", "sessions/acme~cell2-a").status == 200

    assert wait_until(is_cell_recovered, 60, 0.5), "cell 2 has not recovered"
    response = region.call_api("GET", "sessions/cell2-a", token=key)
    check_that(result.returncode != 0 or response.status == 401, "a confirmed revocation holds in cell 2", response)


run_case(check_revocation)
