#!/usr/bin/env python3
"""The blocks of deleted files must leave a sandbox's snapshot.

Steps: write a file of 100 MiB with O_DIRECT, so that guest memory has no copy, and pause. Delete it, sync and pause.
Run FITRIM and pause.
Expected: within 15 s of the last pause, the sandbox's stored objects are at least 70 MiB smaller than with the file.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import MIB, QemuCluster, capture_result, check_that, run_case, wait_until

TRIM_PROGRAM = """
import fcntl, os, struct
FITRIM = 0xC0185879
fcntl.ioctl(os.open("/", os.O_RDONLY), FITRIM, struct.pack("QQQ", 0, 1 << 63, 0))
"""


def check_snapshot_size():
    cluster = QemuCluster(1, coordinator_flags="--sweep-interval 5s")
    sandbox = Sandbox.create()

    def get_stored_mib():
        sizes = [capture_result(os.path.getsize, path) for path in cluster.list_objects(sandbox.sandbox_id)]
        return sum(size for size in sizes if isinstance(size, int)) // MIB

    def measure_after_command(command):
        sandbox.commands.run(command, user="root")
        sandbox.pause()
        time.sleep(3)
        return get_stored_mib()

    sandbox.files.write("/trim.py", TRIM_PROGRAM)
    initial_mib = measure_after_command("dd if=/dev/urandom of=/output bs=1M count=100 oflag=direct && sync")
    assert initial_mib >= 100, f"the store has only {initial_mib} MiB of the sandbox"
    deleted_mib = measure_after_command("rm /output && sync && sleep 2")
    measure_after_command("python3 /trim.py")
    check_that(wait_until(lambda: get_stored_mib() <= initial_mib - 70, 12, 1), "the snapshot shrinks by 70 MiB")
    return f"stored MiB: {initial_mib} with the file, {deleted_mib} after rm, {get_stored_mib()} after FITRIM"


run_case(check_snapshot_size)
