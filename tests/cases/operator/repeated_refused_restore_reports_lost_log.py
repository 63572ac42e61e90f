#!/usr/bin/env python3
"""A restore with the right bucket must succeed after two refused restores with the former bucket.

Steps: take a backup, move the bucket, and save "new". Restore the backup twice with the former bucket on the replicas,
which the hosts refuse to confirm, and then with the right bucket.
Expected: the rollback has the saved write.
--control restores once with the former bucket. --remedy restores twice with the right one.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, SHORT_LEASE_FLAGS, Cluster, check_equal, check_that, run_case, wait_until
from harness.move_support import move_bucket
from harness.recovery_support import HostSupervisor, start_restore, write_backup


def check_restore():
    cluster = Cluster(2, SHORT_LEASE_FLAGS)
    cluster.create_idle_session("work", b"old")
    backup_path = write_backup(cluster)
    new_store = move_bucket(cluster)
    cluster.write_disk(cluster.resume_session("work"), b"new", MIB)
    cluster.evict_session("work")

    HostSupervisor(cluster)
    former_count, new_count = 1 if "--control" in sys.argv else 2, 2 if "--remedy" in sys.argv else 1
    for store in [cluster.store] * former_count + [new_store] * new_count:
        for node in cluster.coordinators:
            node.set_flag("--s3-endpoint", store.url)
        start_restore(cluster, backup_path)
        is_ready = cluster.coordinators[0].wait_until_ready(20)
        assert store is new_store or not is_ready, "the former bucket is confirmed"
    is_accepted = wait_until(lambda: cluster.accept_rollback("work").status == 200, 20, 1)
    if check_that(is_accepted, "the rollback succeeds", cluster.accept_rollback("work")):
        check_equal(cluster.read_disk("work", 3, MIB).body, b"new", "the saved write")


run_case(check_restore, 200)
