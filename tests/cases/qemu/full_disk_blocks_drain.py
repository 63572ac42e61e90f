#!/usr/bin/env python3
"""A drain must empty a QEMU host whose disk is full (runbook.md: "Evictions need no space").

Steps: run one sandbox on a host whose data directory is a tmpfs. Write a marker to the guest's disk and 32 MiB to its
memory. Fill the host's file system with another file, drain the host and wait for 45 s. Then free the space, and read
both files on the other host.
Expected: the host is drained while its disk is still full, and both files are intact.
Options: --eager uses eager restores. --control does not fill the disk.
"""

import contextlib
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import MIB, QemuCluster, check_equal, check_that, get_eager_flags, get_stdout, run_case, wait_until

DRAIN_TIMEOUT = 45
DIGEST_COMMAND = "cat marker /dev/shm/data | sha256sum"


def fill_file_system(path):
    with open(path, "ab", buffering=0) as file:
        for block_bytes in (MIB, 4096):
            with contextlib.suppress(OSError):
                for _ in range(4096):
                    file.write(bytes(block_bytes))


def check_full_disk_drain():
    host_flags = "--cache-size 0B " + (get_eager_flags() if "--eager" in sys.argv else "")
    cluster = QemuCluster(host_flags=host_flags, disk_sizes={"host-1": "1200M"})
    with cluster.exclude_host("host-2"):
        sandbox = Sandbox.create(timeout=600)
    sandbox.commands.run("echo work > marker && sync && head -c 32M /dev/urandom > /dev/shm/data")
    expected_digest = sandbox.commands.run(DIGEST_COMMAND).stdout
    filler_path = cluster.hosts["host-1"].data_directory / "filler"
    if "--control" not in sys.argv:
        fill_file_system(filler_path)
    start_time = time.monotonic()
    cluster.set_draining("host-1", True)
    is_drained = wait_until(lambda: cluster.is_host_drained("host-1"), DRAIN_TIMEOUT)
    elapsed = time.monotonic() - start_time
    session = cluster.get_session(sandbox.sandbox_id)
    check_that(is_drained, "the host is drained", f"state={session['state']}, saved={session.get('snapshot')}")
    filler_path.unlink(missing_ok=True)
    assert wait_until(lambda: cluster.is_host_drained("host-1"), 30), "not drained 30 s after the space was freed"
    check_equal(get_stdout(sandbox, DIGEST_COMMAND), expected_digest, "the files after the resume")
    return f"{'drained' if is_drained else 'not drained'} after {elapsed:.1f} s"


run_case(check_full_disk_drain, host_options=["evict_on_drain"])
