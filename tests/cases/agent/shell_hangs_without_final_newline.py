#!/usr/bin/env python3
"""`session shell` must exit at the end of its standard input, also if the last line has no newline.

Steps: pipe a command without a final newline into `session shell`, as `printf %s COMMAND` prints it.
Expected: the client exits within 30 s, and with 0 only if the command has run.
With --control the line ends with a newline.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import capture_result, check_that, run_case
from harness.agent_support import IS_CONTROL, start_cli
from harness.guest_network_support import GuestCluster


def check_exit() -> str:
    cluster = GuestCluster(1)
    cluster.create_guest("s1")
    process = start_cli(cluster, "session", "shell", "s1", stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)
    capture_result(process.communicate, b"touch /tmp/marker" + (b"\n" if IS_CONTROL else b""), 30)
    exit_code = process.poll()
    process.kill()
    has_run = cluster.run_command("s1", "test", "-e", "/tmp/marker")[0] == 0
    check_that(exit_code is not None, "the client exits within 30 s")
    check_that(has_run or exit_code != 0, "the command has run if the exit code is 0")
    return f"exit code {exit_code}, has_run={has_run}"


run_case(check_exit)
