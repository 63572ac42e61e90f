#!/usr/bin/env python3
"""No input that the API accepts may stop the replicas (api.md: Errors and retries, a value out of range gives 400).

Steps: the operator sends `POST /v1/cell` with the cell's own members and version 2^64 - 1. Later `cell add` replaces
the cell's URLs. Replicas that have stopped are started again.
Expected: all replicas run, and a session can be read. With --control the version is 1,000.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case
from harness.region_support import IS_CONTROL, SMALL_SIZES, describe_result, join_urls


def check_largest_version():
    cluster = Cluster(1)
    cluster.create_session("s1", b"hello", **SMALL_SIZES)
    assert cluster.run_cli("cell", "add", join_urls(cluster.coordinators)).returncode == 0
    region = {**cluster.call_api("GET", "cell").json["region"], "version": 1000 if IS_CONTROL else 2**64 - 1}
    print(f"set_region: {cluster.call_api('POST', 'cell', {'set_region': region}).status}")
    result = cluster.run_cli("cell", "add", join_urls(reversed(cluster.coordinators)), "--timeout", "5s")
    print(f"cell add: {describe_result(result)}")
    for start in ("after cell add", "after a restart", "after a second restart"):
        time.sleep(5)
        stopped_nodes = [node for node in cluster.coordinators if not node.is_running()]
        check_equal([node.name for node in stopped_nodes], [], f"stopped replicas {start}")
        for node in stopped_nodes:
            node.start_process()
    for node in stopped_nodes[:1]:
        print(
            [line for line in node.log_path.read_text().splitlines() if "panicked" in line or "overflow" in line][-2:]
        )
    check_equal(cluster.read_disk("s1", 5, timeout=10).body, b"hello", "the session's disk")


run_case(check_largest_version)
