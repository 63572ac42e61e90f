#!/usr/bin/env python3
"""The default CPU model must support x86-64-v2, which binary packages such as NumPy's wheels need.

Steps: create a sandbox without --qemu-cpu, and read /proc/cpuinfo.
Expected: it lists every flag of x86-64-v2.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, run_case

REQUIRED_FLAGS = {"cx16", "lahf_lm", "pni", "popcnt", "sse4_1", "sse4_2", "ssse3"}


def check_cpu_flags():
    QemuCluster(1)
    flags = Sandbox.create().commands.run("grep -m 1 ^flags /proc/cpuinfo").stdout.split()
    missing_flags = sorted(REQUIRED_FLAGS - set(flags))
    check_equal(missing_flags, [], "missing flags")
    return f"missing flags: {' '.join(missing_flags) or 'none'}"


run_case(check_cpu_flags)
