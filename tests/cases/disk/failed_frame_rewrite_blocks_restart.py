#!/usr/bin/env python3
"""A replica must restart after a start whose rewrite of the last log frame failed.

Steps: put a replica on ext4 on a thin-provisioned volume. For up to 100 s, repeat: the volume is full while the replica
receives commands, so it exits. Start it during the fault, as its unit does. The volume has space again, and the kernel
drops its cached pages. Start the replica up to four times. Needs root. It depends on ext4's choice of blocks.
Expected: the replica is ready after each round, without a remount.
With --control it is not started during the fault.
"""

import itertools
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, capture_result, check_that, run_case, wait_until
from harness.power_support import IS_CONTROL, move_to_faulty_disk


def check_restarts():
    cluster, indexes = Cluster(1), itertools.count()
    node = cluster.coordinators[2]
    disk = move_to_faulty_disk(node, size_bytes=160 * MIB)

    def commit_commands():
        body = {"id": f"s{next(indexes)}", "memory_bytes": MIB, "disk_bytes": MIB, "metadata": {"key": "x" * 4000}}
        cluster.call_api("POST", "sessions", body, 3)
        cluster.call_api("DELETE", f"sessions/{body['id']}")
        return not node.is_running()

    deadline, exit_count = time.monotonic() + 100, 0
    while time.monotonic() < deadline:
        with disk.exhaust_pool():
            has_exited = bool(wait_until(commit_commands, 6, 0))
            exit_count += has_exited
            for _ in range(3):
                if not IS_CONTROL and not node.is_running():
                    node.start_process()
                    time.sleep(0.2)
        disk.reclaim_page_cache()
        for _ in range(4):
            if not node.is_running():
                node.start_process()
            time.sleep(0.3)
        if not node.wait_until_ready(10):
            check_that(False, "the replica is ready", node.log_path.read_text().splitlines()[-1])
            paths = sorted(node.data_directory.iterdir())
            print({path.name: capture_result(lambda: len(path.read_bytes())) for path in paths})
            disk.unmount_file_system()
            disk.mount_file_system()
            node.start_process()
            return f"not ready after {exit_count} exits; ready after a remount: {node.wait_until_ready(10)}"
    assert exit_count, "no sync failed"
    return f"ready after each of {exit_count} exits"


run_case(check_restarts)
