#!/usr/bin/env python3
"""A session whose delete got 204 must stay deleted after an import, however long before the loss that was.

docs/recovery.md, "Without an archive": a session that was "Deleted, with a 204" is "Deleted".
Steps: save the session `parent`, create its idle fork `child` and a named snapshot, and take a backup. Delete both
sessions while each store request takes 6 s; each delete gets 204. Remove the latency, and wait for two sweeps. Then
lose the replicas and the archive, and import the backup.
Expected: both sessions are deleted.
With --control the store has no latency.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, check_equal, map_concurrently, run_case
from harness.operations_support import SIZES, get_state
from harness.operator_support import IS_CONTROL
from harness.recovery_support import HostSupervisor, delete_archive, restore_backup, write_backup

SESSION_IDS = ("parent", "child")


def check_deletes():
    cluster = Cluster(1, f"{SHORT_LEASE_FLAGS} --sweep-interval 10s")
    HostSupervisor(cluster)
    cluster.create_idle_session("parent", b"secret", **SIZES)
    for command, body in (("fork", {"ids": ["child"], "idle": True}), ("snapshots", {"name": "kept"})):
        response = cluster.send_command("parent", command, body)
        assert response.status == 201, f"{command}: {response}"
    backup_path = write_backup(cluster)
    if not IS_CONTROL:
        cluster.set_store_profile(get_latency="6s", put_latency="6s")
    responses = map_concurrently(lambda it: cluster.call_api("DELETE", f"sessions/{it}", timeout=90), SESSION_IDS)
    print(responses)
    cluster.set_store_profile()
    if any(response.status != 204 for response in responses):
        return "a delete is not confirmed"
    time.sleep(25)
    print("tombstones 25 s later:", len(cluster.list_objects("tombstones")))
    delete_archive(cluster)
    restore_backup(cluster, backup_path)
    for session_id in SESSION_IDS:
        if not check_equal(get_state(cluster, session_id), "deleted", f"{session_id} after the import"):
            print("its rollback:", cluster.accept_rollback(session_id).status, cluster.read_disk(session_id, 6))


run_case(check_deletes)
