#!/usr/bin/env python3
"""Beyond the backlog, an unread handle must lose no output. It may delay its command, which is a documented limit.

Steps: in a guest of 256 MiB, whose backlog budget is below 32 MiB, start a background command that prints 56 MiB. Keep
its handle without reading it, and read the output through `commands.connect`.
Read the first handle once the second has ended, or stalled for 10 s.
Expected: the second handle has received output by then, and both then receive all of it.

`--large` prints 96 MiB in a guest of 1 GiB, whose budget is 64 MiB.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import MIB, QemuCluster, check_equal, check_that, run_case, start_task

MEMORY, OUTPUT_MIB = ("1GiB", 96) if "--large" in sys.argv else ("256MiB", 56)
STALL_SECONDS = 10


def check_unread_handle():
    QemuCluster(1, memory=MEMORY)
    sandbox = Sandbox.create()
    command = f"read line; head -c {OUTPUT_MIB}M /dev/zero"
    unread_handle = sandbox.commands.run(command, background=True, stdin=True, timeout=0)
    handle = sandbox.commands.connect(unread_handle.pid, timeout=0)
    sandbox.commands.send_stdin(handle.pid, "\n")
    reads = [(time.monotonic(), 0)]
    reader = start_task(handle.wait, on_stdout=lambda text: reads.append((time.monotonic(), len(text))))
    while not reader.done() and time.monotonic() - reads[-1][0] < STALL_SECONDS:
        time.sleep(0.2)
    received_bytes = sum(length for _, length in reads)
    check_that(received_bytes > 0, "the other handle receives output meanwhile", received_bytes)
    for name, result in (("late", unread_handle.wait()), ("other", reader.result())):
        check_equal((len(result.stdout), result.stderr), (OUTPUT_MIB * MIB, ""), f"the output of the {name} reader")
    return f"{received_bytes / MIB:.1f} of {OUTPUT_MIB} MiB arrived before the first handle was read"


run_case(check_unread_handle)
