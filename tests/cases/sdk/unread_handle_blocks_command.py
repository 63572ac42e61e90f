#!/usr/bin/env python3
"""A client that does not read a command's output must not block the command or its other clients.

Steps: start a background command that prints 32 MiB, keep its handle without reading it, and read the output through
`commands.connect`.
Expected: within 50 s the command has printed everything, and the reader has received its exit code.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, capture_result, check_equal, run_case, start_task

COMMAND = "sleep 2; for i in $(seq 32); do head -c 1M /dev/zero; echo >> progress; done"


def check_unread_handle():
    QemuCluster(1)
    sandbox = Sandbox.create()
    unread_handle = sandbox.commands.run(COMMAND, background=True, timeout=0)
    reader = start_task(lambda: sandbox.commands.connect(unread_handle.pid, timeout=0).wait().exit_code)
    start_time = time.monotonic()
    check_equal(capture_result(reader.result, 50), 0, "exit code that the reader received")
    printed_mib = sandbox.files.read("progress").count("\n")
    check_equal(printed_mib, 32, "printed MiB")
    return f"{printed_mib} of 32 MiB printed after {time.monotonic() - start_time:.0f} s"


run_case(check_unread_handle)
