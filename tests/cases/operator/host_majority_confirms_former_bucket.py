#!/usr/bin/env python3
"""A restore must not accept the former bucket although a host with a lease has used a later one.

Steps: save "old" in a session, and take a backup. Move the bucket unsealed, and overlook host-2 and host-3, which are
`store_unreachable` and get no VM. Save "new" through host-1. Restore the backup with the replicas' settings of its
time, that is, with the former bucket. If the recovery ends, accept the rollback, and read. Then correct the settings
of all nodes and restore again, as recovery.md says, and read.
Expected: no read lacks "new", which was saved (P1).
With --control only host-3 is overlooked.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, SHORT_LEASE_FLAGS, Cluster, check_equal, run_case
from harness.move_support import move_bucket
from harness.recovery_support import HostSupervisor, restore_backup, start_restore, write_backup

OVERLOOKED_NAMES = ["host-3"] if "--control" in sys.argv else ["host-2", "host-3"]


def check_restore():
    cluster = Cluster(3, f"{SHORT_LEASE_FLAGS} --sweep-interval 3s")
    cluster.create_idle_session("work", b"old")
    backup_path = write_backup(cluster)
    store = move_bucket(cluster, OVERLOOKED_NAMES, is_sealed=False)
    cluster.write_disk(cluster.resume_session("work"), b"new", MIB)
    cluster.evict_session("work")
    time.sleep(2)
    print({name: cluster.get_host(name)["health"] for name in cluster.hosts})

    HostSupervisor(cluster)
    for node in cluster.coordinators:
        node.set_flag("--s3-endpoint", cluster.store.url)
    start_restore(cluster, backup_path)
    first_data = None
    if cluster.coordinators[0].wait_until_ready(30) and cluster.accept_rollback("work").status == 200:
        first_data = cluster.read_disk("work", 3, MIB).body
        check_equal(first_data, b"new", "the saved write after the restore with the former bucket")

    for node in cluster.nodes[1:]:
        node.set_flag("--s3-endpoint", store.url)
    restore_backup(cluster, backup_path)
    time.sleep(3)
    response = cluster.accept_rollback("work")
    assert response.status == 200, f"resume with allow_rollback: {response}"
    second_data = cluster.read_disk("work", 3, MIB).body
    check_equal(second_data, b"new", "the saved write after the restore with the right bucket")
    print(cluster.get_session("work"))
    cluster.evict_session("work")
    time.sleep(10)
    paths = [it for it in store.data_directory.rglob("*work*") if it.suffix == ".manifest"]
    return f"first restore: {first_data}, second restore: {second_data}, {len(paths)} manifests in the new bucket"


run_case(check_restore)
