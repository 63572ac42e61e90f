#!/usr/bin/env python3
"""A resumed QEMU guest must read memory that its host has loaded at nearly the usual speed.

Steps: start a process with a heap of 300 MiB, pause, and resume on another host. Wait 10 s for the background load.
Compute the heap's CRC twice, and time both inside the guest.
Expected: the first read takes at most twice as long as the second, and the CRC is unchanged.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, check_that, run_case

PROGRAM = """
import os, time, zlib
seed = os.urandom(1 << 20)
heap = [b"%d" % index + seed for index in range(300)]
for _ in range(3):
    open("request").read()
    checksum, start_time = 0, time.monotonic()
    for block in heap:
        checksum = zlib.crc32(block, checksum)
    seconds = time.monotonic() - start_time
    with open("response", "w") as response:
        print(checksum, seconds, file=response)
"""


def read_heap(sandbox):
    checksum, seconds = sandbox.commands.run("echo > request; cat response", timeout=90).stdout.split()
    return checksum, float(seconds)


def check_first_read():
    cluster = QemuCluster()
    sandbox = Sandbox.create()
    sandbox.files.write("heap.py", PROGRAM)
    sandbox.commands.run("mkfifo request response; python3 heap.py >/dev/null 2>&1 &")
    expected_checksum, _ = read_heap(sandbox)
    cluster.migrate_sandbox(sandbox)
    sandbox.commands.run("sleep 10")
    (checksum, first_seconds), (_, second_seconds) = read_heap(sandbox), read_heap(sandbox)
    check_equal(checksum, expected_checksum, "CRC after the resume")
    check_that(first_seconds <= 2 * second_seconds, "the first read takes at most twice as long as the second")
    return (
        f"first read {first_seconds:.2f} s, second {second_seconds:.2f} s: {first_seconds / second_seconds:.1f} times"
    )


run_case(check_first_read)
