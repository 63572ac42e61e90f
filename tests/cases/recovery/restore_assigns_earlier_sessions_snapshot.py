#!/usr/bin/env python3
"""A restore must not give a session the snapshot of an earlier session that had the same id.

Steps: take backup A. Create s1 on host-1, write `earlier`, and evict it while host-1 is cut off from the store. Cut it
off from the replicas too, and restore A, so s1 does not exist. Create s1 again on host-2, and write `later`. Let
host-1 reach the store, so its upload ends. Take backup B, which has the new s1. Kill host-2 with its VM, and restore B.
The archived log is deleted before each restore, which therefore searches the store.
Expected: the new s1 was never saved, so it is `dead`. It must not return `earlier`.
With --control host-1's upload never ends.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, check_that, run_case, wait_until
from harness.leads_support import IS_CONTROL
from harness.recovery_support import HostSupervisor, delete_archive, restore_backup, write_backup


def check_earlier_snapshot():
    cluster = Cluster(3, coordinator_flags=SHORT_LEASE_FLAGS, proxy_nodes=True, proxy_store=True)
    supervisor, host = HostSupervisor(cluster), cluster.hosts["host-1"]
    backup_path = write_backup(cluster)
    with cluster.exclude_host("host-2"), cluster.exclude_host("host-3"):
        cluster.create_session("s1", b"earlier", metadata={"user": "first"})
    host.store_proxy.is_blocked = True
    cluster.send_command("s1", "evict")
    time.sleep(1)
    for proxy in host.proxies:
        proxy.is_blocked = True
    delete_archive(cluster)
    restore_backup(cluster, backup_path, excluded_hosts=["host-1"])
    with cluster.exclude_host("host-3"):
        cluster.create_session("s1", b"later", metadata={"user": "second"})
    if not IS_CONTROL:
        host.store_proxy.is_blocked = False
        assert wait_until(lambda: cluster.list_objects(".manifest"), 40), "host-1's upload did not end"
    backup_path = write_backup(cluster, "b.bin")
    supervisor.excluded.add("host-2")
    cluster.hosts["host-2"].crash_host()
    delete_archive(cluster)
    restore_backup(cluster, backup_path, excluded_hosts=["host-1", "host-2"])

    session = cluster.get_session("s1")
    cluster.accept_rollback("s1")
    response = cluster.read_disk("s1", 7)
    check_that(response.body != b"earlier", "s1 does not have the earlier session's data", response)
    return (
        f"s1 with metadata {session['metadata']} was {session['state']}; read {response.status} {response.body[:7]!r}"
    )


run_case(check_earlier_snapshot)
