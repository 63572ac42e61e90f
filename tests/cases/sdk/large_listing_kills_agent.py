#!/usr/bin/env python3
"""A listing below the documented limit of 100,000 entries must not exhaust the guest's memory.

Steps: in a guest of 512 MiB, create 60,301 directory entries and start four commands of 70 MiB each. List the entries.
Expected: the complete listing or an error. The guest agent and the four commands keep running.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, capture_result, check_equal, check_that, get_stdout, run_case, wait_until

PROGRAM = """
import os
names = [b"module-%d.js" % index for index in range(199)]
for package_index in range(300):
    directory = f"/home/user/project/node_modules/package-{package_index}"
    os.makedirs(directory)
    os.chdir(directory)
    open("index.js", "w").close()
    for name in names:
        os.link(b"index.js", name)
"""
SERVER_COMMAND = "exec python3 -c 'import time; data = b\"x\" * (70 << 20); print(flush=True); time.sleep(300)'"


def check_large_listing():
    QemuCluster(1)
    sandbox = Sandbox.create()
    sandbox.files.write("populate.py", PROGRAM)
    sandbox.commands.run("python3 populate.py", timeout=120)
    for _ in range(4):
        handle = sandbox.commands.run(SERVER_COMMAND, background=True, timeout=0)
        next(iter(handle))
        handle.disconnect()
    agent_pid = sandbox.commands.run("echo $PPID").stdout
    result = capture_result(lambda: len(sandbox.files.list("project", depth=3, request_timeout=90)))
    check_that(isinstance(result, Exception) or result == 60_301, "a complete listing or an error", repr(result))
    wait_until(lambda: get_stdout(sandbox, "true") == "", 15, 1)
    is_same_agent = check_equal(get_stdout(sandbox, "echo $PPID"), agent_pid, "pid of the guest agent")
    command_count = len(sandbox.commands.list())
    check_equal(command_count, 4, "listed commands")
    outcome = type(result).__name__ if isinstance(result, Exception) else f"{result} entries"
    return f"{outcome}; agent {'kept running' if is_same_agent else 'restarted'}; {command_count} of 4 commands listed"


run_case(check_large_listing)
