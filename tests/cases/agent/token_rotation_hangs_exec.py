#!/usr/bin/env python3
"""A rotation of the node token (runbook.md#rotating-credentials) must not block `session exec` or `shell`. A binding
token of the retired key gets 409 `stale_epoch`, and the session then has a valid one.

Steps: run `cat` through `session exec --stdin`, and pass one line. Rotate the node token in its three steps, and
pass another line.
Expected: both lines return, and the exit code is 0 within 60 s.
With --control step 3 keeps the old token.
"""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import capture_result, check_equal, get_stdout, run_case
from harness.agent_support import IS_CONTROL, start_cli, start_cluster


def check_exec() -> str:
    cluster, sandbox = start_cluster(1), Sandbox.create()
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    process = start_cli(cluster, "session", "exec", "--stdin", sandbox.sandbox_id, "cat", text=True, **pipes)
    print("first", file=process.stdin, flush=True)
    assert process.stdout.readline() == "first\n", "no first line"
    old_token, new_token = cluster.tokens["node"], os.urandom(16).hex()
    last_tokens = [new_token, old_token] if IS_CONTROL else [new_token]
    for tokens in ([old_token, new_token], [new_token, old_token], last_tokens):
        cluster.get_token_path("node").write_text("\n".join(tokens))
        cluster.write_host_tokens()
        for node in [*cluster.coordinators, *cluster.hosts.values()]:
            node.process.send_signal(signal.SIGHUP)
        time.sleep(8)
    assert get_stdout(sandbox, "echo ok") == "ok\n", "the sandbox does not serve after the rotation"
    result = capture_result(process.communicate, "second\n", 60)
    stdout = None if isinstance(result, Exception) else result[0]
    check_equal((process.poll(), stdout), (0, "second\n"), "the exit code and the remaining output")
    return f"exit_code={process.poll()}, stdout={stdout!r}"


run_case(check_exec, timeout=400)
