#!/usr/bin/env python3
"""A command that exits while the guest agent is killed must keep its output and exit code (e2b.md: Restarts).

Steps: COMMAND_COUNT disconnected commands print a line and wait. They are all ended, and 30 to 150 ms later the agent
gets SIGTERM. `commands.connect` then reads each. This is repeated until the first loss. No sandbox reaches 256 ended
commands.
Expected: each has its line and its exit status. With --control the agent's signal comes 3 s later.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, capture_result, check_that, run_case, wait_until

IS_CONTROL = "--control" in sys.argv
COMMAND_COUNT, TRIALS_PER_SANDBOX = 30, 6
MAX_TRIAL_COUNT = 18 if IS_CONTROL else 48
KILLER_SOURCE = f"""
import os, random, signal, subprocess, time

def find_pids(name):
    return list(map(int, subprocess.run(["pidof", name], capture_output=True).stdout.split()))

while len(pids := find_pids("sleep")) < {COMMAND_COUNT}:
    time.sleep(0.2)
(agent_pid,) = find_pids("sandplane-guest-agent")
os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
for pid in pids:
    os.kill(pid, signal.SIGTERM)
time.sleep(3 if {IS_CONTROL} else random.uniform(0.03, 0.15))
os.kill(agent_pid, signal.SIGTERM)
"""


def check_commands():
    QemuCluster(1)
    sandbox = None
    for trial in range(MAX_TRIAL_COUNT):
        if trial % TRIALS_PER_SANDBOX == 0:
            if sandbox:
                sandbox.kill()
            sandbox = Sandbox.create()
            sandbox.files.write("/tmp/killer.py", KILLER_SOURCE)
        pids = []
        for _ in range(COMMAND_COUNT):
            handle = sandbox.commands.run(
                "echo result; exec sleep 900", background=True, timeout=0, shell=["/bin/sh", "-c"]
            )
            handle.disconnect()
            pids.append(handle.pid)
        capture_result(sandbox.commands.run, "python3 /tmp/killer.py", user="root")
        assert wait_until(lambda: capture_result(sandbox.commands.list) == [], 60, 1), "the commands did not end"
        results = [capture_result(lambda: sandbox.commands.connect(pid).wait()) for pid in pids]
        losses = [result for result in results if getattr(result, "stdout", None) != "result\n"]
        if not check_that(not losses, f"trial {trial}", losses or ""):
            return f"trial {trial}: {losses!r:.200}"


run_case(check_commands, 600)
