#!/usr/bin/env python3
"""A recovery in a current copy of the bucket must record no snapshot that the hosts store in the original.

Steps: save `old`, resume, and kill the replicas. Copy the bucket. Write `new`, and wait for a background checkpoint in
the original. Recover in the copy, while the hosts keep the original, and request an eviction. Then stop the original,
restart the agents with the copy, evict, kill the first host, and read on the other.
Expected: the session is not idle while its host uses the original, and has `new` in the end.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, check_that, run_case, wait_until
from harness.leads_support import resume_with_rollback
from harness.move_support import start_store_copy
from harness.recovery_support import HostSupervisor, restore_backup, write_backup


def check_recovery_in_copy() -> None:
    cluster = Cluster(2, "--lease-duration 20s", "--max-unsaved-age 4s")
    supervisor = HostSupervisor(cluster)
    cluster.create_idle_session("s1", b"old")
    session = cluster.resume_session("s1", host="host-1")
    backup_path = write_backup(cluster)
    for node in cluster.coordinators:
        node.stop_process()
    copy = start_store_copy(cluster)
    manifests = set(cluster.list_objects(".manifest"))
    cluster.write_disk(session, b"new")
    assert wait_until(lambda: set(cluster.list_objects(".manifest")) - manifests, 15), "no background checkpoint"
    for node in cluster.coordinators:
        node.set_flag("--s3-endpoint", copy.url)
    restore_backup(cluster, backup_path)
    cluster.send_command("s1", "evict")
    is_idle = cluster.wait_for_state("s1", ["idle"], 15)
    check_that(not is_idle, "the session is not saved through the original", cluster.get_session("s1"))

    original, cluster.store = cluster.store, copy
    original.stop_process()
    supervisor.excluded.update(cluster.hosts)
    for host in cluster.hosts.values():
        host.stop_process()
        host.set_flag("--s3-endpoint", copy.url)
        host.start_process()
    assert cluster.wait_for_state("s1", ["idle"]), f"s1 is not saved in the copy: {cluster.get_session('s1')}"
    cluster.hosts["host-1"].crash_host()
    resume_with_rollback(cluster, "s1", host="host-2")
    check_equal(cluster.read_disk("s1", 3).body, b"new", "the data from the copy")


run_case(check_recovery_in_copy)
