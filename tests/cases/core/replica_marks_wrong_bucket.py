#!/usr/bin/env python3
"""A replica with a wrong store must not declare intact snapshots corrupt, even if it had that setting from the start.

Steps: start a cluster and a second, empty store. Before any session is saved, restart one replica with the endpoint of
the second store, and make it the leader. Create a session, evict it, and verify it. Delete six others, wait for the
removal of their records, and create their ids again through a replica with the right store.
Expected: the saved session stays `idle` and resumes. No record is removed while the cluster's store has its packs, and
no deleted id is reused. A replica that refuses to start with the wrong store is right too.
With --control the replica gets the wrong endpoint only after the first session is saved.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_equal, check_that, run_case
from harness.cluster import Node

SIZES = {"memory_bytes": MIB, "disk_bytes": MIB}


def elect_replica(cluster, replica):
    for _ in range(20):
        if (leader := cluster.get_leader()) is replica:
            return
        leader.stop_process()
        leader.start_process()
        assert leader.wait_until_ready(), f"{leader.name} is not ready after its restart"
    raise AssertionError(f"{replica.name} did not become the leader")


def check_wrong_store():
    cluster = Cluster(1, coordinator_flags="--deleted-retention 2s")
    other_store = Node(cluster.directory, "other-store")
    other_store.arguments = list(cluster.store.arguments)
    other_store.set_flag("--listen", f"127.0.0.1:{other_store.port}")
    other_store.set_flag("--data-dir", other_store.data_directory)
    other_store.start_process()
    if "--control" in sys.argv:
        cluster.create_idle_session("earlier", b"data", **SIZES)
    replica = cluster.coordinators[2]
    replica.set_flag("--s3-endpoint", other_store.url)
    replica.stop_process()
    replica.start_process()
    if not replica.wait_until_ready():
        return f"{replica.name} does not serve with the wrong store"
    time.sleep(3)
    elect_replica(cluster, replica)
    print("markers in the wrong store:", len(list(other_store.data_directory.rglob("*cluster-marker*"))))

    cluster.create_idle_session("s1", b"data", **SIZES)
    deleted_ids = [f"deleted-{index}" for index in range(6)]
    for session_id in deleted_ids:
        cluster.create_idle_session(session_id, b"secret", **SIZES)
        assert cluster.call_api("DELETE", f"sessions/{session_id}").status == 204, f"cannot delete {session_id}"
    print("status of the verification:", cluster.send_command("s1", "verify", {}, timeout=10).status)
    session = cluster.get_session("s1")
    check_equal((session["state"], session.get("dead_reason")), ("idle", None), "the state of the intact session")
    response = cluster.read_disk("s1", 4)
    check_that(response.body == b"data", "the intact session resumes", response)

    time.sleep(6)
    removed_ids = [it for it in deleted_ids if cluster.call_api("GET", f"sessions/{it}").status == 404]
    leaked_ids = [it for it in removed_ids if any(path.suffix == ".pack" for path in cluster.list_objects(it))]
    check_equal(leaked_ids, [], "sessions whose record is removed while the store has their packs")
    statuses = [cluster.call_api("POST", "sessions", {"id": it, **SIZES}).status for it in deleted_ids]
    check_that(201 not in statuses, "no deleted id is created again", statuses)


run_case(check_wrong_store)
