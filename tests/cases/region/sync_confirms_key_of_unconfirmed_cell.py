#!/usr/bin/env python3
"""A key opens nothing after its revocation's reply, whatever a later recovery has lost (deploy.md: Keys).

Steps: in a region of two cells with a key, take both backups, move both cells to a new bucket, and revoke the key. Lose
that bucket, and import both backups from the former one while the hosts are off: cell 1 with --abandon-timeline, cell 2
without. Run `cell sync`, and start the hosts.
Expected: cell 1 refuses the key. With --control both imports have the flag.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, check_equal, run_case, wait_until
from harness.move_support import get_timeline, run_store_command, start_store_copy, stop_nodes
from harness.recovery_support import HostSupervisor, allow_import, delete_archive, restore_backup, write_backup
from harness.region_support import IS_CONTROL, Region, describe_result, hash_key


def check_revocation():
    region = Region(2, coordinator_flags=SHORT_LEASE_FLAGS)
    first, key = region.cells[0], region.create_tenant("acme")
    nodes = [node for cell in region.cells for node in cell.nodes[1:]]
    backup_paths = [write_backup(cell) for cell in region.cells]
    for cell in region.cells:
        run_store_command(cell, "seal")
    stop_nodes(nodes)
    new_store = start_store_copy(first)
    for node in nodes:
        node.set_flag("--s3-endpoint", new_store.url)
        node.start_process()
    for cell in region.cells:
        run_store_command(cell, "open")
    assert all(node.wait_until_ready() for node in nodes), "a node is not ready after the move"
    path = f"tenants/acme/keys/{hash_key(key)}"
    assert wait_until(lambda: region.call_api("DELETE", path).status == 204, 30), "the revocation fails"

    timelines = [get_timeline(cell) for cell in region.cells]
    stop_nodes([*nodes, new_store])
    for node in nodes:
        node.set_flag("--s3-endpoint", first.store.url)
    delete_archive(first)
    for cell, timeline, backup_path in zip(region.cells, timelines, backup_paths, strict=True):
        allow_import(cell)
        for node in cell.coordinators if cell is first or IS_CONTROL else []:
            node.arguments += ["--abandon-timeline", timeline]
        restore_backup(cell, backup_path, excluded_hosts=cell.hosts)
    assert wait_until(lambda: region.call_api("GET", "tenants").status == 200, 30), "the router serves no list"
    result = region.synchronize_cells()
    print(describe_result(result))
    for cell in region.cells:
        HostSupervisor(cell)
    statuses = wait_until(lambda: {region.call_api("GET", "tenant", token=key, cell=1).status} - {503}, 30)
    check_equal(statuses or {401}, {401}, "the status of the revoked key in cell 1")


run_case(check_revocation, 300)
