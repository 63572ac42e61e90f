#!/usr/bin/env python3
"""A restore must not undo a delete whose tombstone can still arrive.

Steps: evict s1, and take a backup. Delete s1 while a proxy holds the tombstone's PUT and drops the deletes of objects.
Lose all replicas, and restore the backup.
Expected: s1 is deleted, because a tombstone is sent only after its delete is archived.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, check_equal, run_case, start_task, wait_until
from harness.clients_support import use_store_proxy
from harness.recovery_support import HostSupervisor, restore_backup, write_backup


def check_late_tombstone():
    cluster, delayed_puts = Cluster(1, coordinator_flags=SHORT_LEASE_FLAGS), []
    HostSupervisor(cluster)

    def delay_tombstone(head, body, forward):
        if head.startswith(b"PUT") and b"/tombstones/" in head:
            delayed_puts.append((head, body))
            return None
        return None if head.startswith((b"DELETE", b"POST")) else forward()

    for node in cluster.coordinators:
        use_store_proxy(cluster, node, delay_tombstone)
        node.set_flag("--s3-endpoint", cluster.store.url)
    cluster.create_idle_session("s1", b"old")
    backup_path = write_backup(cluster)
    start_task(cluster.call_api, "DELETE", "sessions/s1")
    assert wait_until(lambda: delayed_puts, 10), "the delete sent no tombstone"
    restore_backup(cluster, backup_path)
    check_equal(cluster.get_session("s1").get("dead_reason"), "deleted", "dead_reason after the restore")


run_case(check_late_tombstone)
