#!/usr/bin/env python3
"""A restore with the right bucket must not repeat the counters of a refused restore with the former bucket.

Steps: restore a backup, move the bucket, and save "new". Restore the backup with the former bucket on the replicas,
which the hosts refuse to confirm. Restore it again with the right bucket.
Expected: the hosts' incarnations rise, and the rollback has the saved write.
--control omits the restore before the move.
"""

import re
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, SHORT_LEASE_FLAGS, Cluster, check_equal, check_that, run_case, wait_until
from harness.move_support import get_recovery_error, move_bucket
from harness.recovery_support import HostSupervisor, restore_backup, start_restore, write_backup


def get_incarnation(host):
    return int(re.findall(r"host registered .*incarnation=(\d+)", host.log_path.read_text())[-1])


def check_restore():
    cluster = Cluster(2, SHORT_LEASE_FLAGS)
    host = cluster.hosts["host-1"]
    cluster.create_idle_session("work", b"old")
    backup_path = write_backup(cluster)
    supervisor = HostSupervisor(cluster)
    if "--control" not in sys.argv:
        restore_backup(cluster, backup_path)
        assert wait_until(lambda: cluster.accept_rollback("work").status == 200, 20, 1), "the rollback has failed"
        cluster.evict_session("work")
    supervisor.excluded.update(cluster.hosts)
    store = move_bucket(cluster)
    supervisor.excluded.clear()
    cluster.write_disk(cluster.resume_session("work"), b"new", MIB)
    cluster.evict_session("work")

    for node in cluster.coordinators:
        node.set_flag("--s3-endpoint", cluster.store.url)
    start_restore(cluster, backup_path)
    assert not cluster.coordinators[0].wait_until_ready(25), "the former bucket is confirmed"
    assert get_recovery_error(cluster), "no replica has logged a refusal of the former bucket"
    earlier_incarnation = get_incarnation(host)

    for node in cluster.coordinators:
        node.set_flag("--s3-endpoint", store.url)
    start_restore(cluster, backup_path)
    check_that(cluster.coordinators[0].wait_until_ready(30), "the recovery with the right bucket ends in 30 s")
    time.sleep(3)
    incarnation = get_incarnation(host)
    check_that(incarnation > earlier_incarnation, "the incarnation rises", f"{earlier_incarnation}, then {incarnation}")
    wait_until(lambda: cluster.accept_rollback("work").status == 200, 10, 1)
    response = cluster.accept_rollback("work")
    if check_that(response.status == 200, "the rollback succeeds", response):
        check_equal(cluster.read_disk("work", 3, MIB).body, b"new", "the saved write")


run_case(check_restore, 200)
