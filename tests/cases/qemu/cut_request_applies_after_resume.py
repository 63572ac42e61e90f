#!/usr/bin/env python3
"""A request of an old epoch that the guest agent has not read must not be applied after the next resume.

Steps: stop the guest agent for 5 s of guest time with SIGSTOP, which stands for a busy guest. Send a command that
writes "old" to a file. Pause the sandbox, which cuts that request, and resume it on the other host. Write "new" to
the file, wait for 3 s and read it.
Expected: the file has the last acknowledged contents, "new".
Options: --control does not stop the agent.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, get_stdout, run_case, start_task
from harness.guests_support import start_root_command
from harness.qemu_support import NO_CHECKPOINT_FLAGS

MAX_ATTEMPT_COUNT = 4


def check_cut_request():
    cluster = QemuCluster(host_flags=f"{NO_CHECKPOINT_FLAGS} --eviction-grace-period 100ms")
    sandbox = Sandbox.create(timeout=600)
    for attempt_count in range(1, MAX_ATTEMPT_COUNT + 1):  # noqa: B007 (the figure has the last value)
        sandbox.commands.run("echo first > file && sync")
        if "--control" not in sys.argv:
            start_root_command(sandbox, "kill -STOP $PPID; sleep 5; kill -CONT $PPID", delay_seconds=0.5)
        time.sleep(1.5)
        task = start_task(get_stdout, sandbox, "echo old > file")
        time.sleep(1)
        cluster.migrate_sandbox(sandbox)
        print(f"the command of the previous epoch: {task.result()!r:.160}")
        sandbox.files.write("file", "new\n")
        time.sleep(3)
        if not check_equal(sandbox.files.read("file"), "new\n", "the file after the acknowledged write"):
            break
    return f"{attempt_count} pauses"


run_case(check_cut_request)
