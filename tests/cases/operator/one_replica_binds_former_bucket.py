#!/usr/bin/env python3
"""One replica with the former endpoint and --abandon-timeline must not move the cluster back.

Steps: move the bucket as documented. Restart one replica with the former endpoint and --abandon-timeline.
Expected: the flag binds a store only "if most replicas use that store", so the id stays and evictions still end.
With --control that replica names a third, empty store.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, check_that, run_case
from harness.cluster import Node
from harness.move_support import get_store_id, get_timeline, move_bucket


def check_minority():
    cluster = Cluster(1)
    cluster.create_idle_session("work", b"old")
    time.sleep(2)
    move_bucket(cluster)
    cluster.write_disk(cluster.resume_session("work"), b"new")
    expected_id, wrong_store, replica = get_store_id(cluster), cluster.store, cluster.coordinators[2]
    if "--control" in sys.argv:
        wrong_store = Node(cluster.directory, "empty-store")
        wrong_store.arguments = list(cluster.store.arguments)
        wrong_store.set_flag("--listen", f"127.0.0.1:{wrong_store.port}")
        wrong_store.set_flag("--data-dir", wrong_store.data_directory)
        wrong_store.start_process()
    replica.stop_process()
    replica.set_flag("--s3-endpoint", wrong_store.url)
    replica.start_process("--abandon-timeline", get_timeline(cluster))
    time.sleep(15)
    check_equal(get_store_id(cluster), expected_id, "the store id")
    cluster.send_command("work", "evict")
    check_that(cluster.wait_for_state("work", ["idle"], 30), "the eviction ends within 30 s")


run_case(check_minority)
