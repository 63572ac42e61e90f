#!/usr/bin/env python3
"""A snapshot in a wrong store must not count as saved, even if a follower always had the same wrong setting.

Steps: start a cluster and a second, empty store. Before any session is saved, restart one follower and host-1 with the
endpoint of the second store. Create a session on host-1, and evict it.
Expected: the session does not become `idle` while the cluster's store lacks its snapshot. A node that refuses to serve
with the wrong store is right too.
With --control only host-1 has the wrong endpoint.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case
from harness.cluster import Node


def check_eviction_to_wrong_store():
    cluster = Cluster(2)
    other_store = Node(cluster.directory, "other-store")
    other_store.arguments = list(cluster.store.arguments)
    other_store.set_flag("--listen", f"127.0.0.1:{other_store.port}")
    other_store.set_flag("--data-dir", other_store.data_directory)
    other_store.start_process()
    leader = cluster.get_leader()
    follower = next(node for node in reversed(cluster.coordinators) if node is not leader)
    for node in ([] if "--control" in sys.argv else [follower]) + [cluster.hosts["host-1"]]:
        node.set_flag("--s3-endpoint", other_store.url)
        node.stop_process()
        node.start_process()
        if not node.wait_until_ready():
            return f"{node.name} does not serve with the wrong store"
    time.sleep(8)
    with cluster.exclude_host("host-2"):
        cluster.create_session("s1", b"data", memory_bytes=MIB, disk_bytes=MIB)
    cluster.send_command("s1", "evict")
    is_idle = cluster.wait_for_state("s1", ["idle"], 10)
    is_stored = any(path.suffix == ".manifest" for path in cluster.list_objects("s1"))
    if not check_that(is_stored or not is_idle, "the session is idle only if the cluster's store has its snapshot"):
        cluster.set_draining("host-1", True)
        return f"the resume on host-2 gave {cluster.read_disk('s1', 4)}"[:160]


run_case(check_eviction_to_wrong_store)
