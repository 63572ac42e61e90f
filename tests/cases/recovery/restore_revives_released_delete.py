#!/usr/bin/env python3
"""A session that release 9804ebf deleted must stay deleted after an upgrade and a restore.

Needs RELEASED_PROGRAM, the binary of 9804ebf.
Steps: with the released binary, save two sessions with metadata and take a backup. Delete "gone", which gives 204, and
wait until its objects are collected. Upgrade all nodes, and run the new release for 15 s, with several sweeps. Restore
the backup as docs/recovery.md says.
Expected: "Deleted, with a 204: Deleted". The session has dead_reason "deleted" and no metadata.
With --control the delete follows the upgrade.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import harness.cluster
from harness import SHORT_LEASE_FLAGS, Cluster, check_equal, run_case, wait_until
from harness.recovery_support import HostSupervisor, restore_backup, write_backup
from harness.runner import BINARY

IS_CONTROL = "--control" in sys.argv


def delete_session(cluster, session_id):
    assert cluster.call_api("DELETE", f"sessions/{session_id}").status == 204, "the delete failed"
    assert wait_until(lambda: all("tombstones" in it.name for it in cluster.list_objects(session_id)), 60), (
        "objects stay"
    )


def check_restore():
    harness.cluster.BINARY = Path(os.environ["RELEASED_PROGRAM"])
    cluster = Cluster(1, f"{SHORT_LEASE_FLAGS} --sweep-interval 3s")
    for session_id in ("kept", "gone"):
        cluster.create_idle_session(session_id, b"data", metadata={"owner": "alice"})
    backup_path = write_backup(cluster)
    if not IS_CONTROL:
        delete_session(cluster, "gone")

    harness.cluster.BINARY = BINARY
    for node in cluster.nodes[1:]:
        node.stop_process()
    for node in cluster.nodes[1:]:
        node.start_process()
    assert all(node.wait_until_ready() for node in cluster.nodes[1:]), "a node is not ready after the upgrade"
    if IS_CONTROL:
        delete_session(cluster, "gone")
    time.sleep(15)
    print("tombstones:", len(cluster.list_objects("tombstones")))

    HostSupervisor(cluster)
    restore_backup(cluster, backup_path)
    session = cluster.get_session("gone")
    check_equal(session.get("dead_reason"), "deleted", "dead_reason")
    check_equal(session.get("metadata") or {}, {}, "metadata")
    verification = cluster.verify_fleet()
    check_equal(verification.returncode, 0, f"fleet verify ({verification.stdout.strip()[:200]})")
    return f"state={session.get('state')}, dead_reason={session.get('dead_reason')}, metadata={session.get('metadata')}"


run_case(check_restore)
