#!/usr/bin/env python3
"""The restore of a backup of release 9804ebf must refuse a wrong bucket that this release marked and saved to.

Needs RELEASED_PROGRAM, the binary of 9804ebf.
Steps: with the released binary, save s1 and take a backup. Restart a follower and the host with another store, which
the follower marks, and save the session "stray" there. Restore the backup with the current binary and that store on
all replicas. After 15 s, repeat the restore with the right store.
Expected: the first restore does not declare s1 dead, and s1 has its data after the second.
With --control both restores use the right store.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import harness.cluster
from harness import SHORT_LEASE_FLAGS, Cluster, check_equal, check_that, run_case
from harness.cluster import Node
from harness.leads_support import IS_CONTROL, resume_with_rollback
from harness.recovery_support import HostSupervisor, allow_import, restore_backup, start_restore, write_backup
from harness.runner import BINARY


def check_restore():
    harness.cluster.BINARY = Path(os.environ["RELEASED_PROGRAM"])
    cluster = Cluster(1, SHORT_LEASE_FLAGS)
    cluster.create_idle_session("s1", b"work")
    backup_path, host = write_backup(cluster), cluster.hosts["host-1"]
    other_store = Node(cluster.directory, "other-store")
    other_store.arguments = list(cluster.store.arguments)
    other_store.set_flag("--listen", f"127.0.0.1:{other_store.port}")
    other_store.set_flag("--data-dir", other_store.data_directory)
    other_store.start_process()
    leader = cluster.get_leader()
    follower = next(node for node in cluster.coordinators if node is not leader)
    for node, flags in ((follower, ["--accept-empty-store"]), (host, [])):
        node.set_flag("--s3-endpoint", other_store.url)
        node.stop_process()
        node.start_process(*flags)
        assert node.wait_until_ready(), f"{node.name} is not ready with the other store"
    cluster.create_idle_session("stray", b"stray")

    harness.cluster.BINARY = BINARY
    host.stop_process()
    host.set_flag("--s3-endpoint", cluster.store.url)
    HostSupervisor(cluster)
    for node in cluster.coordinators:
        node.set_flag("--s3-endpoint", cluster.store.url if IS_CONTROL else other_store.url)
    allow_import(cluster)
    start_restore(cluster, backup_path)
    is_ready = cluster.coordinators[0].wait_until_ready(15)
    state = cluster.get_session("s1").get("state") if is_ready else "not served"
    check_that(state != "dead", "s1 is not declared dead", state)

    for node in cluster.coordinators:
        node.set_flag("--s3-endpoint", cluster.store.url)
    restore_backup(cluster, backup_path)
    resume_with_rollback(cluster, "s1")
    check_equal(cluster.read_disk("s1", 4).body, b"work", "the data of s1 after the restore with the right store")
    return f"s1 was {state} after the first restore"


run_case(check_restore)
