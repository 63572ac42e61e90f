#!/usr/bin/env python3
"""Deletes, creates and rollbacks must succeed on a store that is slow, but answers every request.

Steps: restore a backup with two idle sessions, and set the store's get_latency to 6 s (--latency DURATION). Delete one
session, accept the rollback of the other, and create a third. Each request is sent up to three times.
The agents restart before the restore, so that it requires rollbacks.
Expected: all succeed, and the deleted session's objects are collected. With --control the latency is 3 s.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case, start_task, wait_until
from harness.cluster import SHORT_LEASE_FLAGS
from harness.operator_support import IS_CONTROL
from harness.recovery_support import HostSupervisor, restore_backup, stop_witnesses, write_backup

LATENCY = sys.argv[sys.argv.index("--latency") + 1] if "--latency" in sys.argv else "3s" if IS_CONTROL else "6s"


def check_requests():
    cluster = Cluster(1, SHORT_LEASE_FLAGS)
    for session_id in ("deleted", "recovered"):
        cluster.create_idle_session(session_id, b"data")
    HostSupervisor(cluster)
    backup_path = write_backup(cluster)
    stop_witnesses(cluster)
    restore_backup(cluster, backup_path)
    cluster.create_session("first")
    cluster.set_store_profile(get_latency=LATENCY)

    def get_status(method, path, body=None):
        for _ in range(3):
            response = cluster.call_api(method, path, body, timeout=120)
            if response.status != 503:
                break
        print(f"{method} {path}: {response.status} {response.body[:200] if response.status >= 300 else ''}")
        return response.status

    def count_packs():
        return sum("deleted" in str(path) for path in cluster.list_objects("pack"))

    assert count_packs() > 0, "the session to delete has no pack"
    rollback = {"allow_rollback": True, "epoch": cluster.get_session("recovered")["epoch"]}
    tasks = [
        start_task(get_status, "DELETE", "sessions/deleted"),
        start_task(get_status, "POST", "sessions/recovered/resume", rollback),
        start_task(get_status, "POST", "sessions", {"id": "new"}),
    ]
    statuses = [task.result() for task in tasks]
    wait_until(lambda: count_packs() == 0, 60)
    check_equal([*statuses, count_packs()], [204, 200, 201, 0], "delete, rollback, create, and remaining packs")
    check_equal(cluster.run_cli("session", "delete", "first").returncode, 0, "the exit code of session delete")
    return f"statuses {statuses} at {LATENCY}"


run_case(check_requests, 500)
