#!/usr/bin/env python3
"""After a move to a copy of the bucket, a snapshot that a host stored in the former bucket must not count as saved.

Steps: write to a session on host-2, and stop the coordinators and host-1. host-2 is overlooked: it keeps running with
the former bucket. Copy all objects to a second store. host-2 then stores a background checkpoint. Start the others with
the new endpoint, and after 10 s restart host-2 with it too. Checkpoint the session, crash host-2, and accept the
rollback on host-1.
The move has no seal, so it abandons the timeline.
Expected: "a wrong bucket [...] only delays work", so the session has the write that the checkpoint confirmed.
With --evict an eviction is uploading when the coordinators stop, and the session is resumed once it is idle.
With --control the objects are copied after host-2's upload.
"""

import shutil
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case, wait_until
from harness.move_support import copy_store, open_timeline

IS_EVICTION = "--evict" in sys.argv


def check_move():
    cluster = Cluster(2, "--suspect-timeout 3s", "--checkpoint-interval 8s", proxy_store=True)
    host = cluster.hosts["host-2"]
    with cluster.exclude_host("host-1"):
        session = cluster.create_session("work", b"old")
    cluster.checkpoint_session("work")
    old_paths = set(cluster.list_objects(".manifest"))
    host.store_proxy.is_blocked = True  # The upload is slow.
    cluster.write_disk(session, b"new")
    if IS_EVICTION:
        cluster.send_command("work", "evict")
        time.sleep(1)
    stopped_nodes = [*cluster.coordinators, cluster.hosts["host-1"]]
    for node in stopped_nodes:
        node.stop_process(signal.SIGTERM)
    new_store = copy_store(cluster)
    host.store_proxy.is_blocked = False
    assert wait_until(lambda: set(cluster.list_objects(".manifest")) - old_paths, 40), "host-2 stored no snapshot"
    time.sleep(2)
    if "--control" in sys.argv:
        shutil.copytree(cluster.store.data_directory, new_store.data_directory, dirs_exist_ok=True)
    new_store.start_process()
    time.sleep(1)
    for node in stopped_nodes:
        node.set_flag("--s3-endpoint", new_store.url)
        node.start_process()
    open_timeline(cluster, is_sealed=False)
    assert all(node.wait_until_ready() for node in stopped_nodes), "a node is not ready after the move"
    time.sleep(10)
    state = cluster.get_session("work")
    print("after the move:", state["state"], state["saved_snapshot"], "VMs:", len(host.list_vms()))
    host.stop_process(signal.SIGTERM)
    host.set_flag("--s3-endpoint", new_store.url)
    host.start_process()
    assert host.wait_until_ready(), "host-2 is not ready with the new endpoint"
    if IS_EVICTION:
        assert cluster.wait_for_state("work", ["idle", "dead"], 30), "the eviction did not end"
    else:
        time.sleep(3)
        cluster.checkpoint_session("work")
        host.crash_host()
        body = {"incarnation": cluster.get_host(host.name)["incarnation"]}
        assert wait_until(lambda: cluster.call_api("POST", "hosts/host-2/confirm-lost", body).status == 200, 20, 0.5)
    body = {"allow_rollback": not IS_EVICTION, "epoch": cluster.get_session("work")["epoch"], "host": "host-1"}
    response = cluster.send_command("work", "resume", body, timeout=60)
    check_equal(cluster.read_disk("work", 3).body, b"new", "the saved write")
    return f"the resume gave {response.status}; dead_reason={cluster.get_session('work').get('dead_reason')}"


run_case(check_move)
