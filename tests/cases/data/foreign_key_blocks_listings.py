#!/usr/bin/env python3
"""An object of another program, whose key has an empty segment, must not block uploads, collection or a restore.

Steps: checkpoint two sessions, and store one object as `SESSION_PREFIX//note.txt` for each. Write to `evicted` and
evict it; delete `removed`. Remove the two objects, store one as `NN/CLUSTER/sessions//note.txt`, and restore a backup.
The archived log is deleted before the restore, which therefore searches the store.
Expected: the eviction ends, the deleted session's objects are removed, and the restore ends, each within 35 s.
--control uses the same keys without the empty segment.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, check_that, run_case, wait_until
from harness.clients_support import S3Cluster
from harness.recovery_support import HostSupervisor, delete_archive, start_restore, write_backup

NAME = "note.txt" if "--control" in sys.argv else "/note.txt"


def put_foreign_object(cluster, prefix):
    response = cluster.call_s3("PUT", prefix + NAME, body=b"note")
    assert response.status == 200, f"PUT {prefix + NAME}: {response}"
    return prefix + NAME


def check_foreign_keys():
    cluster = S3Cluster(1, coordinator_flags=SHORT_LEASE_FLAGS)
    HostSupervisor(cluster)
    prefixes, foreign_keys = {}, []
    for session_id in ("evicted", "removed"):
        cluster.create_session(session_id, b"old")
        cluster.checkpoint_session(session_id)
        key = next(key for key in cluster.list_keys() if f"/sessions/{session_id}/" in key)
        prefixes[session_id] = "/".join(key.split("/")[:4]) + "/"
        foreign_keys.append(put_foreign_object(cluster, prefixes[session_id]))
    cluster.write_disk(cluster.get_session("evicted"), b"new")
    cluster.send_command("evicted", "evict")
    assert cluster.call_api("DELETE", "sessions/removed").status == 204

    def list_remaining():
        return [key for key in cluster.list_keys(prefixes["removed"]) if key not in foreign_keys]

    wait_until(lambda: cluster.get_session("evicted")["state"] == "idle" and not list_remaining(), 35)
    state = cluster.get_session("evicted")["state"]
    results = [check_that(state == "idle", "the eviction ends", state)]
    results.append(check_that(not list_remaining(), "the deleted session's objects are removed", list_remaining()))
    for key in foreign_keys:
        cluster.call_s3("DELETE", key)
    assert cluster.wait_for_state("evicted", ["idle"], 30), "the eviction does not end without the foreign object"

    put_foreign_object(cluster, prefixes["evicted"].removesuffix("evicted/"))
    backup_path = write_backup(cluster)
    delete_archive(cluster)
    start_restore(cluster, backup_path)
    is_ready = cluster.coordinators[0].wait_until_ready(45)
    results.append(check_that(is_ready, "the restore ends", cluster.call_api("GET", "sessions/evicted")))
    for node in (cluster.hosts["host-1"], *cluster.coordinators):
        for line in [line for line in node.log_path.read_text().splitlines() if "note.txt" in line][:1]:
            print(f"{node.name}: {line[:400]}")
    return f"{results.count(False)} of 3 operations were blocked"


run_case(check_foreign_keys)
