#!/usr/bin/env python3
"""A session whose delete was acknowledged must stay deleted after the restore of an older backup.

Steps: save two sessions that have metadata, and take a backup. Delete `collected`, and wait until its objects are
gone. With a store latency of 200 ms, delete `recent`, and lose all replicas directly after the 204. Restore the backup.
Expected: each session is 404 or `dead` with `deleted`, has no metadata, and returns no data.
With --control the backup is taken after the deletes.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, check_that, run_case, wait_until
from harness.recovery_support import HostSupervisor, restore_backup, write_backup

DATA = b"deleted data"


def check_deleted_sessions():
    cluster = Cluster(1, coordinator_flags=SHORT_LEASE_FLAGS)
    HostSupervisor(cluster)
    for session_id in ("collected", "recent"):
        cluster.create_idle_session(session_id, DATA, metadata={"user": "private"})
    backup_path = write_backup(cluster)
    assert cluster.call_api("DELETE", "sessions/collected").status == 204

    def list_packs():
        return [path for path in cluster.list_objects("collected") if "sessions" in path.name]

    assert wait_until(lambda: not list_packs(), 20), f"objects remain: {list_packs()}"
    cluster.set_store_profile(get_latency="200ms", put_latency="200ms")
    assert cluster.call_api("DELETE", "sessions/recent").status == 204
    if "--control" in sys.argv:
        backup_path = write_backup(cluster, "later.bin")
    restore_backup(cluster, backup_path)

    revived_count = 0
    for session_id in ("collected", "recent"):
        response = cluster.call_api("GET", f"sessions/{session_id}")
        view = {key: response.json.get(key) for key in ("state", "dead_reason", "metadata")}
        is_deleted = response.status == 404 or (view["dead_reason"] == "deleted" and not view["metadata"])
        revived_count += not check_that(is_deleted, f"{session_id} is deleted and has no metadata", view)
        if response.status == 200:
            cluster.accept_rollback(session_id)
        response = cluster.read_disk(session_id, len(DATA))
        check_that(response.status != 200, f"{session_id} returns no data", response)
    return f"{revived_count} of 2 deleted sessions returned"


run_case(check_deleted_sessions)
