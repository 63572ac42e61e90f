#!/usr/bin/env python3
"""A client that reads a command's output slowly, but without a pause, must miss nothing.

Steps: start a command that prints 30 MB. Its handle reads about 100 kB a second for the first 40 s, and then at full
speed. A second handle from `commands.connect` reads at full speed.
Expected: the slow handle receives all of the output (docs/e2b.md: "A client that reads slowly delays the command, and
misses nothing").

`--control` omits the second handle.
"""

import sys
import time
from itertools import pairwise
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, run_case, start_task

IS_CONTROL = "--control" in sys.argv
OUTPUT_BYTES = 30_000_000
BYTES_PER_SECOND = 100_000
SLOW_SECONDS = 40


def check_slow_client():
    QemuCluster(1)
    sandbox = Sandbox.create()
    command = f"read line; yes 123456789 | head -c {OUTPUT_BYTES}"
    handle = sandbox.commands.run(command, background=True, stdin=True, timeout=0)
    if not IS_CONTROL:
        start_task(sandbox.commands.connect(handle.pid, timeout=0).wait)
    sandbox.commands.send_stdin(handle.pid, "\n")
    read_times = [time.monotonic()]

    def read_slowly(text):
        read_times.append(time.monotonic())
        if read_times[-1] - read_times[0] < SLOW_SECONDS:
            time.sleep(len(text) / BYTES_PER_SECOND)

    result = handle.wait(on_stdout=read_slowly)
    longest_interval = max(later - earlier for earlier, later in pairwise(read_times))
    print(f"longest interval between reads: {longest_interval:.2f} s; exit_code={result.exit_code}, {result.stderr!r}")
    check_equal(len(result.stdout), OUTPUT_BYTES, "bytes received by the slow handle")


run_case(check_slow_client, timeout=300)
