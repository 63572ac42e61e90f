#!/usr/bin/env python3
"""With a new template, `session exec` of an earlier release must print all output across a migration, or fail.

RELEASED_PROGRAM is the binary of 0cb8704b. Only the client runs it.
Steps: print 4,000,000 lines (31 MB), and read 2 MB/s. Drain the host once the client has printed 1 MB.
Expected: every byte, or an exit code other than 0.
With --control no host is drained.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import check_that, run_case, start_task
from harness.agent_support import IS_CONTROL, drain_host, start_cluster

LINE_COUNT = 4_000_000
EXPECTED_BYTES = sum(len(str(number)) + 1 for number in range(1, LINE_COUNT + 1))


def check_output() -> str:
    program = os.environ.get("RELEASED_PROGRAM")
    assert program, "RELEASED_PROGRAM is not set"
    cluster, sandbox = start_cluster(2), Sandbox.create()
    argv = [program, "session", "exec", "--coordinators", cluster.coordinators[0].url]
    argv += ["--api-token-file", cluster.get_token_path("client"), sandbox.sandbox_id, "seq", str(LINE_COUNT)]
    process = subprocess.Popen(argv, stdout=subprocess.PIPE)
    byte_count = len(process.stdout.read(1_000_000))
    drain_task = start_task(lambda: IS_CONTROL or drain_host(cluster, sandbox.sandbox_id))
    while chunk := process.stdout.read(100_000):
        byte_count += len(chunk)
        time.sleep(0.05)
    drain_task.result()
    figure = f"exit code {process.wait()}, {byte_count} of {EXPECTED_BYTES} bytes"
    check_that(process.returncode != 0 or byte_count == EXPECTED_BYTES, "all output, or an error", figure)
    return figure


run_case(check_output)
