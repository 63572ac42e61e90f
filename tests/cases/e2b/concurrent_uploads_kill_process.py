#!/usr/bin/env python3
"""Concurrent uploads must not use so much guest memory that the kernel kills a command.

Steps: in a guest of 512 MiB, a command allocates all available memory except 100 MiB. 100 threads each write a file of
2 MiB with `files.write`.
Expected: every write succeeds, and the command still runs.

`--control` writes the 100 files from 4 threads.
"""

import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import MIB, QemuCluster, capture_result, check_equal, get_stdout, run_case, wait_until

WRITE_COUNT, FREE_MIB, FILE_MIB = 100, 100, 2
PROGRAM = f"""
import re, time
available_kib = int(re.search(r"MemAvailable: *(\\d+)", open("/proc/meminfo").read())[1])
data = b"x" * (available_kib - {FREE_MIB} * 1024 << 10)
open("ready", "w")
time.sleep(600)
"""
PEAK_COMMAND = "grep VmHWM /proc/$PPID/status; dmesg | grep 'Killed process'; true"


def check_uploads():
    QemuCluster(1)
    sandbox = Sandbox.create()
    sandbox.files.write("program.py", PROGRAM)
    handle = sandbox.commands.run("exec python3 program.py", background=True, timeout=0)
    assert wait_until(lambda: sandbox.files.exists("ready"), 60, 0.5), "no allocation after 60 s"

    def write_file(index):
        return capture_result(sandbox.files.write, f"archive-{index}", bytes(FILE_MIB * MIB), request_timeout=120)

    with ThreadPoolExecutor(4 if "--control" in sys.argv else WRITE_COUNT) as pool:
        results = list(pool.map(write_file, range(WRITE_COUNT)))
    check_equal([result for result in results if isinstance(result, Exception)], [], "failed writes")
    check_equal([command.pid for command in sandbox.commands.list()], [handle.pid], "running commands")
    return "guest agent: " + " ".join(str(get_stdout(sandbox, PEAK_COMMAND, user="root")).split())[:200]


run_case(check_uploads)
