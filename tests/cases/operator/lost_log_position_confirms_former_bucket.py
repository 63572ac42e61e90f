#!/usr/bin/env python3
"""A host that has saved to the new bucket must keep a restore from confirming the former one (recovery.md).

Steps: take a backup, and move the bucket. Delete `log-position` while the only agent runs, and then save "new" through
that agent. Restore the backup with the former bucket on every node, and then with the right one.
Expected: no read lacks the saved write (P1).
With --checksum one byte of the file changes after the save, instead of the deletion. --control leaves the file alone.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, SHORT_LEASE_FLAGS, Cluster, check_that, run_case
from harness.data_support import IS_CONTROL, invert_bytes
from harness.former_bucket_support import read_after_recovery
from harness.move_support import get_recovery_error, move_bucket, stop_nodes
from harness.recovery_support import HostSupervisor, start_restore, write_backup


def check_restore():
    cluster = Cluster(1, SHORT_LEASE_FLAGS)
    position_path = cluster.hosts["host-1"].data_directory / "log-position"
    cluster.create_idle_session("work", b"old")
    backup_path = write_backup(cluster)
    store = move_bucket(cluster, is_sealed=False)
    if not IS_CONTROL and "--checksum" not in sys.argv:
        position_path.unlink()
    cluster.write_disk(cluster.resume_session("work"), b"new", MIB)
    cluster.evict_session("work")
    time.sleep(5)
    print(f"log-position exists after the save: {position_path.exists()}")
    if not IS_CONTROL and "--checksum" in sys.argv:
        invert_bytes(position_path, 0, 1)

    HostSupervisor(cluster)
    for node in cluster.nodes[1:]:
        node.set_flag("--s3-endpoint", cluster.store.url)
    start_restore(cluster, backup_path)
    data = read_after_recovery(cluster, 25)
    check_that(data in (None, b"new"), "the former bucket gives no stale read", data)

    stop_nodes(cluster.coordinators, 9)
    for node in cluster.nodes[1:]:
        node.set_flag("--s3-endpoint", store.url)
    stop_nodes(cluster.hosts.values(), 9)
    start_restore(cluster, backup_path)
    data = read_after_recovery(cluster, 30)
    check_that(data == b"new", "the restore with the right bucket", f"{data} {get_recovery_error(cluster)}")


run_case(check_restore)
