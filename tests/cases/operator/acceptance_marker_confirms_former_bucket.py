#!/usr/bin/env python3
"""A bucket that an earlier restore has accepted must not be confirmed after a move that all hosts know of.

Steps: take a backup with RELEASED_PROGRAM. Lose the bucket, and restore the backup into an empty one with
--abandon-timeline on one replica, and keep the flags. Save "old". Move the bucket without a seal, overlooking two of
three hosts, and save "new". Restore the backup with the former bucket while all hosts run.
Expected: no read lacks the saved write (P1).
--control removes the flag after the first restore.
--complete-move overlooks no host. Every node then gets the former bucket for the second restore.
Needs RELEASED_PROGRAM, the binary of 9804ebf, whose backups have no timeline.
"""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, SHORT_LEASE_FLAGS, Cluster, check_that, run_case
from harness.former_bucket_support import read_after_recovery
from harness.move_support import (
    NO_TIMELINE,
    abandon_bucket,
    get_recovery_error,
    move_bucket,
    remove_recovery_flags,
    restart_store,
    stop_nodes,
)
from harness.operator_support import install_binary
from harness.recovery_support import HostSupervisor, restore_backup, start_restore, write_backup
from harness.runner import BINARY


def check_restore():
    install_binary(os.environ["RELEASED_PROGRAM"])
    cluster = Cluster(3, SHORT_LEASE_FLAGS)
    cluster.create_idle_session("early", b"early")
    backup_path = write_backup(cluster)
    stop_nodes(cluster.nodes[1:])
    install_binary(BINARY)
    restart_store(cluster, "empty-volume")
    cluster.store.data_directory = cluster.directory / "empty-volume"
    replica = cluster.coordinators[2]
    abandon_bucket(cluster, NO_TIMELINE, [replica])
    supervisor = HostSupervisor(cluster)
    restore_backup(cluster, backup_path)
    if "--control" in sys.argv:
        remove_recovery_flags(replica)
    cluster.create_idle_session("work", b"old")

    supervisor.excluded.update(cluster.hosts)
    move_bucket(cluster, () if "--complete-move" in sys.argv else ("host-2", "host-3"), is_sealed=False)
    supervisor.excluded.clear()
    cluster.write_disk(cluster.resume_session("work", host="host-1"), b"new", MIB)
    cluster.evict_session("work")
    time.sleep(2)

    nodes = cluster.nodes[1:] if "--complete-move" in sys.argv else cluster.coordinators
    for node in nodes:
        node.set_flag("--s3-endpoint", cluster.store.url)
    stop_nodes(nodes, signal.SIGKILL)
    start_restore(cluster, backup_path)
    data = read_after_recovery(cluster, 25)
    check_that(data in (None, b"new"), "the former bucket gives no stale read", f"{data} {get_recovery_error(cluster)}")


run_case(check_restore)
