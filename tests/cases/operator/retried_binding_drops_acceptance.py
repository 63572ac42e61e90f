#!/usr/bin/env python3
"""`--abandon-timeline` must end the restore of a backup of release 9804ebf although its binding is repeated.

Steps: take a backup with RELEASED_PROGRAM, upgrade, and write to a running session. Lose the bucket and the replicas.
Restore the backup into an empty bucket with --abandon-timeline on one replica. The store's reply to that replica's
PUT of the marker is 3 s late.
Expected: the recovery ends, and the session continues from its VM.
--control omits the delay. --repeat omits it too, and starts the restore again once the store is bound.
"""

import os
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, Proxy, check_equal, check_that, run_case, wait_until
from harness.move_support import (
    abandon_bucket,
    get_recovery_error,
    get_store_id,
    get_timeline,
    start_empty_store,
    stop_nodes,
)
from harness.operator_support import install_binary
from harness.recovery_support import HostSupervisor, start_restore, write_backup
from harness.runner import BINARY


def check_restore():
    install_binary(os.environ["RELEASED_PROGRAM"])
    cluster = Cluster(2, SHORT_LEASE_FLAGS)
    cluster.create_idle_session("work", b"old")
    backup_path = write_backup(cluster)
    stop_nodes(cluster.nodes[1:])
    install_binary(BINARY)
    for node in cluster.nodes[1:]:
        node.start_process()
    assert all(node.wait_until_ready() for node in cluster.nodes[1:]), "the upgrade has failed"
    cluster.create_session("live", b"live")
    time.sleep(3)

    abandon_bucket(cluster, get_timeline(cluster), cluster.coordinators[:1])
    stop_nodes(cluster.nodes[1:], 9)
    store = start_empty_store(cluster)
    for node in cluster.nodes[1:]:
        node.set_flag("--s3-endpoint", store.url)
    replica, proxy = cluster.coordinators[0], Proxy(store.port)
    replica.set_flag("--s3-endpoint", proxy.url)

    def delay_marker_reply(chunk):
        if chunk.startswith(b"PUT") and b"cluster-marker" in chunk.split(b"\r\n")[0]:
            proxy.is_reply_blocked, proxy.request_observer = True, None
            threading.Timer(3, setattr, (proxy, "is_reply_blocked", False)).start()

    if not {"--control", "--repeat"} & set(sys.argv):
        proxy.request_observer = delay_marker_reply
    HostSupervisor(cluster)
    start_restore(cluster, backup_path)
    assert wait_until(lambda: get_store_id(cluster), 20), "the store is not bound"
    assert not proxy.request_observer, "the proxy has seen no PUT of a marker"
    if "--repeat" in sys.argv:
        start_restore(cluster, backup_path)
    if check_that(replica.wait_until_ready(45), "the recovery ends in 45 s", get_recovery_error(cluster)):
        assert wait_until(lambda: cluster.accept_rollback("live").status == 200, 20, 1), "the rollback has failed"
        check_equal(cluster.read_disk("live", 4).body, b"live", "the write in the surviving VM")


run_case(check_restore)
