#!/usr/bin/env python3
"""An import must not revive a named snapshot whose delete was repeated after a store outage.

Steps: take a backup, name a snapshot of a session, and delete the session. Delete the name during a store outage, which
gives 503. Repeat that request after the outage, and wait until the data is collected. Lose the replicas and the
archive, and import the backup.
Expected: the name does not exist.
With --control there is no outage.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, SHORT_LEASE_FLAGS, Cluster, check_equal, run_case, wait_until
from harness.operator_support import IS_CONTROL
from harness.recovery_support import HostSupervisor, delete_archive, restore_backup, write_backup


def check_import():
    cluster = Cluster(1, SHORT_LEASE_FLAGS)
    HostSupervisor(cluster)
    cluster.create_idle_session("parent", b"data", memory_bytes=MIB, disk_bytes=MIB)
    backup_path = write_backup(cluster)
    response = cluster.send_command("parent", "snapshots", {"name": "named"})
    assert response.status == 201, f"the snapshot: {response}"
    response = cluster.call_api("DELETE", "sessions/parent")
    assert response.status == 204, f"the delete of the session: {response}"
    if not IS_CONTROL:
        cluster.set_store_profile(error_probability=1.0)
        response = cluster.call_api("DELETE", "snapshots/named", timeout=60)
        assert response.status == 503, f"the delete during the outage: {response}"
        print(f"the delete during the outage: {response}")
        cluster.set_store_profile()
    status = wait_until(lambda: {cluster.call_api("DELETE", "snapshots/named").status} & {204, 404}, 60, 1)
    assert status, "the delete is not confirmed after 60 s"
    assert wait_until(lambda: not cluster.list_objects(".pack"), 60), "the packs are not collected after 60 s"
    delete_archive(cluster)
    restore_backup(cluster, backup_path)
    check_equal(cluster.call_api("GET", "snapshots/named").status, 404, f"the name after a delete with {status}")
    response = cluster.call_api("POST", "sessions", {"id": "child", "snapshot": "named"}, 60)
    return f"a create from the name gives {response}"


run_case(check_import, timeout=300)
