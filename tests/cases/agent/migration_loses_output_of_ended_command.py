#!/usr/bin/env python3
"""`session exec` must continue across a migration "with each byte once" (sandboxes.md#live-migration), and exits with 3
if it has lost output (configuration.md#client-commands).

Steps: limit TCP send buffers to 128 KiB in the case's namespace; the default ones of loopback hold the whole output.
22 clients each run a command that prints 1,000,000 bytes and ends. Nothing reads their output yet. Drain the host,
and then read.
Expected: each client prints every byte, and exits with 0.
With --control no host is drained. --few-commands runs 8 clients, whose output fits the agent's 16 MiB.
"""

import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import check_equal, run_case, wait_until
from harness.agent_support import IS_CONTROL, drain_host, start_cli, start_cluster

BYTE_COUNT = 1_000_000
CLIENT_COUNT = 8 if "--few-commands" in sys.argv else 22


def check_output() -> str:
    cluster = start_cluster(2)
    Path("/proc/sys/net/ipv4/tcp_wmem").write_text("4096 16384 131072")
    sandbox = Sandbox.create()
    arguments = [
        "session",
        "exec",
        sandbox.sandbox_id,
        "sh",
        "-c",
        f"head -c {BYTE_COUNT} /dev/zero; touch /tmp/ended-$$",
    ]
    pipes = dict.fromkeys(["stdout", "stderr"], subprocess.PIPE)
    processes = [start_cli(cluster, *arguments, **pipes) for _ in range(CLIENT_COUNT)]
    has_ended = wait_until(lambda: sandbox.commands.run("ls /tmp").stdout.count("ended-") == CLIENT_COUNT, 90, 1)
    assert has_ended, "the commands have not ended after 90 s"
    time.sleep(2)
    if not IS_CONTROL:
        drain_host(cluster, sandbox.sandbox_id)
    failures = []
    for process in processes:
        output, error_output = process.communicate(timeout=60)
        if (process.returncode, len(output)) != (0, BYTE_COUNT):
            failures.append((process.returncode, len(output), error_output))
    check_equal(failures, [], "exit code, output length and stderr of the clients that failed")
    return f"{len(failures)} of {CLIENT_COUNT} clients failed"


run_case(check_output, 300)
