#!/usr/bin/env python3
"""A rollback after a restore must succeed on a slow store, also if the session's listing has several pages.

Steps: checkpoint a session until it has over 1,000 objects, while the store denies batch deletes. A session with 8 GiB
of data has as many without that fault. Restore a backup, set the store's get_latency to 6 s, and accept the rollback
up to three times.
The archived log is deleted before the restore, which therefore searches the store.
Expected: the rollback succeeds, as it does for a smaller session (slow_store_refuses_deletes).
With --control the session has about 100 objects.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_equal, run_case
from harness.clients_support import HttpProxy
from harness.known_support import ACCESS_DENIED
from harness.move_support import change_store_address
from harness.operator_support import IS_CONTROL
from harness.recovery_support import HostSupervisor, delete_archive, restore_backup, write_backup


def deny_batch_deletes(head, _body, forward):
    return ACCESS_DENIED if head.startswith(b"POST") else forward()


def check_rollback():
    cluster = Cluster(1, "--suspect-timeout 5s --lease-duration 12s")
    proxy = HttpProxy(cluster.store.port, deny_batch_deletes)
    change_store_address(cluster, proxy.url)
    session = cluster.create_session("large", memory_bytes=MIB, disk_bytes=MIB)
    for index in range(50 if IS_CONTROL else 520):
        cluster.write_disk(session, b"%4d" % index)
        cluster.checkpoint_session("large")
    cluster.evict_session("large")
    for node in cluster.coordinators:
        node.set_flag("--s3-endpoint", cluster.store.url)
    HostSupervisor(cluster)
    backup_path = write_backup(cluster)
    delete_archive(cluster)
    restore_backup(cluster, backup_path)
    object_count = len(cluster.list_objects("large"))
    assert IS_CONTROL or object_count > 1010, f"object_count={object_count} fits one page"
    cluster.set_store_profile(get_latency="6s")
    for _ in range(3):
        body = {"allow_rollback": True, "epoch": cluster.get_session("large")["epoch"]}
        if (response := cluster.send_command("large", "resume", body, timeout=150)).status != 503:
            break
    check_equal(response.status, 200, "the status of the rollback")
    return f"{object_count} objects; rollback: {response.status} {response.json.get('message', '')}"


run_case(check_rollback, 600)
