#!/usr/bin/env python3
"""A pause and a resume must not change the scheduling of a guest that is only busy.

Steps: start two sleeping processes, one with SCHED_FIFO and one with nice -5. As `user`, start LOOP_COUNT busy loops
with the default policy. The guest still answers. Pause and connect, up to three times.
Expected: both processes keep their policy and nice value. With --control there is one busy loop.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, run_case

LOOP_COUNT = 1 if "--control" in sys.argv else 150


def read_scheduling(sandbox, pids):
    """Return the nice value and the policy of each process."""
    rows = [sandbox.files.read(f"/proc/{pid}/stat", request_timeout=120).split() for pid in pids]
    return [(int(row[18]), int(row[40])) for row in rows]


def check_priorities():
    QemuCluster(1)
    sandbox = Sandbox.create()
    commands = [f"{prefix} sleep 9999 >/dev/null 2>&1 & echo $!" for prefix in ("chrt --fifo 10", "nice -n -5")]
    pids = [int(sandbox.commands.run(command, user="root").stdout) for command in commands]
    sandbox.commands.run(f"for i in $(seq {LOOP_COUNT}); do (sleep 15; while :; do :; done) >/dev/null 2>&1 & done")
    time.sleep(20)
    expected = read_scheduling(sandbox, pids)
    assert expected == [(0, 1), (-5, 0)], f"before the pause: {expected}"
    for _ in range(3):
        sandbox.pause(request_timeout=120)
        sandbox.connect()
        if not check_equal(read_scheduling(sandbox, pids), expected, "(nice, policy) after the resume"):
            break


run_case(check_priorities, 300)
