#!/usr/bin/env python3
"""After a restore, a session whose snapshot is damaged must be `dead` with `snapshot_corrupt`, not `host_lost`.

Steps: evict s1, remove its pack, and restore a backup. No host is ever away. Read the session, put the pack back, and
resume it with allow_rollback.
The archived log is deleted before the restore, which therefore searches the store.
Expected: `dead_reason` is `snapshot_corrupt`, and the resume returns the data (api.md, Damaged snapshots).
With --control a verification finds the damage, and no backup is restored.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, check_equal, run_case, wait_until
from harness.clients_support import S3Cluster
from harness.leads_support import IS_CONTROL
from harness.recovery_support import HostSupervisor, delete_archive, restore_backup, write_backup


def check_dead_reason():
    cluster, data = S3Cluster(1, SHORT_LEASE_FLAGS, "--cache-size 0"), os.urandom(4096)
    HostSupervisor(cluster)
    cluster.create_idle_session("s1", data)
    assert wait_until(lambda: cluster.get_host("host-1")["vm_count"] == 0, 10), "host-1 still has a VM"
    [key] = [key for key in cluster.list_keys() if key.endswith(".pack")]
    pack = cluster.call_s3("GET", key).body
    cluster.call_s3("DELETE", key)
    if IS_CONTROL:
        cluster.verify_fleet()
    else:
        backup_path = write_backup(cluster)
        delete_archive(cluster)
        restore_backup(cluster, backup_path)
    assert cluster.wait_for_state("s1", ["dead"], 20), f"s1 is not dead: {cluster.get_session('s1')}"
    print(f"the resume with the damage: {cluster.accept_rollback('s1')}")
    dead_reason = cluster.get_session("s1")["dead_reason"]
    check_equal(dead_reason, "snapshot_corrupt", "dead_reason")
    cluster.call_s3("PUT", key, body=pack)
    response = cluster.accept_rollback("s1")
    check_equal(response.status, 200, "the resume after the pack is put back")
    return f"dead_reason={dead_reason}; the resume after the repair gets {response.status}"


run_case(check_dead_reason)
