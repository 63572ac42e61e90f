#!/usr/bin/env python3
"""A VM must not lose its unsaved work because its host's disk has lost a page that the saved snapshot has.

Steps: save a session with 4 MiB, and resume it on a host whose XFS file system is on a thin-provisioned volume. Write
to the guest's memory, and read the disk. The volume is full for 1 s while the kernel writes the restored pages back.
The kernel drops them from its cache. Read the disk and the memory. Needs root, and mkfs.xfs in PATH.
Expected: both reads return their data, because the lost pages are loaded from the snapshot again.
With --control the volume is never full.
"""

import contextlib
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_equal, check_that, run_case, wait_until
from harness.guests_support import describe_session
from harness.power_support import IS_CONTROL, move_to_faulty_disk


def check_lost_saved_page():
    cluster, data = Cluster(2, host_flags="--checkpoint-idle-delay 0s --checkpoint-interval 0s"), os.urandom(4 * MIB)
    disk = move_to_faulty_disk(cluster.hosts["host-1"], file_system="xfs")
    with cluster.exclude_host("host-1"):
        cluster.create_idle_session("s1", data, memory_bytes=16 * MIB, disk_bytes=64 * MIB)
    session = cluster.resume_session("s1", host="host-1")
    response = cluster.call_guest(session, "PUT", "memory?offset=0", b"unsaved")
    assert response.status == 200, f"write to memory: {response}"
    assert cluster.read_disk("s1", len(data)).body == data, "wrong data before the fault"
    with contextlib.nullcontext() if IS_CONTROL else disk.exhaust_pool():
        disk.reclaim_page_cache()
    disk.reclaim_page_cache()

    response = cluster.read_disk("s1", len(data), timeout=10)
    if not check_that(response.body == data, "the saved pages are read after the fault", response.status):
        wait_until(lambda: cluster.get_session("s1")["rollback_required"], 10)
    response = cluster.call_api("GET", "sessions/s1/guest/memory?offset=0&length=7", timeout=10)
    check_equal(response.body, b"unsaved", "the unsaved write to memory")
    return describe_session(cluster, "s1")


run_case(check_lost_saved_page, host_options=["no_peer_reads"])
