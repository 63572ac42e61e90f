#!/usr/bin/env python3
"""A rollback that is requested within a dead host's lease must not discard the stored upload of its adopted VM.

Steps: write "new" to a running session on host-1. Lose the replicas, and kill both agents. Restore a backup, and start
host-1's agent after the recovery. Once the store has the VM's manifest, which is before the store's confirmation,
host-1 reboots with an empty disk. A client requests the rollback at once, and repeats it until it succeeds.
The archived log is deleted before the restore, which therefore searches the store.
Expected: the rollback has the write, which has reached both a surviving VM and the store.
With --control the client waits until the VM's lease has expired.
With --confirmed host-2 confirms the store first, and host-1 is lost for good between its manifest and its report.
With --unsaved the session has no earlier snapshot.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_equal, run_case, wait_until
from harness.move_support import stop_nodes
from harness.recovery_support import delete_archive, start_restore, wait_for_recovery, write_backup


def check_rollback():
    cluster = Cluster(2, "--suspect-timeout 6s --lease-duration 15s", proxy_store=True)
    host, other_host = cluster.hosts.values()
    if "--unsaved" in sys.argv:
        with cluster.exclude_host(other_host.name):
            cluster.create_session("work", b"old")
    else:
        cluster.create_idle_session("work", b"old")
    backup_path = write_backup(cluster)
    cluster.write_disk(cluster.resume_session("work", host=host.name), b"new", MIB)
    stop_nodes(cluster.nodes[1:], signal.SIGKILL)
    earlier_manifests = set(cluster.list_objects(".manifest"))

    def block_manifest_reply(chunk):
        if chunk.startswith(b"PUT") and b".manifest" in chunk[:300]:
            host.store_proxy.is_reply_blocked = True

    delete_archive(cluster)
    start_restore(cluster, backup_path)
    wait_for_recovery(cluster)
    if "--confirmed" in sys.argv:
        other_host.start_process()
        assert other_host.wait_until_ready(), "host-2 is not ready"
        cluster.create_session("other")
        host.store_proxy.request_observer = block_manifest_reply
    host.start_process()
    is_uploaded = wait_until(lambda: set(cluster.list_objects(".manifest")) - earlier_manifests, 20)
    assert is_uploaded, "host-1 has stored no manifest of the surviving VM"
    time.sleep(2)
    host.crash_host()
    if "--confirmed" not in sys.argv:
        host.erase_data()
        host.start_process()
    if "--control" in sys.argv:
        assert cluster.wait_for_state("work", ["unreachable", "idle"], 30), cluster.get_session("work")

    def request_rollback():
        response, session = cluster.accept_rollback("work"), cluster.get_session("work")
        print(response.status, session["state"], f"rollback_required={session['rollback_required']}")
        return response.status == 200

    assert wait_until(request_rollback, 45, 1), "the rollback has failed"
    check_equal(cluster.read_disk("work", 3, MIB).body, b"new", "the uploaded write of the surviving VM")


run_case(check_rollback)
