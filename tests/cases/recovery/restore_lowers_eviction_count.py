#!/usr/bin/env python3
"""A restore must not lower Sandplane-Eviction-Count (recovery.md: counters jump above all earlier values).

Steps: take a backup. Evict and resume a session three times. Restore the backup, and evict the
session. Send a late duplicate of the last resume from before the restore, which has Sandplane-Eviction-Count: 3.
Expected: 409, and the session stays idle.
Options: --control takes the backup after the three evictions. --import deletes the archived log before the restore.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, SHORT_LEASE_FLAGS, Cluster, check_equal, run_case, send_request
from harness.recovery_support import HostSupervisor, delete_archive, restore_backup, write_backup


def send_resume(cluster, count):
    port, headers = cluster.coordinators[0].port, {"Sandplane-Eviction-Count": str(count)}
    return send_request(port, "POST", "/v1/sessions/s/resume", cluster.tokens["client"], {}, 30, headers)


def check_eviction_count():
    cluster = Cluster(1, SHORT_LEASE_FLAGS)
    HostSupervisor(cluster)
    cluster.create_session("s", b"data", memory_bytes=MIB, disk_bytes=MIB)
    backup_path = write_backup(cluster)
    for count in (1, 2, 3):
        cluster.evict_session("s")
        assert send_resume(cluster, count).status == 200, f"the resume with count={count} failed"
    if "--control" in sys.argv:
        backup_path = write_backup(cluster, "later.bin")
    if "--import" in sys.argv:
        delete_archive(cluster)
    restore_backup(cluster, backup_path)
    if "--import" in sys.argv:
        assert cluster.wait_for_state("s", ["idle"]), "the adopted VM is not saved after 60 s"
        assert cluster.accept_rollback("s").status == 200, "the resume with allow_rollback failed"
    cluster.evict_session("s")
    response = send_resume(cluster, 3)
    result = (response.status, cluster.get_session("s")["state"])
    check_equal(result, (409, "idle"), "the duplicate's status and the session's state")
    return f"{result}, Sandplane-Eviction-Count: {response.headers.get('Sandplane-Eviction-Count')}"


run_case(check_eviction_count)
