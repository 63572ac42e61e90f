#!/usr/bin/env python3
"""`--abandon-timeline` must finish the restore of a backup of release 9804ebf.

Steps: take a backup with RELEASED_PROGRAM, upgrade, and write to a running session. Lose the bucket and the replicas.
Restore the backup into an empty bucket with --abandon-timeline.
Expected: the recovery ends, and the session continues from its VM. --control takes the backup after the upgrade.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, check_equal, check_that, run_case, wait_until
from harness.move_support import abandon_bucket, get_recovery_error, get_timeline, start_empty_store, stop_nodes
from harness.operator_support import install_binary
from harness.recovery_support import HostSupervisor, start_restore, write_backup
from harness.runner import BINARY


def check_restore():
    install_binary(os.environ["RELEASED_PROGRAM"])
    cluster = Cluster(2, SHORT_LEASE_FLAGS)
    cluster.create_idle_session("work", b"old")
    backup_path = write_backup(cluster)
    stop_nodes(cluster.nodes[1:])
    install_binary(BINARY)
    for node in cluster.nodes[1:]:
        node.start_process()
    assert all(node.wait_until_ready() for node in cluster.nodes[1:]), "the upgrade has failed"
    cluster.create_session("live", b"live")
    time.sleep(3)
    if "--control" in sys.argv:
        backup_path = write_backup(cluster, "later.bin")
    abandon_bucket(cluster, get_timeline(cluster), cluster.coordinators)
    stop_nodes(cluster.nodes[1:], 9)
    store = start_empty_store(cluster)
    for node in cluster.nodes[1:]:
        node.set_flag("--s3-endpoint", store.url)
    start_restore(cluster, backup_path)
    HostSupervisor(cluster)
    if check_that(
        cluster.coordinators[0].wait_until_ready(60), "the recovery ends in 60 s", get_recovery_error(cluster)
    ):
        check_that(wait_until(lambda: cluster.accept_rollback("live").status == 200, 20, 1), "the rollback succeeds")
        check_equal(cluster.read_disk("live", 4).body, b"live", "the write in the surviving VM")


run_case(check_restore)
