#!/usr/bin/env python3
"""A resumed VM must not serve zeros for saved pages that its host failed to write back.

Steps: save a session with 4 MiB, and resume it on a host whose XFS file system is on a thin-provisioned volume. Read
the data. The volume is full for 1 s while the kernel writes the restored pages back. The kernel drops them from its
cache. Read again. The guest writes nothing after the resume. Needs root, and mkfs.xfs in PATH.
Expected: a read that answers 200 returns the saved data.
With --control the volume is never full.
"""

import contextlib
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case
from harness.power_support import IS_CONTROL, classify_pages, move_to_faulty_disk


def check_restored_pages():
    cluster, data = Cluster(2), os.urandom(4 * MIB)
    disk = move_to_faulty_disk(cluster.hosts["host-1"], file_system="xfs")
    with cluster.exclude_host("host-1"):
        cluster.create_idle_session("s1", data, memory_bytes=16 * MIB, disk_bytes=64 * MIB)
    cluster.resume_session("s1", host="host-1")
    assert cluster.read_disk("s1", len(data)).body == data, "wrong data before the fault"
    with contextlib.nullcontext() if IS_CONTROL else disk.exhaust_pool():
        disk.reclaim_page_cache()
    disk.reclaim_page_cache()
    response = cluster.read_disk("s1", len(data))
    counts = classify_pages(response.body, data) if response.status == 200 else response
    check_that(response.status != 200 or response.body == data, "read after the fault", counts)
    return f"pages of the saved data: {counts}"


run_case(check_restored_pages, host_options=["no_peer_reads"])
