#!/usr/bin/env python3
"""After an import, `cell sync` and then "create the later tenants, which get their sessions back" must work
(recovery.md: Without an archive), also if two cells are imported from backups of different ages.

Steps: take a backup of cell 1. Create tenant `late` with a saved session in cell 1, and take a backup of cell 2. Lose
the replicas and the archives of both, and import both backups. Run `cell sync`, create `late`, and add a key to it.
Expected: the key works in both cells, and a public template can be built.
With --control both backups precede the tenant.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, check_equal, check_that, run_case, wait_until
from harness.recovery_support import HostSupervisor, allow_import, delete_archive, restore_backup, write_backup
from harness.region_support import IS_CONTROL, SMALL_SIZES, Region, describe_result, hash_key


def check_imports():
    region = Region(2, coordinator_flags=SHORT_LEASE_FLAGS)
    first, second = region.cells
    backup_paths = [write_backup(cell) for cell in region.cells]
    region.create_tenant("late")
    first.create_idle_session("late~cell1-work", b"data", **SMALL_SIZES)
    if not IS_CONTROL:
        backup_paths[1] = write_backup(second, "later.bin")
    region.stop_cell(2)
    delete_archive(first)
    for cell, backup_path in zip(region.cells, backup_paths, strict=True):
        HostSupervisor(cell)
        allow_import(cell)
        restore_backup(cell, backup_path)
    assert wait_until(lambda: region.call_api("GET", "tenants").status == 200, 30), "the router serves no list"
    result = region.synchronize_cells()
    assert result.returncode == 0, describe_result(result)

    response, key = region.call_api("PUT", "tenants/late", {}), "1" * 40
    check_that(response.status in (200, 201), "tenant late is created again", response)
    region.call_api("PUT", f"tenants/late/keys/{hash_key(key)}", {})
    for cell in (1, 2):
        response = region.call_api("GET", "tenant", token=key, cell=cell)
        check_equal(response.status, 200, f"status of a request with the new key in cell {cell}")
    result = region.try_template_build("public", b"public")
    check_that(result.returncode == 0, "the build of a public template succeeds", describe_result(result))


run_case(check_imports, 240)
