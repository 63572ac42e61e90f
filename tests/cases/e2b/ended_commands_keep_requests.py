#!/usr/bin/env python3
"""Ended commands must not hold much more guest memory than the documented 16 MiB of output.

Steps: run 256 commands without output, each with 800 kB of `envs`, which is within the documented limit.
Expected: `Shmem` in /proc/meminfo grows by less than 32 MiB.

`--control` passes 800 bytes.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_that, run_case

VALUE_BYTES = 100 if "--control" in sys.argv else 100_000


def read_shared_mebibytes(sandbox):
    return int(sandbox.files.read("/proc/meminfo").split("Shmem:")[1].split()[0]) // 1024


def check_retained_memory():
    QemuCluster(1)
    sandbox = Sandbox.create()
    initial_size = read_shared_mebibytes(sandbox)
    for _ in range(256):
        sandbox.commands.run("true", envs={f"INPUT_{index}": "x" * VALUE_BYTES for index in range(8)})
    growth = read_shared_mebibytes(sandbox) - initial_size
    check_that(growth < 32, f"Shmem grew by {growth} MiB in a guest of 512 MiB")


run_case(check_retained_memory, timeout=600)
