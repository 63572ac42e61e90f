#!/usr/bin/env python3
"""Deleting the hosts' caches must cost only downloads (storage.md, "Cache").

Steps: take a backup, and move the bucket with all hosts. Empty each host's cache directory while its agent runs, and
then save "new" through each host. Restore the backup with the former bucket on every node, and then with the right one.
Expected: no read lacks the saved write (P1), and the restore with the right bucket ends.
--control keeps the caches.
"""

import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, SHORT_LEASE_FLAGS, Cluster, check_that, run_case
from harness.former_bucket_support import read_after_recovery
from harness.move_support import get_recovery_error, move_bucket, stop_nodes
from harness.recovery_support import HostSupervisor, start_restore, write_backup


def check_restore():
    cluster = Cluster(2, SHORT_LEASE_FLAGS)
    cluster.create_idle_session("work", b"old")
    backup_path = write_backup(cluster)
    store = move_bucket(cluster, is_sealed=False)
    for host in () if "--control" in sys.argv else cluster.hosts.values():
        for path in (host.data_directory / "cache").iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()
    for name in cluster.hosts:
        cluster.write_disk(cluster.resume_session("work", host=name), b"new", MIB)
        cluster.evict_session("work")
    time.sleep(10)
    print([str(it.relative_to(cluster.directory)) for it in cluster.directory.glob("host-*/**/log-position")])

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
    check_that(
        data == b"new",
        "the restore with the right bucket",
        f"{data} {get_recovery_error(cluster)}",
    )


run_case(check_restore, host_options=["no_peer_reads"])
