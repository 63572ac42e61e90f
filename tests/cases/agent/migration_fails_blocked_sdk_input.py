#!/usr/bin/env python3
"""A command of the E2B adapter continues across a migration "with each byte once" (sandboxes.md#live-migration). That
includes input which waits for the command, or for its source.

Steps: start two commands with stdin. The first reads only after a file appears; send it 100,000 bytes with
`send_stdin`. Send the second two lines with one `stream_input`. Drain the host between the lines, and create the file.
Expected: both calls succeed, and both commands get all their input.
With --control no host is drained.
"""

import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import check_equal, run_case, start_task
from harness.agent_support import IS_CONTROL, drain_host, start_cluster


def check_input() -> str:
    cluster, sandbox, has_moved = start_cluster(2), Sandbox.create(), threading.Event()

    def generate_lines() -> Iterator[str]:
        yield "first\n"
        has_moved.wait()
        yield "second\n"

    options = {"background": True, "stdin": True, "timeout": 0}
    counter = sandbox.commands.run("until [ -e start ]; do sleep 0.2; done; wc -c", **options)
    copier = sandbox.commands.run("cat", **options)
    send_task = start_task(sandbox.commands.send_stdin, counter.pid, "x" * 100_000, request_timeout=120)
    stream_task = start_task(sandbox.commands.stream_input, copier.pid, generate_lines(), timeout=0)
    time.sleep(3)
    if not IS_CONTROL:
        drain_host(cluster, sandbox.sandbox_id)
    has_moved.set()
    sandbox.files.write("start", "")
    check_equal(send_task.result(), None, "the result of send_stdin")
    check_equal(stream_task.result(), None, "the result of stream_input")
    outputs = []
    for handle in (counter, copier):
        sandbox.commands.close_stdin(handle.pid)
        outputs.append(handle.wait().stdout)
    check_equal(outputs, ["100000\n", "first\nsecond\n"], "the outputs")
    return f"outputs={outputs}"


run_case(check_input, timeout=400)
