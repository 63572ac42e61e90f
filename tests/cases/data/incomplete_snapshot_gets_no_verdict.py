#!/usr/bin/env python3
"""A session must not stay `idle` if its snapshot depends on a pack that the store can never return.

Needs MinIO (MINIO_PROGRAM, or `minio` in PATH), and root for a network namespace.
Steps: write 6 MiB and evict. Invert 16 bytes near the end of MinIO's file of the largest pack, so that MinIO reports
bit rot. Resume, write elsewhere, read the intact part, and evict. The snapshot is `incomplete`. Wait 30 s, or
--wait SECONDS.
Expected: the session is no longer `idle`, or it returns its data (storage.md: "a coordinator verifies the snapshot").
With --control the pack is not damaged.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, check_that, enter_network_namespace, map_concurrently, run_case, wait_until
from harness.clients_support import MinioCluster
from harness.data_support import IS_CONTROL, describe_session, invert_bytes

WAIT_SECONDS = int(sys.argv[sys.argv.index("--wait") + 1]) if "--wait" in sys.argv else 30


def check_verdict():
    enter_network_namespace()
    cluster, data = MinioCluster(1, host_flags="--cache-size 0"), os.urandom(6 * MIB)
    cluster.create_idle_session("s1", data)
    if not IS_CONTROL:
        pack_path = max(cluster.store.data_directory.rglob("part.1"), key=lambda path: path.stat().st_size)
        invert_bytes(pack_path, pack_path.stat().st_size * 7 // 8)
    cluster.write_disk(cluster.resume_session("s1"), b"later work", 64 * MIB)
    map_concurrently(lambda offset: cluster.read_disk("s1", MIB // 4, offset, timeout=2), range(0, len(data), MIB // 4))
    cluster.send_command("s1", "evict")
    assert cluster.wait_for_state("s1", ["idle", "dead"]), "the eviction has not ended after 60 s"
    figure = describe_session(cluster, "s1")
    assert ("integrity=intact" in figure) == IS_CONTROL, f"after the eviction: {figure}"

    wait_until(lambda: "integrity=incomplete" not in describe_session(cluster, "s1"), WAIT_SECONDS, 1)
    figure = describe_session(cluster, "s1")
    is_idle = cluster.get_session("s1")["state"] == "idle"
    response = cluster.read_disk("s1", len(data), timeout=10)
    check_that(not is_idle or response.body == data, "an idle session returns its data", f"status {response.status}")
    return figure


run_case(check_verdict, WAIT_SECONDS + 140)
