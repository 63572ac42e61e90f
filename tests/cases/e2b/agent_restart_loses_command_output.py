#!/usr/bin/env python3
"""A restart of the guest agent must not remove a part of a command's output without a notice (e2b.md: Restarts).

Steps: a command prints 880 KiB of numbered lines, which is below the retained 1 MiB, and the agent gets SIGTERM
meanwhile. `commands.connect` then reads the output. This is repeated until the first loss, at most MAX_TRIAL_COUNT
times.
Expected: all lines, or the notice of discarded output. With --control the signal follows the output.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, capture_result, check_that, run_case, wait_until

IS_CONTROL = "--control" in sys.argv
MAX_TRIAL_COUNT = 12 if IS_CONTROL else 40
LINE_COUNT = 220 * 512
WRITER_SOURCE = f"""
import os, random, signal, subprocess, time

agent_pid = int(subprocess.check_output(["pidof", "sandplane-guest-agent"]))
output = b"".join(b"%07d\\n" % index for index in range({LINE_COUNT}))
time.sleep(0.5)
if os.fork() == 0:
    time.sleep(2 if {IS_CONTROL} else random.uniform(0.01, 0.06))
    os.kill(agent_pid, signal.SIGTERM)
    os._exit(0)
for offset in range(0, len(output), 4096):
    os.write(1, output[offset : offset + 4096])
os.wait()
"""


def check_output():
    QemuCluster(1)
    sandbox = Sandbox.create()
    sandbox.files.write("/tmp/writer.py", WRITER_SOURCE)
    for trial in range(MAX_TRIAL_COUNT):
        handle = sandbox.commands.run("python3 /tmp/writer.py", background=True, timeout=0, user="root")
        handle.disconnect()
        assert wait_until(lambda: capture_result(sandbox.commands.list) == [], 60, 1), "the command did not end"
        result = sandbox.commands.connect(handle.pid).wait()
        missing = sorted(set(range(LINE_COUNT)) - set(map(int, result.stdout.split())))
        figure = f"{len(missing)} lines missing from {missing[:1]}, stderr={result.stderr!r}, error={result.error}"
        if not check_that(not missing or "discarded" in result.stderr, f"trial {trial}", figure):
            return f"{figure}, exit_code={result.exit_code}"


run_case(check_output, 400)
