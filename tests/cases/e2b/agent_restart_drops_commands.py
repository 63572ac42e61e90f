#!/usr/bin/env python3
"""A restarted guest agent must keep every command that the previous agent accepted.

Steps: start up to 225 detached `cat` commands with stdin, and kill the agent.
Expected: `commands.list` has the same commands afterwards, and their processes still run.

`--control` starts 150 commands.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, capture_result, check_equal, run_case, wait_until

COMMAND_COUNT = 150 if "--control" in sys.argv else 225


def start_commands(sandbox):
    """Return the pids of the commands that the agent accepted."""
    pids = set()
    for _ in range(COMMAND_COUNT):
        options = {"shell": ["/bin/sh", "-c"], "background": True, "stdin": True, "timeout": 0}
        handle = capture_result(sandbox.commands.run, "exec cat", **options)
        if isinstance(handle, Exception):
            break
        handle.disconnect()
        pids.add(handle.pid)
    return pids


def check_adopted_commands():
    QemuCluster(1)
    sandbox = Sandbox.create()
    agent_pid = int(sandbox.commands.run("echo $PPID").stdout)
    kill_command = f"read line; kill -KILL {agent_pid}"
    killer = sandbox.commands.run(kill_command, user="root", background=True, stdin=True, timeout=0)
    killer.disconnect()
    pids = start_commands(sandbox)
    assert pids <= {process.pid for process in sandbox.commands.list()}, "commands ended before the restart"
    capture_result(sandbox.commands.send_stdin, killer.pid, "\n")
    has_restarted = wait_until(lambda: capture_result(sandbox.files.exists, f"/proc/{agent_pid}") is False, 30, 0.5)
    assert has_restarted, "no new agent after 30 s"
    time.sleep(5)
    unlisted_pids = pids - {process.pid for process in sandbox.commands.list()}
    ended_pids = {pid for pid in pids if not sandbox.files.exists(f"/proc/{pid}")}
    check_equal(len(unlisted_pids), 0, "commands that are no longer listed")
    check_equal(len(ended_pids), 0, "commands whose process has ended")
    return f"of {len(pids)} commands, {len(unlisted_pids)} are not listed and {len(ended_pids)} have ended"


run_case(check_adopted_commands, timeout=240)
