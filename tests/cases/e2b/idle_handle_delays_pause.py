#!/usr/bin/env python3
"""A pause must not wait for the stream of a command that has long been silent.

Steps: with a grace period that exceeds the pause's timeout, start a background command that prints a line and waits
for input. Pause the sandbox, resume it, connect to the command and send the input.
Expected: the pause succeeds, the old handle fails, and the new one has all output.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, capture_result, check_equal, check_that, run_case


def check_pause() -> None:
    QemuCluster(host_count=1, host_flags="--eviction-grace-period 10m")
    sandbox = Sandbox.create(timeout=600)
    command = sandbox.commands.run("echo first; head -n 1", background=True, stdin=True, timeout=0)
    next(iter(command))
    result = capture_result(sandbox.pause, request_timeout=120)
    check_that(not isinstance(result, Exception), "the pause does not wait for the grace period", repr(result))
    check_that(isinstance(capture_result(command.wait), Exception), "the pause cuts the old handle")

    sandbox.connect()
    handle = sandbox.commands.connect(command.pid, timeout=120)
    sandbox.commands.send_stdin(command.pid, "second\n")
    check_equal(handle.wait().stdout, "first\nsecond\n", "the output after the resume")


run_case(check_pause, timeout=400)
