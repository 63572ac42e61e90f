#!/usr/bin/env python3
"""A delete must end every process of a VM that was stopped with SIGSTOP.

Steps: send SIGSTOP to the process group of a sandbox's supervisor, and kill the sandbox.
Expected: none of the VM's processes is left after 10 s.

--control sends no signal.
"""

import os
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, run_case, wait_until
from harness.processes import list_descendants, read_arguments


def check_processes():
    host = QemuCluster(1).hosts["host-1"]
    sandbox = Sandbox.create()
    pids = host.list_vms()
    if "--control" not in sys.argv:
        os.killpg(next(pid for pid in pids if os.getpgid(pid) == pid), signal.SIGSTOP)
    assert sandbox.kill(), "the sandbox was not found"
    wait_until(lambda: not set(pids) & set(list_descendants()), 10)
    remaining_processes = [read_arguments(pid)[-1] for pid in set(pids) & set(list_descendants())]
    check_equal(remaining_processes, [], "last arguments of the remaining processes")
    return f"{len(remaining_processes)} of {len(pids)} processes are left"


run_case(check_processes)
