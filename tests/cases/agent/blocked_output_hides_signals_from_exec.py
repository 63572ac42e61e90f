#!/usr/bin/env python3
"""In `session exec`, "Ctrl-C terminates the command, and a second one kills it" (configuration.md), also while the
reader of its standard output is not reading, as a pager does.

Steps: run `yes` through `session exec` into a pipe, and read one line. Send SIGINT twice and then SIGTERM to the CLI.
Expected: `yes` has ended within 20 s.
With --control the pipe is read to its end.
"""

import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import check_that, run_case, start_task, wait_until
from harness.agent_support import IS_CONTROL, start_cli, start_cluster


def check_signals() -> str:
    cluster, sandbox = start_cluster(1), Sandbox.create()
    process = start_cli(cluster, "session", "exec", sandbox.sandbox_id, "yes", stdout=subprocess.PIPE)
    assert process.stdout.readline() == b"y\n", "no output"
    if IS_CONTROL:
        start_task(process.stdout.read)
    for signal_number in (signal.SIGINT, signal.SIGINT, signal.SIGTERM):
        time.sleep(2)
        process.send_signal(signal_number)
    has_ended = wait_until(lambda: not sandbox.commands.list(), 20, 0.5)
    figure = f"command_count={len(sandbox.commands.list())}, CLI exit_code={process.poll()}"
    check_that(has_ended, "the command has ended", figure)
    return figure


run_case(check_signals, timeout=300)
