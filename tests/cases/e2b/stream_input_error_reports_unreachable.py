#!/usr/bin/env python3
"""An input stream to a command that has ended must not report that the sandbox is unreachable.

Steps: 20 times each, stream 30 MB to a command that has already ended, and to one that exits after 3 MB.
Expected: `stream_input` succeeds or raises the agent's error, but not SandboxUnreachableException.

`--control` streams 10 bytes to the first, and lets the second read all of its input.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b.exceptions import SandboxUnreachableException

from e2b import Sandbox
from harness import QemuCluster, capture_result, check_equal, get_stdout, run_case

IS_CONTROL = "--control" in sys.argv
ROUND_COUNT = 20
CHUNKS = [b"x" * 100_000] * 300


def stream_to_ended_command(sandbox):
    handle = sandbox.commands.run("true", background=True, stdin=True)
    handle.wait()
    sandbox.commands.stream_input(handle.pid, [bytes(10)] if IS_CONTROL else CHUNKS)


def stream_to_exiting_command(sandbox):
    byte_count = 3_000_000
    handle = sandbox.commands.run(f"head -c {byte_count} >/dev/null", background=True, stdin=True)
    sandbox.commands.stream_input(handle.pid, CHUNKS[: byte_count // len(CHUNKS[0])] if IS_CONTROL else CHUNKS)


def check_input_errors():
    QemuCluster(1)
    sandbox, figures = Sandbox.create(), []
    for operation in (stream_to_ended_command, stream_to_exiting_command):
        results = [capture_result(operation, sandbox) for _ in range(ROUND_COUNT)]
        assert get_stdout(sandbox, "echo ok") == "ok\n", "the sandbox does not answer"
        unreachable_count = sum(isinstance(result, SandboxUnreachableException) for result in results)
        check_equal(unreachable_count, 0, f"{operation.__name__}: calls that raised SandboxUnreachableException")
        figures.append(f"{operation.__name__}: {unreachable_count} of {ROUND_COUNT} unreachable")
    return "; ".join(figures)


run_case(check_input_errors, timeout=240)
