#!/usr/bin/env python3
"""An import must keep a named snapshot whose existence the cluster has reported (recovery.md#without-an-archive).

Steps: save a session and take a backup. Name a snapshot of it while a proxy resets the replicas' PUTs of its record,
which gives 503. After that fault, read the snapshot, and repeat the request without a `request_id`, which gives 409.
After 10 s lose the replicas and the archive, and import the backup.
Expected: the snapshot exists.
With --control no PUT is reset.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, SHORT_LEASE_FLAGS, Cluster, check_equal, run_case, wait_until
from harness.operator_support import IS_CONTROL
from harness.recovery_support import (
    HostSupervisor,
    delete_archive,
    restore_backup,
    route_replicas_through_store_proxy,
    write_backup,
)


def reset_record_put(chunk):
    if chunk.startswith(b"PUT") and b"/catalog/" in chunk.partition(b"\r\n")[0]:
        raise ConnectionResetError


def check_import():
    cluster = Cluster(1, SHORT_LEASE_FLAGS)
    HostSupervisor(cluster)
    store_proxy = route_replicas_through_store_proxy(cluster)
    cluster.create_idle_session("parent", b"data", memory_bytes=MIB, disk_bytes=MIB)
    backup_path = write_backup(cluster)
    store_proxy.request_observer = None if IS_CONTROL else reset_record_put
    response = cluster.send_command("parent", "snapshots", {"name": "named"}, timeout=60)
    assert response.status == (201 if IS_CONTROL else 503), f"the first request: {response}"
    print(f"the first request: {response}")
    store_proxy.request_observer = None
    assert wait_until(lambda: cluster.call_api("GET", "snapshots/named").status == 200, 60), "no snapshot after 60 s"
    response = cluster.send_command("parent", "snapshots", {"name": "named"})
    assert response.status == 409, f"the repeated request: {response}"
    time.sleep(10)
    delete_archive(cluster)
    restore_backup(cluster, backup_path)
    status = cluster.call_api("GET", "snapshots/named").status
    check_equal(status, 200, "the status of the snapshot after the import")
    return f"the snapshot has status {status} after the import"


run_case(check_import, 240)
