#!/usr/bin/env python3
"""A restarted guest agent must keep the exit code of an ended command that had a backlog (docs/e2b.md).

Steps: a command prints 45 MiB and exits with 0. One handle reads all of it, and its first handle stays unread. Kill the
guest agent, run another command, and connect to the first one.
Expected: `connect` gives its exit code, because it is one of three ended commands, each of which keeps at most 1 MiB.

`--control` disconnects the first handle before the command prints.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, capture_result, check_equal, get_stdout, run_case, wait_until


def check_agent_restart():
    QemuCluster(1)
    sandbox = Sandbox.create()
    unread_handle = sandbox.commands.run("read line; head -c 45M /dev/zero", background=True, stdin=True, timeout=0)
    if "--control" in sys.argv:
        unread_handle.disconnect()
    handle = sandbox.commands.connect(unread_handle.pid, timeout=0)
    sandbox.commands.send_stdin(handle.pid, "\n")
    handle.wait()
    get_stdout(sandbox, "kill -9 $PPID", user="root")
    time.sleep(3)
    assert wait_until(lambda: get_stdout(sandbox, "echo ok") == "ok\n", 20, 1), "no guest agent after 20 s"
    check_equal(capture_result(lambda: sandbox.commands.connect(handle.pid).wait().exit_code), 0, "exit code")


run_case(check_agent_restart)
