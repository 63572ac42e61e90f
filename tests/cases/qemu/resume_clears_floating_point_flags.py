#!/usr/bin/env python3
"""A guest process must keep its floating-point exception flags across an eviction and a resume.

Steps: a process repeatedly clears the flags, overflows a multiplication, counts for a few milliseconds, and records an
error if fetestexcept(FE_OVERFLOW) is 0. NumPy detects overflows and divisions by zero in the same way. Move the sandbox
to the other host 8 times.
Expected: no error.
Options: --control takes 8 checkpoints instead, which stop and save the same QEMU but load nothing.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, run_case

REPEAT_COUNT = 8
PROGRAM = """
import ctypes, pathlib, sys
FE_OVERFLOW, FE_ALL_EXCEPT = 0x08, 0x3D
libm, large = ctypes.CDLL("libm.so.6"), sys.float_info.max
pathlib.Path("errors").touch()
while True:
    libm.feclearexcept(FE_ALL_EXCEPT)
    product = large * large
    for _ in range(5000):
        pass
    if not libm.fetestexcept(FE_OVERFLOW):
        with open("errors", "a") as file:
            print(f"product={product} without FE_OVERFLOW", file=file)
"""


def check_floating_point_flags():
    cluster = QemuCluster()
    sandbox = Sandbox.create(timeout=600)
    sandbox.files.write("check.py", PROGRAM)
    sandbox.commands.run("setsid python3 check.py >/dev/null 2>&1 & until test -e errors; do sleep 0.2; done")
    for _ in range(REPEAT_COUNT):
        time.sleep(2)
        if "--control" in sys.argv:
            cluster.checkpoint_session(sandbox.sandbox_id)
        else:
            cluster.migrate_sandbox(sandbox)
        sandbox.commands.run("pgrep -f check.py")
    time.sleep(1)
    error_count = len(sandbox.files.read("errors").splitlines())
    check_equal(error_count, 0, "overflows without their flag")
    return f"{error_count} flags lost in {REPEAT_COUNT} {'checkpoints' if '--control' in sys.argv else 'resumes'}"


run_case(check_floating_point_flags)
