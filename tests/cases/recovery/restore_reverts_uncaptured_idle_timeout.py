#!/usr/bin/env python3
"""A restore must keep an idle timeout that was set after both the backup and the session's last capture.

Steps: evict s1, and take a backup. Set its idle timeout to one day. Once that is archived, restore the backup.
Expected: `idle_timeout_seconds` is 86400.
With --control s1 is resumed, written and evicted after the change. With --no-hint the store is down from before the
change until the replicas have stopped, so the change is not archived.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, check_equal, run_case
from harness.leads_support import IS_CONTROL
from harness.recovery_support import HostSupervisor, restore_backup, wait_for_archive, write_backup

TIMEOUT_SECONDS = 86400
HAS_STORE_OUTAGE = "--no-hint" in sys.argv


def check_uncaptured_idle_timeout():
    cluster = Cluster(1, coordinator_flags=SHORT_LEASE_FLAGS)
    generation = cluster.create_idle_session("s1", b"old")["idle_timeout_generation"]
    backup_path = write_backup(cluster)
    if HAS_STORE_OUTAGE:
        cluster.store.stop_process()
    response = cluster.send_command("s1", "idle-timeout", {"seconds": TIMEOUT_SECONDS, "generation": generation})
    assert response.json.get("idle_timeout_seconds") == TIMEOUT_SECONDS, f"idle-timeout: {response}"
    if IS_CONTROL:
        cluster.write_disk(cluster.resume_session("s1"), b"new")
        cluster.evict_session("s1")
    if HAS_STORE_OUTAGE:
        for node in cluster.coordinators:
            node.stop_process()
        cluster.store.start_process()
    else:
        wait_for_archive(cluster)
    HostSupervisor(cluster)
    restore_backup(cluster, backup_path)
    restored_seconds = cluster.get_session("s1")["idle_timeout_seconds"]
    check_equal(restored_seconds, TIMEOUT_SECONDS, "idle_timeout_seconds after the restore")
    return f"idle_timeout_seconds={restored_seconds}"


run_case(check_uncaptured_idle_timeout)
