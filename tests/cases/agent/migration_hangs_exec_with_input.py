#!/usr/bin/env python3
"""`session exec` must continue across a migration "with each byte once" (sandboxes.md#live-migration).

Steps: pipe 1 MB into `session exec -i`, whose command works for 12 s before it reads. Drain the host meanwhile.
Expected: the command counts 1,000,000 bytes, and the client exits with 0. It must at least end, with an error.
With --control no host is drained.
"""

import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import check_equal, check_that, run_case, start_task, wait_until
from harness.agent_support import IS_CONTROL, drain_host, start_cli, start_cluster

BYTE_COUNT, WAIT_SECONDS = 1_000_000, 110  # The client gives up a silent stream after 90 s.


def check_input() -> str:
    cluster = start_cluster(2)
    sandbox = Sandbox.create()
    arguments = ["session", "exec", "-i", sandbox.sandbox_id, "sh", "-c", "echo started; sleep 12; wc -c"]
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    process = start_cli(cluster, *arguments, bufsize=0, **pipes)
    assert process.stdout.readline() == b"started\n", "the command has not started"
    task = start_task(process.communicate, bytes(BYTE_COUNT))
    time.sleep(1)
    if not IS_CONTROL:
        drain_host(cluster, sandbox.sandbox_id)
    if not check_that(wait_until(task.done, WAIT_SECONDS), f"the client ends within {WAIT_SECONDS} s"):
        process.kill()
    check_equal((process.wait(), *task.result()), (0, b"%d\n" % BYTE_COUNT, b""), "exit code, stdout and stderr")
    return f"exit code {process.returncode}"


run_case(check_input, 240)
