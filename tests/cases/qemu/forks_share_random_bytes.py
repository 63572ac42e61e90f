#!/usr/bin/env python3
"""Each fork of a Linux guest must continue its parent's processes, and have its own random bytes.

Steps: start a process that waits for a line on a FIFO, and then draws bytes from the kernel. Fork the sandbox twice,
and kill it. Write the line in each fork.
Expected (sandboxes.md: "Its kernel is reseeded ... before its first request"): the process answers in each fork, with
other bytes.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, run_case

FORK_COUNT = 2
WAITING_PROCESS = (
    "mkfifo request reply; setsid sh -c 'read line <request; od -An -tx1 -N16 /dev/urandom >reply' &>/dev/null &"
)


def check_forks() -> str:
    QemuCluster(2)
    parent = Sandbox.create()
    parent.commands.run(WAITING_PROCESS)
    forks = parent.fork(count=FORK_COUNT, request_timeout=120)
    parent.kill()
    draws = {fork.commands.run("echo >request; cat reply").stdout.strip() for fork in forks}
    check_equal(len(draws - {""}), FORK_COUNT, "the number of different draws")
    return f"{len(draws)} different draws"


run_case(check_forks, timeout=300)
