#!/usr/bin/env python3
"""The late tombstone of a delete that a restore has undone must not make the next restore delete the session.

Steps: evict s1, and take a backup. Delete s1 while a proxy delays the tombstone's PUT and drops the deletes of objects.
Lose all replicas before the client has an answer, and restore the backup. Resume s1, write `new`, and evict it. Deliver
the delayed PUT. Take a second backup and restore it.
Expected: either the first restore leaves s1 deleted, or s1 has `new` after the second.
With --control the PUT is never delivered.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, check_equal, run_case, start_task, wait_until
from harness.clients_support import use_store_proxy
from harness.leads_support import IS_CONTROL, resume_with_rollback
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
        proxy = use_store_proxy(cluster, node, delay_tombstone)
        node.set_flag("--s3-endpoint", cluster.store.url)
    cluster.create_idle_session("s1", b"old")
    backup_path = write_backup(cluster)
    deletion = start_task(cluster.call_api, "DELETE", "sessions/s1")
    assert wait_until(lambda: delayed_puts, 10), "the delete sent no tombstone"
    restore_backup(cluster, backup_path)
    assert deletion.result().status != 204, "the delete was acknowledged without its tombstone"
    if cluster.get_session("s1").get("dead_reason") == "deleted":
        return "the first restore left s1 deleted"
    cluster.write_disk(resume_with_rollback(cluster, "s1"), b"new")
    cluster.evict_session("s1")
    if not IS_CONTROL:
        print(f"the delayed PUT: {proxy.forward_request(*delayed_puts[0])[:15]!r}")

    restore_backup(cluster, write_backup(cluster, "second.bin"))
    session = cluster.get_session("s1")
    if session.get("rollback_required"):
        cluster.accept_rollback("s1")
    response = cluster.read_disk("s1", 3)
    check_equal(response.body, b"new", "the write that was saved after the first restore")
    return f"state={session.get('state')} dead_reason={session.get('dead_reason')}; read {response.status}"


run_case(check_late_tombstone)
