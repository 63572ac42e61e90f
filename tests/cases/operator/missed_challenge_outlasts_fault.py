#!/usr/bin/env python3
"""A host must not stay `store_unreachable` once the cluster has moved to the host's bucket.

Steps: run two sessions. Stop all nodes and copy the bucket. Start the hosts with the new endpoint, and the replicas
with the former one. Restart the replicas with the new endpoint 5 s later, and open a timeline there.
Expected: within 60 s (with --long: 700 s) all hosts are healthy, and `fleet status` exits with 0.
With --control the replicas have the new endpoint at once. With --one-replica only coordinator-1 has the former one.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, check_that, run_case, wait_until
from harness.move_support import open_timeline, restart_replicas, set_profile, start_store_copy


def check_health():
    cluster = Cluster(2)
    for session_id in ("work", "other"):
        cluster.create_session(session_id, b"old")
    for node in cluster.nodes[1:]:
        node.stop_process(signal.SIGTERM)
    store = start_store_copy(cluster)
    set_profile(cluster, store, get_latency="26ms", put_latency="70ms")
    stale_count = 0 if "--control" in sys.argv else 1 if "--one-replica" in sys.argv else 3
    for node in cluster.nodes[1:]:
        if node not in cluster.coordinators[:stale_count]:
            node.set_flag("--s3-endpoint", store.url)
        node.start_process()
    assert all(node.wait_until_ready() for node in cluster.nodes[1:]), "a node is not ready after the copy"
    time.sleep(5)
    restart_replicas(cluster, store)
    assert all(node.wait_until_ready() for node in cluster.nodes[1:]), "a node is not ready after the correction"
    open_timeline(cluster, is_sealed=False)
    start_time = time.monotonic()
    cluster.checkpoint_session("work")
    time.sleep(5)

    def list_healths():
        return [cluster.get_host(name)["health"] for name in cluster.hosts]

    wait_until(lambda: set(list_healths()) == {"healthy"}, 700 if "--long" in sys.argv else 55, 1)
    figure = f"{list_healths()} after {time.monotonic() - start_time:.0f} s"
    check_that(set(list_healths()) == {"healthy"}, "all hosts are healthy", figure)
    check_equal(cluster.run_cli("fleet", "status").returncode, 0, "the exit code of fleet status")
    return figure


run_case(check_health, 800)
