#!/usr/bin/env python3
"""A batch upload must be streamed, and not be held in the guest's memory.

Steps: in a sandbox with 512 MiB of memory, start a process that holds 280 MiB. Write 4,000 files of 50 kB with one
`files.write_files` call.
Expected (e2b.md, "Contents of regular files, streamed"): the call succeeds, the process is alive, and the
guest agent's peak memory does not grow with the size of the batch.
Options: --control writes the same 200 MB as a batch of two files.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, capture_result, check_that, get_stdout, run_case, wait_until
from harness.qemu_support import NO_CHECKPOINT_FLAGS

TOTAL_BYTES = 200_000_000
MAX_AGENT_KIBIBYTES = 64 << 10
PROGRAM = "import time; state = b'x' * (280 << 20); open('ready', 'w'); time.sleep(9999)"
PEAK_COMMAND = "awk '/VmHWM/ { print $2 }' /proc/$(pgrep -f '^/run/sandplane-guest-agent')/status"


def check_batch_upload():
    QemuCluster(host_count=1, host_flags=NO_CHECKPOINT_FLAGS)
    sandbox = Sandbox.create(timeout=600)
    sandbox.files.write("program.py", PROGRAM)
    sandbox.commands.run("setsid python3 program.py >/dev/null 2>&1 &")
    assert wait_until(lambda: sandbox.files.exists("ready"), 120, 1), "the process has not allocated its memory"
    file_count = 2 if "--control" in sys.argv else 4000
    data = os.urandom(TOTAL_BYTES // file_count)
    files = [{"path": f"project/file-{index}", "data": data} for index in range(file_count)]
    result = capture_result(sandbox.files.write_files, files, request_timeout=400)
    check_that(isinstance(result, list), "the upload succeeds", result if isinstance(result, Exception) else "")
    kills = get_stdout(sandbox, "dmesg | grep 'Killed process'; true", user="root")
    check_that(get_stdout(sandbox, "pgrep -c -x python3") == "1\n", "the process is alive", kills)
    peak_kibibytes = int(sandbox.commands.run(PEAK_COMMAND).stdout)
    check_that(peak_kibibytes < MAX_AGENT_KIBIBYTES, f"the agent stays below {MAX_AGENT_KIBIBYTES} KiB", peak_kibibytes)
    return f"the agent's peak memory is {peak_kibibytes} KiB"


run_case(check_batch_upload, timeout=600)
