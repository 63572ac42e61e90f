#!/usr/bin/env python3
"""An input stream without a timeout must survive a pause between two chunks.

Steps: run the adapter with --client-timeout 5s instead of 120 s. Call `stream_input(timeout=0)` with a pause of 12 s
between two chunks.
Expected: the call succeeds, and the command receives both chunks. --control pauses for 1 s.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, capture_result, check_equal, check_that, run_case, wait_until

IS_CONTROL = "--control" in sys.argv


def generate_chunks():
    yield b"first "
    time.sleep(1 if IS_CONTROL else 12)
    yield b"second"


def check_idle_stream():
    QemuCluster(1, adapter_flags="--client-timeout 5s")
    sandbox = Sandbox.create()
    handle = sandbox.commands.run("cat >input", background=True, stdin=True, timeout=0)
    handle.disconnect()
    result = capture_result(sandbox.commands.stream_input, handle.pid, generate_chunks(), timeout=0)
    check_that(not isinstance(result, Exception), "stream_input succeeds", repr(result))
    wait_until(lambda: sandbox.files.read("input") == "first second", 3, 0.5)
    received_text = sandbox.files.read("input")
    check_equal(received_text, "first second", "input of the command")
    return f"stream_input gave {type(result).__name__}; the command received {received_text!r}"


run_case(check_idle_stream)
