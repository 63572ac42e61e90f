#!/usr/bin/env python3
"""The seal of a move that the cluster has given up must not block a restore with the right bucket.

Steps: take a backup, and move to a copy of the bucket. Return to the first bucket with --abandon-timeline, remove
that flag, and save "new". Lose the replicas, and restore the backup with the first bucket, which every node uses.
Expected: the recovery ends, and the rollback has "new".
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, SHORT_LEASE_FLAGS, Cluster, check_that, run_case
from harness.former_bucket_support import read_after_recovery
from harness.move_support import (
    get_recovery_error,
    get_timeline,
    move_bucket,
    restart_replica,
    stop_nodes,
)
from harness.recovery_support import HostSupervisor, start_restore, write_backup


def start_nodes(cluster, store_url, *first_replica_flags):
    for node in cluster.nodes[1:]:
        node.set_flag("--s3-endpoint", store_url)
        node.start_process(*(first_replica_flags if node is cluster.coordinators[0] else ()))
    for node in cluster.nodes[1:]:
        assert node.wait_until_ready(), f"{node.name} is not ready with store_url={store_url}"
    time.sleep(5)


def check_restore():
    cluster = Cluster(1, SHORT_LEASE_FLAGS)
    cluster.create_idle_session("work", b"old")
    backup_path = write_backup(cluster)
    store = move_bucket(cluster)
    timeline = get_timeline(cluster)
    stop_nodes([*cluster.nodes[1:], store])
    start_nodes(cluster, cluster.store.url, "--abandon-timeline", timeline)
    restart_replica(cluster.coordinators[0])
    cluster.write_disk(cluster.resume_session("work"), b"new", MIB)
    cluster.evict_session("work")
    time.sleep(2)

    HostSupervisor(cluster)
    start_restore(cluster, backup_path)
    data = read_after_recovery(cluster, 45)
    check_that(data == b"new", "the restore with the right bucket", f"{data} {get_recovery_error(cluster)}")


run_case(check_restore, 200)
