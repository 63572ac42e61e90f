#!/usr/bin/env python3
"""A move to one shared endpoint must refuse the former bucket, also if each replica had its own address for that.

Steps: each replica reaches the store at its own address, as with a local gateway. Move the bucket as documented, with
one new endpoint for all replicas. host-2 is restarted with its former setting. Write to a session there, and evict it.
Expected: "When a majority of the replicas have the same new endpoint and bucket, and find the marker there, they
replace the id, so the former bucket is refused". The session does not die, and has its write once host-2 is corrected.
With --control the replicas share the former address too.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, Proxy, check_equal, check_that, run_case
from harness.move_support import get_store_id, move_bucket


class GatewayCluster(Cluster):
    def _configure_coordinators(self, flags):
        super()._configure_coordinators(flags)
        for node in self.coordinators:
            node.set_flag("--s3-endpoint", Proxy(self.store.port).url)


def check_move():
    cluster = (Cluster if "--control" in sys.argv else GatewayCluster)(2)
    host = cluster.hosts["host-2"]
    with cluster.exclude_host("host-1"):
        session = cluster.create_session("work", b"old")
    cluster.checkpoint_session("work")
    time.sleep(2)
    former_id = get_store_id(cluster)
    store = move_bucket(cluster, [host.name])
    check_that(get_store_id(cluster) != former_id, "the move replaces the store id", get_store_id(cluster))
    session = cluster.resume_session("work")
    cluster.write_disk(session, b"new")
    cluster.send_command("work", "evict")
    cluster.wait_for_state("work", ["idle"], 10)
    host.stop_process()
    host.set_flag("--s3-endpoint", store.url)
    host.start_process()
    assert cluster.wait_for_state("work", ["idle", "dead"], 40), "the eviction did not end"
    response = cluster.send_command("work", "resume", {"host": "host-1"}, timeout=60)
    check_equal(cluster.read_disk("work", 3).body, b"new", "the saved write")
    return f"the resume gave {response.status}; dead_reason={cluster.get_session('work').get('dead_reason')}"


run_case(check_move, host_options=["no_peer_reads"])
