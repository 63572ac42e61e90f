#!/usr/bin/env python3
"""After a move of the bucket, a snapshot in the former bucket must not replace the saved one when its VM has exited.

Steps: save "old" in a session on host-2, and write "new". Stop the coordinators and host-1; host-2 is overlooked, and
keeps running with the former bucket. Copy all objects to a second store. host-2 then stores a background checkpoint in
the former one. Start the others with the new endpoint. Correct the setting of host-2 and reboot it, which ends its VM.
Accept the rollback on host-1.
The move has no seal, so it abandons the timeline.
Expected: "a wrong bucket [...] only delays work", so the session resumes with at least the saved "old".
With --control host-2 is stopped with the other nodes.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case, wait_until
from harness.move_support import copy_store, open_timeline

IS_CONTROL = "--control" in sys.argv


def check_move():
    cluster = Cluster(2, "--suspect-timeout 3s --lease-duration 30s", "--checkpoint-interval 8s", proxy_store=True)
    host = cluster.hosts["host-2"]
    with cluster.exclude_host("host-1"):
        session = cluster.create_session("work", b"old")
    cluster.checkpoint_session("work")
    print("saved:", cluster.get_session("work")["saved_snapshot"])
    old_paths = set(cluster.list_objects(".manifest"))
    host.store_proxy.is_blocked = True  # The upload is slow.
    cluster.write_disk(session, b"new")
    moved_nodes = [*cluster.coordinators, cluster.hosts["host-1"]]
    for node in [*moved_nodes, *[host] * IS_CONTROL]:
        node.stop_process(signal.SIGTERM)
    new_store = copy_store(cluster)
    host.store_proxy.is_blocked = False
    if not IS_CONTROL:
        assert wait_until(lambda: set(cluster.list_objects(".manifest")) - old_paths, 40), "host-2 stored no snapshot"
        time.sleep(2)
    new_store.start_process()
    time.sleep(1)
    for node in moved_nodes:
        node.set_flag("--s3-endpoint", new_store.url)
        node.start_process()
    open_timeline(cluster, is_sealed=False)
    assert all(node.wait_until_ready() for node in moved_nodes), "a node is not ready after the move"
    time.sleep(5)
    print("after the move:", cluster.get_session("work")["saved_snapshot"])
    host.crash_host()
    host.set_flag("--s3-endpoint", new_store.url)
    host.start_process()
    assert host.wait_until_ready(), "host-2 is not ready with the new endpoint"
    assert wait_until(lambda: cluster.get_session("work")["state"] != "active", 60), "the session stays active"
    time.sleep(10)
    print("after the reboot:", cluster.get_session("work"))
    body = {"allow_rollback": True, "epoch": cluster.get_session("work")["epoch"], "host": "host-1"}
    response = cluster.send_command("work", "resume", body, timeout=60)
    read = cluster.read_disk("work", 3)
    check_that(read.body in (b"old", b"new"), "the session has its saved write", read)
    print("manifests in the new bucket:", [path.name for path in new_store.data_directory.rglob("*.manifest*")])
    return f"the resume gave {response.status}; dead_reason={cluster.get_session('work').get('dead_reason')}"


run_case(check_move, host_options=["no_peer_reads"])
