#!/usr/bin/env python3
"""A host that has been off since before an --abandon-timeline must not block a restore with the right bucket.

Steps: take a backup with RELEASED_PROGRAM, and upgrade. Stop host-3, and lose the bucket and the replicas. Restore the
backup into an empty bucket with --abandon-timeline, save a session, and take a second backup. Lose the replicas,
start all hosts as recovery.md says, and restore the second backup with the same bucket.
Expected: the recovery ends, and the session has its write.
With --control host-3 starts 5 s before the replicas are lost. --move replaces the upgrade with a bucket move.
Needs RELEASED_PROGRAM, the binary of 9804ebf, whose backups have no timeline.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import (
    SHORT_LEASE_FLAGS,
    Cluster,
    check_equal,
    check_that,
    run_case,
    wait_until,
)
from harness.move_support import (
    abandon_bucket,
    get_recovery_error,
    get_timeline,
    move_bucket,
    remove_recovery_flags,
    start_empty_store,
    stop_nodes,
)
from harness.operator_support import install_binary
from harness.recovery_support import (
    HostSupervisor,
    restore_backup,
    start_restore,
    write_backup,
)
from harness.runner import BINARY


def check_restore():
    install_binary(BINARY if "--move" in sys.argv else os.environ["RELEASED_PROGRAM"])
    cluster = Cluster(3, SHORT_LEASE_FLAGS)
    cluster.create_idle_session("early", b"old")
    backup_path = write_backup(cluster)
    if "--move" in sys.argv:
        move_bucket(cluster)
    else:
        stop_nodes(cluster.nodes[1:])
        install_binary(BINARY)
        for node in cluster.nodes[1:]:
            node.start_process()
        assert all(node.wait_until_ready() for node in cluster.nodes[1:]), "the upgrade has failed"
        time.sleep(3)

    abandon_bucket(cluster, get_timeline(cluster), cluster.coordinators[:1])
    stop_nodes(cluster.nodes[1:], 9)
    store = start_empty_store(cluster)
    for node in cluster.nodes[1:]:
        node.set_flag("--s3-endpoint", store.url)
    stopped_host = cluster.hosts.pop("host-3")
    HostSupervisor(cluster)
    restore_backup(cluster, backup_path)
    for node in cluster.coordinators:
        remove_recovery_flags(node)
    cluster.create_idle_session("work", b"new")
    backup_path = write_backup(cluster, "later.bin")

    if "--control" not in sys.argv:
        stop_nodes(cluster.coordinators, 9)
    cluster.hosts = {**cluster.hosts, "host-3": stopped_host}
    time.sleep(5)
    start_restore(cluster, backup_path)
    is_ready = cluster.coordinators[0].wait_until_ready(45)
    if check_that(is_ready, "the recovery ends in 45 s", get_recovery_error(cluster)):
        check_that(
            wait_until(lambda: cluster.accept_rollback("work").status == 200, 20, 1),
            "the rollback succeeds",
        )
        check_equal(cluster.read_disk("work", 3).body, b"new", "the saved write")


run_case(check_restore)
