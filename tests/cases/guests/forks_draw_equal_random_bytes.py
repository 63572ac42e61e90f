#!/usr/bin/env python3
"""Forks of a Linux guest must not draw the same random bytes from the kernel after the fork (concepts.md: Forks).

Steps: in a guest with two CPUs, start a process that keeps recording its monotonic time and then 8 random bytes. Fork
the sandbox, and stop the process in each fork. A record from before the fork is the same in all of them.
Expected: no two records with different times have the same bytes. With --control the process waits during the fork.
"""

import sys
from collections import defaultdict
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, run_case
from harness.operator_support import IS_CONTROL

FORK_COUNT = 3
CPU_ARGUMENTS = ("--qemu-cpu-count", "2")
RECORDER = f"""
import os, time
records = []
open("/tmp/started", "w").close()
while not os.path.exists("/tmp/stop"):
    if not {IS_CONTROL}:
        records.append((time.monotonic_ns(), os.urandom(8)))
records.append((time.monotonic_ns(), os.urandom(8)))
with open("/tmp/records", "w") as file:
    file.writelines(f"{{nanoseconds}} {{data.hex()}}\\n" for nanoseconds, data in records)
open("/tmp/finished", "w").close()
"""


class TwoCpuCluster(QemuCluster):
    """With one CPU, the guest's init usually preempts the process, and reseeds the kernel first."""

    driver_arguments = (*QemuCluster.driver_arguments, *CPU_ARGUMENTS)

    def build_template(self, name, *arguments):
        super().build_template(name, *arguments, *CPU_ARGUMENTS)


def check_forks():
    TwoCpuCluster(1)
    parent = Sandbox.create()
    parent.files.write("/tmp/recorder.py", RECORDER)
    parent.commands.run("setsid python3 /tmp/recorder.py &>/dev/null & until [ -e /tmp/started ]; do sleep 0.2; done")
    times_by_draw = defaultdict(set)
    for fork in parent.fork(count=FORK_COUNT, request_timeout=120):
        fork.commands.run("touch /tmp/stop; until [ -e /tmp/finished ]; do sleep 0.2; done")
        for nanoseconds, draw in map(str.split, fork.files.read("/tmp/records").splitlines()):
            times_by_draw[draw].add(nanoseconds)
    assert times_by_draw, "the forks have no records"
    check_equal(
        sum(len(times) > 1 for times in times_by_draw.values()), 0, "the draws that several forks have repeated"
    )


run_case(check_forks, timeout=400)
