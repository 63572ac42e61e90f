#!/usr/bin/env python3
"""A client that reads slowly, but without a pause, must get all output of its command, or an error.

Steps: a command prints 20 MiB. `session exec` and the Python SDK each read it at a constant rate for four times the
host's `--client-timeout` of 10 s, and then at full speed. --default-timeout uses 120 s, and lower rates.
Expected: all bytes, or a failure. --control reads at full speed from the start.
"""

import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import MIB, QemuCluster, check_that, run_case, start_task
from harness.runner import BINARY

OUTPUT_BYTES = 20 * MIB
SCRIPT = f"yes 0123456789abcde | head -c {OUTPUT_BYTES}"
# The rates are in bytes per second.
CLIENT_TIMEOUT, CLI_RATE, SDK_RATE = (120, 500, 2500) if "--default-timeout" in sys.argv else (10, 5000, 20000)
SLOW_SECONDS = 0 if "--control" in sys.argv else 4 * CLIENT_TIMEOUT


def read_with_cli(cluster, sandbox, delay_reader):
    argv = [BINARY, "session", "exec", "--coordinators", cluster.coordinators[0].url]
    argv += ["--api-token-file", cluster.get_token_path("client"), sandbox.sandbox_id, "sh", "-c", SCRIPT]
    process, byte_count = subprocess.Popen(argv, stdout=subprocess.PIPE, bufsize=0), 0
    while data := process.stdout.read(4096):
        byte_count += len(data)
        delay_reader(len(data) / CLI_RATE)
    return process.wait(), byte_count


def read_with_sdk(_cluster, sandbox, delay_reader):
    result = sandbox.commands.run(SCRIPT, timeout=0, on_stdout=lambda data: delay_reader(len(data) / SDK_RATE))
    return result.exit_code, len(result.stdout)


def check_output():
    cluster, sandbox = QemuCluster(1, host_flags=f"--client-timeout {CLIENT_TIMEOUT}s"), Sandbox.create(timeout=3600)
    deadline = time.monotonic() + SLOW_SECONDS

    def delay_reader(seconds):
        time.sleep(seconds if time.monotonic() < deadline else 0)

    readers = (read_with_cli, read_with_sdk)
    for reader, task in [(reader, start_task(reader, cluster, sandbox, delay_reader)) for reader in readers]:
        result = task.result()
        is_truncated = isinstance(result, tuple) and result[0] == 0 and result[1] != OUTPUT_BYTES
        check_that(not is_truncated, f"{reader.__name__}: exit code and length, of {OUTPUT_BYTES}", repr(result))


run_case(check_output, 300 + SLOW_SECONDS)
