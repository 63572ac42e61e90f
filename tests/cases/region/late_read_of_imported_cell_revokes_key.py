#!/usr/bin/env python3
"""`cell sync` gives an imported cell 1 the tenants and keys of the others (cells.md: Limits), and they must stay.

The fault model includes late messages.
Steps: take a backup of cell 1, and then add a key. Lose the replicas and the archive of cell 1, and import the backup.
Run `cell sync` while the network delays cell 1's replies to one read of the tenant's keys by cell 2's leader.
Expected: the key, which nobody has revoked, works in both cells.
With --tenant the whole tenant is created after the backup. With --control the replies arrive before `cell sync`.
"""

import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, check_equal, check_that, run_case
from harness.clients_support import HttpProxy, list_s3_keys, send_s3_request
from harness.recovery_support import HostSupervisor, allow_import, restore_backup, write_backup
from harness.region_support import IS_CONTROL, SMALL_SIZES, Region, describe_result, join_urls


def import_backup(cell, backup_path):
    """Delete the archive of only this cell, and import backup_path."""
    prefix = f"archive/{cell.call_api('GET', 'cluster').json['id']}/"
    for node in cell.coordinators:
        node.stop_process()
    for key in list_s3_keys(cell.store.port, cell.tokens["s3"], prefix):
        send_s3_request(cell.store.port, cell.tokens["s3"], "DELETE", key)
    allow_import(cell)
    restore_backup(cell, backup_path)


def check_late_read():
    region = Region(2, coordinator_flags=SHORT_LEASE_FLAGS)
    first = region.cells[0]
    HostSupervisor(first)
    armed_event, delayed_event, release_event = threading.Event(), threading.Event(), threading.Event()

    def handle_request(head, _body, forward):
        response = forward()
        if armed_event.is_set() and head.startswith(b"GET /v1/tenants/acme/keys"):
            delayed_event.set()
            release_event.wait(30)
        return response

    proxies = [HttpProxy(node.port, handle_request) for node in first.coordinators]
    result = first.run_cli("cell", "add", join_urls(proxies), *first.store_arguments)
    assert result.returncode == 0, describe_result(result)
    is_new_tenant = "--tenant" in sys.argv
    if not is_new_tenant:
        region.create_tenant("acme")
    backup_path = write_backup(first)
    key = region.create_tenant("acme") if is_new_tenant else region.create_key("acme")
    import_backup(first, backup_path)

    armed_event.set()
    assert delayed_event.wait(60), "cell 2 has not read the keys of acme within 60 s"
    start_time = time.monotonic()
    if IS_CONTROL:
        release_event.set()
        time.sleep(1)
    result = first.run_cli("cell", "sync", *first.store_arguments)
    release_event.set()
    print(f"delay: {time.monotonic() - start_time:.1f} s")
    assert result.returncode == 0, describe_result(result)
    time.sleep(12)
    for cell in (1, 2):
        response = region.call_api("POST", "sessions", {"id": f"cell{cell}-work", **SMALL_SIZES}, key)
        check_equal(response.status, 201, f"status of a create with the key in cell {cell}")
        check_equal(region.call_api("GET", "tenants/acme", cell=cell).status, 200, f"status of acme in cell {cell}")
    result = region.synchronize_cells()
    check_that(result.returncode == 0, "another cell sync succeeds", describe_result(result))


run_case(check_late_read, 240)
