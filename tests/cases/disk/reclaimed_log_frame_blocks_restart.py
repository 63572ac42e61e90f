#!/usr/bin/env python3
"""A replica must restart after a failed sync, also once the kernel has dropped the lost frame from its cache.

Steps: put a follower on an ext4 file system on a thin-provisioned volume. The volume is full while the follower
receives 16 KB of commands, so its sync fails and it exits. The volume has space again, and the kernel drops its cached
pages. Start the follower up to three times, as its unit does. Needs root.
Expected: the follower is ready without a remount.
With --control the kernel keeps its cached pages.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, wait_until
from harness.power_support import IS_CONTROL, move_to_faulty_disk


def check_reclaimed_frame():
    cluster = Cluster(1)
    leader = cluster.get_leader()
    follower = next(node for node in cluster.coordinators if node is not leader)
    disk = move_to_faulty_disk(follower, size_bytes=256 * MIB)
    with disk.exhaust_pool():
        for index in range(4):
            body = {"id": f"s{index}", "metadata": {"note": "x" * 4000}, "memory_bytes": MIB, "disk_bytes": MIB}
            response = cluster.call_api("POST", "sessions", body, coordinator=leader)
            assert response.status == 201, f"create s{index}: {response}"
        assert wait_until(lambda: not follower.is_running(), 15), "the follower runs after its failed sync"
    print(*follower.log_path.read_text().splitlines()[-1:])
    if not IS_CONTROL:
        disk.reclaim_page_cache()

    for _ in range(3):
        follower.start_process()
        if is_ready := follower.wait_until_ready(10):
            break
    figure = follower.log_path.read_text().splitlines()[-1][-200:]
    check_that(is_ready, "the follower is ready", figure)
    return figure


run_case(check_reclaimed_frame)
