#!/usr/bin/env python3
"""A restore into an empty bucket must raise the epochs, also soon after two other restores (R1).

Steps: restore a backup twice, and write to a new session. Lose the bucket and the replicas. Restore the backup into an
empty bucket with --abandon-timeline.
Expected: the session's epoch rises, and its rollback continues on the surviving VM.
--control restores the backup once before the loss.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, check_equal, check_that, run_case, wait_until
from harness.data_support import IS_CONTROL
from harness.move_support import abandon_bucket, get_timeline, start_empty_store, stop_nodes
from harness.recovery_support import HostSupervisor, restore_backup, start_restore, wait_for_recovery, write_backup


def check_restore():
    cluster = Cluster(1, SHORT_LEASE_FLAGS)
    cluster.create_idle_session("work", b"old")
    backup_path = write_backup(cluster)
    supervisor = HostSupervisor(cluster)
    for _ in range(1 if IS_CONTROL else 2):
        restore_backup(cluster, backup_path)
    earlier_epoch = cluster.create_session("live", b"live")["epoch"]
    supervisor.excluded.add("host-1")
    time.sleep(2)

    abandon_bucket(cluster, get_timeline(cluster), cluster.coordinators[:1])
    stop_nodes(cluster.nodes[1:], signal.SIGKILL)
    store = start_empty_store(cluster)
    for node in cluster.nodes[1:]:
        node.set_flag("--s3-endpoint", store.url)
    supervisor.excluded.clear()
    start_restore(cluster, backup_path)
    wait_for_recovery(cluster)
    is_accepted = wait_until(lambda: cluster.accept_rollback("live").status == 200, 15, 1)
    epoch = cluster.get_session("live")["epoch"]
    check_that(epoch > earlier_epoch, "the epoch rises", f"{earlier_epoch}, then {epoch}")
    if check_that(is_accepted, "the rollback succeeds", cluster.accept_rollback("live")):
        check_equal(cluster.read_disk("live", 4).body, b"live", "the write in the surviving VM")


run_case(check_restore, 200)
