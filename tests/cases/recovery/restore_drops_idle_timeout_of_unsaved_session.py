#!/usr/bin/env python3
"""A restore must keep the idle timeout of a session that has no snapshot.

Steps: take a backup. Create s1, and set its idle timeout to one day. Once that is archived, restore the backup.
Expected: `idle_timeout_seconds` is 86400.
With --control s1 is checkpointed after the change.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, check_equal, run_case
from harness.leads_support import IS_CONTROL
from harness.qemu_support import NO_CHECKPOINT_FLAGS
from harness.recovery_support import HostSupervisor, restore_backup, wait_for_archive, write_backup

TIMEOUT_SECONDS = 86400


def check_unsaved_idle_timeout():
    cluster = Cluster(1, SHORT_LEASE_FLAGS, NO_CHECKPOINT_FLAGS)
    backup_path = write_backup(cluster)
    cluster.create_session("s1", b"work")
    response = cluster.send_command("s1", "idle-timeout", {"seconds": TIMEOUT_SECONDS})
    assert response.status == 200, f"idle-timeout: {response}"
    if IS_CONTROL:
        cluster.checkpoint_session("s1")
    HostSupervisor(cluster)
    wait_for_archive(cluster)
    restore_backup(cluster, backup_path)
    restored_seconds = cluster.resume_session("s1").get("idle_timeout_seconds")
    check_equal(restored_seconds, TIMEOUT_SECONDS, "idle_timeout_seconds after the restore")
    return f"idle_timeout_seconds={restored_seconds}"


run_case(check_unsaved_idle_timeout)
