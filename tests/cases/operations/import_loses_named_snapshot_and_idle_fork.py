#!/usr/bin/env python3
"""An import must keep a confirmed named snapshot and a confirmed fork that has not run.

Steps: save a session and take a backup. Name a snapshot of it, and fork it without starting the child. Lose the
replicas and the archive, and import the backup.
Expected: the snapshot and the fork exist.
With --control the backup follows both.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, SHORT_LEASE_FLAGS, Cluster, check_equal, run_case
from harness.operator_support import IS_CONTROL
from harness.recovery_support import HostSupervisor, delete_archive, restore_backup, write_backup


def check_import():
    cluster = Cluster(1, SHORT_LEASE_FLAGS)
    HostSupervisor(cluster)
    cluster.create_idle_session("parent", b"data", memory_bytes=MIB, disk_bytes=MIB)
    backup_path = write_backup(cluster)
    for command, body in [("snapshots", {"name": "named"}), ("fork", {"ids": ["child"], "idle": True})]:
        response = cluster.send_command("parent", command, body)
        assert response.status == 201, f"{command}: {response}"
    if IS_CONTROL:
        backup_path = write_backup(cluster)
    delete_archive(cluster)
    restore_backup(cluster, backup_path)
    for path in ["snapshots/named", "sessions/child"]:
        check_equal(cluster.call_api("GET", path).status, 200, f"the status of {path}")


run_case(check_import)
