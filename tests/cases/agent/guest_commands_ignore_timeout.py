#!/usr/bin/env python3
"""`session cp` and `session exec` must obey `--timeout` while the host's agent is silent.

Steps: stop the agent with SIGSTOP, and run both commands with `--timeout 3s`.
Expected: each fails within 70 s, which also exceeds the default of 60 s for a guest request. --control stops no agent.
"""

import signal
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import QemuCluster, check_that, map_concurrently, run_case
from harness.runner import BINARY

MAX_SECONDS = 70


def check_timeouts():
    cluster = QemuCluster(1)
    cluster.create_session("s1", template="base")
    options = ["--coordinators", ",".join(node.url for node in cluster.coordinators), "--timeout", "3s"]
    options += ["--api-token-file", cluster.get_token_path("client")]
    if "--control" not in sys.argv:
        cluster.hosts["host-1"].process.send_signal(signal.SIGSTOP)

    def run_command(arguments):
        argv = [BINARY, "session", *options, *arguments]
        return subprocess.run(argv, stdin=subprocess.DEVNULL, capture_output=True, timeout=MAX_SECONDS)

    commands = [["cp", __file__, "s1:file"], ["exec", "s1", "true"], ["read", "s1", "--length", "1"]]
    for arguments, result in zip(commands, map_concurrently(run_command, commands), strict=True):
        has_ended = not isinstance(result, subprocess.TimeoutExpired)
        check_that(
            has_ended, f"session {arguments[0]} ends", result.stderr if has_ended else f"runs after {MAX_SECONDS} s"
        )


run_case(check_timeouts, 300)
