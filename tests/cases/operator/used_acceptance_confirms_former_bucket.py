#!/usr/bin/env python3
"""A used `--abandon-timeline` must not confirm the former bucket in the restore of a backup of release 9804ebf.

Steps: take a backup with RELEASED_PROGRAM. Upgrade, and move the bucket without a seal, overlooking two of three hosts.
One replica keeps the --abandon-timeline of that move. Save "new". Restore the backup with the former
bucket while all hosts run and know of the move, and then with the right one.
Expected: no read lacks the saved write (P1), and the restore with the right bucket ends.
--control omits the flag. --current-backup keeps it, takes the backup after the upgrade, and passes too.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, SHORT_LEASE_FLAGS, Cluster, check_that, run_case
from harness.former_bucket_support import read_after_recovery
from harness.move_support import get_recovery_error, get_timeline, move_bucket, stop_nodes
from harness.operator_support import install_binary
from harness.recovery_support import HostSupervisor, start_restore, write_backup
from harness.runner import BINARY


def check_restore():
    install_binary(os.environ["RELEASED_PROGRAM"])
    cluster = Cluster(3, SHORT_LEASE_FLAGS)
    cluster.create_idle_session("work", b"old")
    backup_path = write_backup(cluster)
    stop_nodes(cluster.nodes[1:])
    install_binary(BINARY)
    for node in cluster.nodes[1:]:
        node.start_process()
    assert all(node.wait_until_ready() for node in cluster.nodes[1:]), "the upgrade has failed"
    time.sleep(3)
    if "--current-backup" in sys.argv:
        backup_path = write_backup(cluster, "later.bin")
    if "--control" not in sys.argv:
        cluster.coordinators[2].arguments += ["--abandon-timeline", get_timeline(cluster)]
    store = move_bucket(cluster, ("host-2", "host-3"), is_sealed=False)
    cluster.write_disk(cluster.resume_session("work", host="host-1"), b"new", MIB)
    cluster.evict_session("work")
    time.sleep(2)

    HostSupervisor(cluster)
    for node in cluster.coordinators:
        node.set_flag("--s3-endpoint", cluster.store.url)
    start_restore(cluster, backup_path)
    data = read_after_recovery(cluster, 25)
    check_that(data in (None, b"new"), "the former bucket gives no stale read", data)

    stop_nodes(cluster.coordinators, 9)
    for node in cluster.nodes[1:]:
        node.set_flag("--s3-endpoint", store.url)
    stop_nodes(cluster.hosts.values(), 9)
    start_restore(cluster, backup_path)
    data = read_after_recovery(cluster, 45)
    check_that(
        data == b"new",
        "the restore with the right bucket",
        f"{data} {get_recovery_error(cluster)}",
    )


run_case(check_restore, 260)
