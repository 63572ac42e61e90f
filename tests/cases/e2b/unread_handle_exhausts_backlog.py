#!/usr/bin/env python3
"""A handle that is never read must not block a command that another client reads, whatever the size of the output.

Steps: in a guest of 256 MiB, whose backlog budget is below 32 MiB, start a background command that prints 56 MiB. Keep
its handle without reading it, and read the output through `commands.connect`.
Expected: the reader receives all output, and never waits for 10 s.

`--control` disconnects the first handle. `--large` prints 96 MiB in a guest of 1 GiB, whose budget is 64 MiB.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import MIB, QemuCluster, check_equal, run_case, start_task

MEMORY, OUTPUT_MIB = ("1GiB", 96) if "--large" in sys.argv else ("256MiB", 56)
STALL_SECONDS = 10


def check_unread_handle():
    QemuCluster(1, memory=MEMORY)
    sandbox = Sandbox.create()
    command = f"read line; head -c {OUTPUT_MIB}M /dev/zero"
    unread_handle = sandbox.commands.run(command, background=True, stdin=True, timeout=0)
    if "--control" in sys.argv:
        unread_handle.disconnect()
    handle = sandbox.commands.connect(unread_handle.pid, timeout=0)
    sandbox.commands.send_stdin(handle.pid, "\n")
    reads = [(time.monotonic(), 0)]
    reader = start_task(handle.wait, on_stdout=lambda text: reads.append((time.monotonic(), len(text))))
    while not reader.done() and time.monotonic() - reads[-1][0] < STALL_SECONDS:
        time.sleep(0.2)
    received_bytes = sum(length for _, length in reads)
    check_equal(received_bytes, OUTPUT_MIB * MIB, f"bytes received before a stall of {STALL_SECONDS} s")
    return f"{received_bytes / MIB:.1f} of {OUTPUT_MIB} MiB received in {reads[-1][0] - reads[0][0]:.0f} s"


run_case(check_unread_handle)
