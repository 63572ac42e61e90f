#!/usr/bin/env python3
"""After a move to another bucket, a node that still has the former bucket must not save or judge sessions there.

Steps: stop all coordinators and agents, copy all objects to a second store,
and start the nodes with the new endpoint. host-2 keeps its
former setting, like a machine that was off during the move. Write to a session on host-2 and evict it. Resume it on
host-1.
The move has no seal, so it abandons the timeline.
Expected: "a wrong bucket [...] only delays work": the session is not idle until its snapshot is in the cluster's store.
With --control host-2 has the new endpoint too.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case, wait_until
from harness.move_support import copy_store, open_timeline


def check_move():
    cluster = Cluster(2)
    cluster.create_idle_session("work", b"old")
    for node in cluster.nodes[1:]:
        node.stop_process(signal.SIGTERM)
    new_store = copy_store(cluster)
    new_store.start_process()
    time.sleep(1)
    for node in cluster.nodes[1:]:
        if node.name != "host-2" or "--control" in sys.argv:
            node.set_flag("--s3-endpoint", new_store.url)
        node.start_process()
    open_timeline(cluster, is_sealed=False)
    assert all(node.wait_until_ready() for node in cluster.nodes[1:]), "a node is not ready after the move"
    cluster.store_arguments[1] = new_store.url
    print("fleet verify after the move: exit code", cluster.verify_fleet().returncode)

    response = cluster.send_command("work", "resume", {"host": "host-2"})
    if response.status != 200:
        return f"host-2 refuses the session: {response}"
    cluster.write_disk(response.json, b"new")
    eviction = cluster.run_cli("session", "evict", "work", "--wait", "--timeout", "20s")
    if eviction.returncode != 0:
        return "the eviction waits"
    assert wait_until(lambda: not cluster.hosts["host-2"].list_vms(), 10), "the VM was not destroyed"
    response = cluster.send_command("work", "resume", {"host": "host-1"}, timeout=60)
    cluster.wait_for_state("work", ["active", "dead"], 10)
    session = cluster.get_session("work")
    if check_equal(session["state"], "active", f"the state after the resume ({response})"):
        check_equal(cluster.read_disk("work", 3).body, b"new", "the saved write")
    return f"evict --wait exited with 0; the resume gave {response.status}, dead_reason={session.get('dead_reason')}"


run_case(check_move)
