#!/usr/bin/env python3
"""A restore must keep an idle timeout that was set after the backup.

Steps: create s1 with an idle timeout of 60 s, and take a backup. Set the timeout to one day, write, and evict s1, so
that its newest snapshot follows the change. Restore the backup as docs/recovery.md says.
Expected: `idle_timeout_seconds` is 86400.
With --control the backup is taken after the change.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, check_equal, run_case
from harness.leads_support import IS_CONTROL
from harness.recovery_support import HostSupervisor, restore_backup, write_backup

EARLIER_SECONDS, LATER_SECONDS = 60, 86400


def set_idle_timeout(cluster, seconds):
    body = {"seconds": seconds, "generation": cluster.get_session("s1")["idle_timeout_generation"]}
    response = cluster.send_command("s1", "idle-timeout", body)
    assert response.status == 200, f"idle-timeout {body}: {response}"


def check_idle_timeout():
    cluster = Cluster(1, coordinator_flags=SHORT_LEASE_FLAGS)
    HostSupervisor(cluster)
    session = cluster.create_session("s1")
    set_idle_timeout(cluster, EARLIER_SECONDS)
    backup_path = write_backup(cluster)
    set_idle_timeout(cluster, LATER_SECONDS)
    cluster.write_disk(session, b"data")
    cluster.evict_session("s1")
    restore_backup(cluster, write_backup(cluster, "later.bin") if IS_CONTROL else backup_path)
    seconds = cluster.get_session("s1")["idle_timeout_seconds"]
    check_equal(seconds, LATER_SECONDS, "idle_timeout_seconds after the restore")
    return f"idle_timeout_seconds={seconds}"


run_case(check_idle_timeout)
