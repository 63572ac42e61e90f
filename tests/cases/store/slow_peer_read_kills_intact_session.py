#!/usr/bin/env python3
"""Any replica that reads a snapshot intact overrules the leader (api.md#damaged-snapshots), so no session is dead
without need.

Steps: evict a session with 64 MiB, and limit the store's downloads to 4 MB/s, so that a replica needs over 16 s to read
it. Flip one bit in each ranged GET of the leader only, and call `verify`.
Expected: the session is not `dead`. With --control the downloads are unlimited.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, Proxy, check_that, run_case
from harness.data_support import describe_session
from harness.store_support import IS_CONTROL, restart_node


def check_verdict():
    cluster, proxies = Cluster(1), {}
    for node in cluster.coordinators:
        proxies[node] = Proxy(cluster.store.port)
        restart_node(node, proxies[node].url)
    cluster.create_idle_session("s1", os.urandom(64 * MIB), memory_bytes=MIB, disk_bytes=64 * MIB)
    if not IS_CONTROL:
        cluster.set_store_profile(download_bandwidth=4_000_000)
    proxies[cluster.get_leader()].is_corrupting = True
    verification = cluster.send_command("s1", "verify", {}, timeout=100)
    is_dead = cluster.wait_for_state("s1", ["dead"], 1 if verification.status == 200 else 40)
    figure = f"verify {verification.status} after {verification.elapsed:.0f} s; {describe_session(cluster, 's1')}"
    check_that(not is_dead, "the intact session is not dead", figure)
    return figure


run_case(check_verdict)
