#!/usr/bin/env python3
"""On MinIO, a restore must keep the idle timeout of a session of release 9804ebf whose id ends in `__XLDIR__`.

Needs MinIO (MINIO_PROGRAM, or `minio` in PATH), and root for a network namespace.
Steps: create the session "project__XLDIR__" without the check of its id, evict it, and take a backup. Set its idle
timeout to one day, and restore the backup.
Expected: `idle_timeout_seconds` is 86400.
--control names the session "project__XLDIR".
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, check_equal, enter_network_namespace, run_case
from harness.clients_support import MinioCluster
from harness.recovery_support import HostSupervisor, restore_backup, write_backup
from harness.session_id_support import create_unchecked_session

SESSION_ID = "project__XLDIR" if "--control" in sys.argv else "project__XLDIR__"
TIMEOUT_SECONDS = 86400


def check_record_hint():
    enter_network_namespace()
    cluster = MinioCluster(1, SHORT_LEASE_FLAGS)
    HostSupervisor(cluster)
    cluster.write_disk(create_unchecked_session(cluster, SESSION_ID), b"work")
    cluster.evict_session(SESSION_ID)
    backup_path = write_backup(cluster)
    response = cluster.send_command(SESSION_ID, "idle-timeout", {"seconds": TIMEOUT_SECONDS})
    assert response.status == 200, f"idle-timeout: {response}"
    restore_backup(cluster, backup_path)
    restored_seconds = cluster.get_session(SESSION_ID).get("idle_timeout_seconds")
    check_equal(restored_seconds, TIMEOUT_SECONDS, "idle_timeout_seconds after the restore")
    return f"idle_timeout_seconds={restored_seconds}"


run_case(check_record_hint)
