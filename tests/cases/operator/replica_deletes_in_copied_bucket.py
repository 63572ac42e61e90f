#!/usr/bin/env python3
"""A replica that has a copy of the bucket must not acknowledge a delete whose tombstone is only in the copy.

Steps: save a session and take a backup. Copy all objects to a second store, and restart one replica with its endpoint.
Send it a delete while the original store fails, and repeat that on another replica after the repair unless it gave 204.
Restore the backup with the original store.
Expected: a session that was "deleted, with a 204" stays deleted.
With --control the replica keeps its endpoint.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, check_equal, run_case
from harness.move_support import restart_replica, start_store_copy
from harness.recovery_support import HostSupervisor, restore_backup, write_backup


def check_delete():
    cluster = Cluster(1, SHORT_LEASE_FLAGS)
    replica = cluster.coordinators[2]
    cluster.create_idle_session("work", b"old")
    backup_path = write_backup(cluster)
    if "--control" not in sys.argv:
        replica.set_flag("--s3-endpoint", start_store_copy(cluster).url)
    restart_replica(replica)
    cluster.set_store_profile(error_probability=1.0)
    deletion = cluster.call_api("DELETE", "sessions/work", coordinator=replica)
    for node in cluster.coordinators if deletion.status == 204 else ():
        node.stop_process()
    cluster.set_store_profile()
    if deletion.status != 204:
        check_equal(cluster.call_api("DELETE", "sessions/work").status, 204, "the repeated delete")
    replica.set_flag("--s3-endpoint", cluster.store.url)
    HostSupervisor(cluster)
    restore_backup(cluster, backup_path)
    check_equal(cluster.get_session("work").get("dead_reason"), "deleted", "the deleted session")
    return f"the first delete gave {deletion.status}"


run_case(check_delete)
