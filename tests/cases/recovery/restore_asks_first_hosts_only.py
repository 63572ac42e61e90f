#!/usr/bin/env python3
"""A restore must end once most hosts that hold a lease have confirmed the store (docs/recovery.md).

Steps: run 19 hosts. Cut the 8 whose ids sort first off from the store, and restore a backup.
The archived log is deleted before the restore, which therefore searches the store.
Expected: the recovery ends, since 11 of 19 hosts use the replicas' store.
With --control the 8 whose ids sort last are cut off.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case
from harness.cluster import SHORT_LEASE_FLAGS
from harness.network import allocate_port
from harness.recovery_support import HostSupervisor, delete_archive, start_restore, write_backup


def check_restore():
    cluster = Cluster(19, SHORT_LEASE_FLAGS, host_flags="--store-spare-connections 0")
    cluster.create_idle_session("work", b"old")
    HostSupervisor(cluster)
    # The agents exit during a restore, and restart with an endpoint that refuses connections.
    for name in sorted(cluster.hosts, reverse="--control" in sys.argv)[:8]:
        cluster.hosts[name].set_flag("--s3-endpoint", f"http://127.0.0.1:{allocate_port()}")
    backup_path = write_backup(cluster)
    delete_archive(cluster)
    start_restore(cluster, backup_path)
    is_ready = cluster.coordinators[0].wait_until_ready(70)
    lines = [line for node in cluster.coordinators for line in node.log_path.read_text().splitlines()]
    errors = [line for line in lines if "recovery step failed" in line]
    check_that(is_ready, "the recovery ends within 70 s", errors[-1:])
    return f"ready: {is_ready}"


run_case(check_restore)
