#!/usr/bin/env python3
"""Replicas whose disks have room for their next writes must restart.

Steps: give each replica a tmpfs, and create and delete sessions until the newest log segment exceeds 3 MiB. Fill each
file system with another file, except for 2 MiB. Check that the cluster still commits. Restart the replicas.
Expected: they become ready, and an idle session resumes.
Options: --control does not fill the file systems.
"""

import os
import shutil
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_equal, check_that, map_concurrently, run_case

SEGMENT_BYTES, FREE_BYTES = 3 * MIB, 2 * MIB


def get_largest_file_bytes(node):
    return max(path.stat().st_size for path in node.data_directory.rglob("*") if path.is_file())


def check_restart():
    cluster = Cluster(1, disk_sizes={f"coordinator-{index}": "64M" for index in (1, 2, 3)})
    cluster.create_idle_session("saved", b"saved")

    def create_and_delete(session_id):
        cluster.create_session(session_id, metadata={"key": os.urandom(2000).hex()})
        cluster.call_api("DELETE", f"sessions/{session_id}")

    for batch in range(200):
        if get_largest_file_bytes(cluster.coordinators[0]) > SEGMENT_BYTES:
            break
        map_concurrently(create_and_delete, [f"s{batch}-{index}" for index in range(8)])
    for node in [] if "--control" in sys.argv else cluster.coordinators:
        (node.data_directory / "filler").write_bytes(bytes(shutil.disk_usage(node.data_directory).free - FREE_BYTES))
    cluster.create_idle_session("later", b"later")
    for node in cluster.coordinators:
        node.stop_process(signal.SIGTERM)
        node.start_process()
        is_ready = node.wait_until_ready(10)
        free_bytes = shutil.disk_usage(node.data_directory).free
        detail = f"free_bytes={free_bytes}, {node.log_path.read_text().splitlines()[-1]}"
        check_that(is_ready, f"{node.name} is ready", detail)
    check_equal(cluster.read_disk("saved", 5).body, b"saved", "the idle session's data")


run_case(check_restart, 300)
