#!/usr/bin/env python3
"""On MinIO, a restore must find a session that release 9804ebf created with an id that ends in `__XLDIR__`.

Needs MinIO (MINIO_PROGRAM, or `minio` in PATH), and root for a network namespace.
Steps: take a backup. Create the session "project__XLDIR__" without the check of its id, write, and evict it. Restore
the backup, and resume with allow_rollback.
Expected: the session exists and has its write (runbook.md, Backup and restore).
--control names the session "project__XLDIR".
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, check_equal, enter_network_namespace, run_case, wait_until
from harness.clients_support import MinioCluster
from harness.recovery_support import HostSupervisor, restore_backup, write_backup
from harness.session_id_support import create_unchecked_session

SESSION_ID = "project__XLDIR" if "--control" in sys.argv else "project__XLDIR__"


def check_existing_id():
    enter_network_namespace()
    cluster = MinioCluster(1, SHORT_LEASE_FLAGS, "--cache-size 0")
    HostSupervisor(cluster)
    backup_path = write_backup(cluster)
    cluster.write_disk(create_unchecked_session(cluster, SESSION_ID), b"work")
    cluster.evict_session(SESSION_ID)
    assert wait_until(lambda: cluster.get_host("host-1")["vm_count"] == 0, 10), "host-1 still has a VM"
    restore_backup(cluster, backup_path)
    if cluster.get_session(SESSION_ID).get("rollback_required"):
        cluster.accept_rollback(SESSION_ID)
    response = cluster.read_disk(SESSION_ID, 4)
    check_equal(response.body, b"work", "the saved write")
    return f"the read of {SESSION_ID} gets {response.status}"


run_case(check_existing_id)
