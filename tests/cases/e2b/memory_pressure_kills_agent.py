#!/usr/bin/env python3
"""When a command exhausts the guest's memory, the kernel must kill a command and not the guest agent.

Steps: in a guest of 512 MiB, write 1 GiB to a memory file with `head`. The writer's resident set is smaller than the
agent's, as that of each process of a parallel build can be.
Expected: the guest agent keeps running. --control writes 64 MiB.
"""

import os
import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, get_stdout, run_case, wait_until

IS_CONTROL = "--control" in sys.argv
PROGRAM = """
import os, sys
os.dup2(os.memfd_create("data"), 1)
os.execvp("head", ["head", "-c", sys.argv[1], "/dev/zero"])
"""


def check_memory_pressure():
    # The guest fills its memory several times faster if QEMU and its page fault handler share a core.
    os.sched_setaffinity(0, {min(os.sched_getaffinity(0))})
    QemuCluster(1)
    sandbox = Sandbox.create()
    agent_pid = sandbox.commands.run("echo $PPID").stdout
    sandbox.files.write("allocate.py", PROGRAM)
    # The emulated guest's speed depends on the machine's load, so only the case's timeout limits the command.
    result = get_stdout(sandbox, f"exec python3 allocate.py {'64M' if IS_CONTROL else '1G'}", timeout=0)
    assert wait_until(lambda: get_stdout(sandbox, "true", timeout=5) == "", 30, 1), "the sandbox does not answer"
    kernel_log = sandbox.commands.run("dmesg", user="root").stdout
    killed_names = re.findall(r"Killed process \d+ \((.*?)\)", kernel_log)
    assert IS_CONTROL or killed_names, f"the kernel killed no process; the command gave {result!r}"
    check_equal(get_stdout(sandbox, "echo $PPID"), agent_pid, "pid of the guest agent")
    return f"the kernel killed {killed_names}"


run_case(check_memory_pressure)
