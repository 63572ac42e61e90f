#!/usr/bin/env python3
"""`cell sync` confirms the suspended keys that an unaffected cell knows (recovery.md: Suspended keys).

Steps: in a region of two cells with a key, take a backup of cell 1 and move it to a new bucket. Lose that bucket, and
import the backup from the former one while the host is off. Run `cell sync`, start the host, restart the replicas with
--abandon-timeline as a create's 503 then asks, and run `cell sync` again.
Expected: cell 2 accepts the key throughout, and both do at the end. With --control the import has the flag at once.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, check_equal, run_case, wait_until
from harness.move_support import get_timeline, move_bucket, stop_nodes
from harness.recovery_support import HostSupervisor, delete_archive, restore_backup, write_backup
from harness.region_support import IS_CONTROL, SMALL_SIZES, Region, describe_result


def check_keys():
    region = Region(2, coordinator_flags=SHORT_LEASE_FLAGS)
    first, key = region.cells[0], region.create_tenant("acme")
    backup_path = write_backup(first)
    new_store = move_bucket(first)
    flags = ["--abandon-timeline", get_timeline(first)]
    stop_nodes([*first.nodes[1:], new_store])
    for node in first.nodes[1:]:
        node.set_flag("--s3-endpoint", first.store.url)
    for node in first.coordinators if IS_CONTROL else []:
        node.arguments += flags
    region.stop_cell(2)
    delete_archive(first)
    for node in region.cells[1].coordinators:
        node.start_process()
    restore_backup(first, backup_path, excluded_hosts=first.hosts)

    def synchronize_cells():
        result = region.synchronize_cells()
        assert result.returncode == 0, describe_result(result)

    def create_session():
        response = first.call_api("POST", "sessions", {"id": "cell1-s1", **SMALL_SIZES})
        print(response)
        return response.status in (200, 201)

    def is_key_suspended():
        response = first.call_api("GET", "tenants/acme/keys")
        return response.status == 200 and response.json.get("suspended_keys")

    def list_statuses():
        return [region.call_api("GET", "tenant", token=key, cell=cell).status for cell in (1, 2)]

    synchronize_cells()
    HostSupervisor(first)
    if not IS_CONTROL:
        assert not wait_until(create_session, 8, 2), "a create succeeds in the former bucket"
        for node in first.coordinators:
            node.stop_process(signal.SIGTERM)
            node.start_process(*flags)
            assert node.wait_until_ready(), f"{node.name} is not ready"
    assert IS_CONTROL or wait_until(is_key_suspended, 40), "the key is not suspended after --abandon-timeline"
    time.sleep(12)
    check_equal(list_statuses()[1], 200, "the key's status in cell 2")
    synchronize_cells()
    assert wait_until(create_session, 40, 2), "no create succeeds after cell sync"
    check_equal(list_statuses(), [200, 200], "the key's statuses after cell sync")


run_case(check_keys, 300)
