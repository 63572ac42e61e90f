#!/usr/bin/env python3
"""A command must "continue after the resume" (e2b.md, `pause`), and not wait for a reader that the pause has ended.

Steps: a command prints 200,000 bytes and counts, ten times a second, while the SDK reads its output. Pause the sandbox,
which ends that stream, and resume it. Sample the counter for 20 s. --fork samples a fork instead.
Expected: the counter never stands still for 10 s.
With --control the handle is disconnected before the pause.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_that, run_case, start_task

SCRIPT = "while :; do head -c 200000 /dev/zero; echo >> /tmp/counter; sleep 0.1; done"
MAX_STALL_SECONDS = 10


def check_progress() -> str:
    cluster, sandbox = QemuCluster(1, memory="256MiB"), Sandbox.create()
    handle = sandbox.commands.run(SCRIPT, background=True, timeout=0)
    if "--control" in sys.argv:
        handle.disconnect()
    else:
        start_task(handle.wait)
    time.sleep(3)
    if "--fork" in sys.argv:
        response = cluster.send_command(sandbox.sandbox_id, "fork", {"ids": ["child"]}, timeout=60)
        assert response.status == 201, f"fork: {response}"
        sandbox = Sandbox.connect("child")
    else:
        sandbox.pause()
        sandbox.connect()
    start_time = change_time = time.monotonic()
    previous_count, stall_seconds = None, 0
    while (now := time.monotonic()) < start_time + 20:
        count = len(sandbox.files.read("/tmp/counter"))
        if count != previous_count:
            previous_count, change_time = count, now
        stall_seconds = max(stall_seconds, now - change_time)
        time.sleep(0.5)
    check_that(stall_seconds < MAX_STALL_SECONDS, f"no stall of {MAX_STALL_SECONDS} s")
    return f"the longest stall in 20 s lasted {stall_seconds:.0f} s"


run_case(check_progress)
