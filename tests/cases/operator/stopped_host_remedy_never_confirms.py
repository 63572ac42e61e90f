#!/usr/bin/env python3
"""A host that has been off since before an --abandon-timeline must not block the confirmation after a restore.

Steps: stop the only host, lose the bucket, bind an empty one with --abandon-timeline, and take a backup. Restore it
with the right bucket while the host is stopped. Start the host after the recovery.
Expected: a create succeeds. With --control the host runs for 3 s before the backup.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, check_that, run_case, wait_until
from harness.move_support import get_store_id, open_timeline, start_empty_store, stop_nodes
from harness.recovery_support import start_restore, wait_for_recovery, write_backup


def check_restore():
    cluster = Cluster(1, SHORT_LEASE_FLAGS)
    cluster.create_idle_session("work", b"old")
    time.sleep(2)
    host, first_id = cluster.hosts["host-1"], get_store_id(cluster)
    stop_nodes(cluster.nodes[1:])
    store = start_empty_store(cluster)
    for node in cluster.nodes[1:]:
        node.set_flag("--s3-endpoint", store.url)
    for node in cluster.coordinators:
        node.start_process()
    open_timeline(cluster, is_sealed=False)
    assert wait_until(lambda: get_store_id(cluster) not in (None, first_id), 30), "the empty store is not bound"
    if "--control" in sys.argv:
        host.start_process()
        time.sleep(3)
        stop_nodes([host])
    start_restore(cluster, write_backup(cluster))
    wait_for_recovery(cluster, lost_hosts=[host.name])
    host.start_process()
    assert host.wait_until_ready(), "the host is not ready"

    def create():
        return cluster.call_api("POST", "sessions", {"id": "new"})

    check_that(wait_until(lambda: create().status in (200, 201), 40, 1), "a create succeeds in 40 s", create().body)


run_case(check_restore)
