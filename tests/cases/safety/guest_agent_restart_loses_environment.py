#!/usr/bin/env python3
"""A sandbox's environment variables must survive a restart of its guest agent.

Steps: create a sandbox with `envs`, kill the guest agent from a command, connect, and print the variable.
Expected: the variable has its value.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, capture_result, check_equal, get_stdout, run_case, wait_until


def check_agent_restart():
    QemuCluster(1)
    sandbox = Sandbox.create(envs={"PROJECT_MODE": "test"})
    agent_pid = sandbox.commands.run("echo $PPID").stdout
    capture_result(sandbox.commands.run, "kill -KILL $PPID", user="root", timeout=10)

    def is_agent_restarted():
        result = get_stdout(sandbox, "echo $PPID", timeout=5)
        return isinstance(result, str) and result != agent_pid

    assert wait_until(is_agent_restarted, 30, 1), "no new guest agent after 30 s"
    value = get_stdout(Sandbox.connect(sandbox.sandbox_id), 'printf %s "$PROJECT_MODE"')
    check_equal(value, "test", "PROJECT_MODE after the restart")
    return f"PROJECT_MODE={value!r} after the restart"


run_case(check_agent_restart)
