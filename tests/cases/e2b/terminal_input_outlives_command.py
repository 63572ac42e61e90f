#!/usr/bin/env python3
"""A `pty.send_stdin` that is blocked must return or fail when the terminal's command ends.

Steps: in a terminal, replace the shell with a program that reads nothing and exits after 5 s. Send 300 kB of input
with a `request_timeout` of 40 s.
Expected: the call ends within 10 s of the command, and the guest agent is idle afterwards.

`--control` sends 1 kB, which fits into the terminal's buffer.
"""

import sys
import time
from concurrent.futures import wait
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import PtySize, Sandbox
from harness import QemuCluster, check_that, run_case, start_task, wait_until

INPUT_BYTES = 1000 if "--control" in sys.argv else 300_000
SAMPLE_SECONDS = 4
TICKS_PER_SECOND = 100


def read_cpu_seconds(sandbox, pid):
    user_ticks, system_ticks = sandbox.files.read(f"/proc/{pid}/stat").split()[13:15]
    return (int(user_ticks) + int(system_ticks)) / TICKS_PER_SECOND


def check_blocked_input():
    QemuCluster(1)
    sandbox = Sandbox.create()
    agent_pid = int(sandbox.commands.run("echo $PPID").stdout)
    handle = sandbox.pty.create(PtySize(rows=24, cols=80), timeout=0)
    reader = start_task(handle.wait)
    sandbox.pty.send_stdin(handle.pid, b"stty raw -echo; touch ready; exec sleep 5\n")
    assert wait_until(lambda: sandbox.files.exists("ready"), 30), "the terminal did not start in 30 s"
    writer = start_task(sandbox.pty.send_stdin, handle.pid, b"y" * INPUT_BYTES, request_timeout=40)
    assert wait([reader], 20).done, "the terminal's command did not end in 20 s"
    check_that(wait([writer], 10).done, "send_stdin ends within 10 s of the command")
    start_seconds = read_cpu_seconds(sandbox, agent_pid)
    time.sleep(SAMPLE_SECONDS)
    cpu_fraction = (read_cpu_seconds(sandbox, agent_pid) - start_seconds) / SAMPLE_SECONDS
    check_that(cpu_fraction < 0.3, "the agent is idle", f"{cpu_fraction:.0%} of a CPU")
    return f"the agent uses {cpu_fraction:.0%} of a CPU; send_stdin ended: {writer.done()}"


run_case(check_blocked_input)
