#!/usr/bin/env python3
"""Concurrent downloads of large files must not use so much guest memory that the kernel kills a command.

Steps: in a guest of 512 MiB, a command allocates all available memory except 100 MiB. 100 threads each read a file of
10 MiB with `files.read`.
Expected: every read succeeds, and the command still runs.

`--control` reads the file 100 times from 4 threads.
"""

import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import MIB, QemuCluster, capture_result, check_equal, get_stdout, run_case, wait_until

READ_COUNT, FREE_MIB, FILE_MIB = 100, 100, 10
PROGRAM = f"""
import re, time
available_kib = int(re.search(r"MemAvailable: *(\\d+)", open("/proc/meminfo").read())[1])
data = b"x" * (available_kib - {FREE_MIB} * 1024 << 10)
open("ready", "w")
time.sleep(600)
"""
PEAK_COMMAND = "grep VmHWM /proc/$PPID/status; dmesg | grep 'Killed process'; true"


def check_downloads():
    QemuCluster(1)
    sandbox = Sandbox.create()
    sandbox.files.write("program.py", PROGRAM)
    sandbox.commands.run(f"head -c {FILE_MIB}M /dev/zero > archive; sync")
    handle = sandbox.commands.run("exec python3 program.py", background=True, timeout=0)
    assert wait_until(lambda: sandbox.files.exists("ready"), 60, 0.5), "no allocation after 60 s"

    def read_length(_index):
        return capture_result(lambda: len(sandbox.files.read("archive", format="bytes", request_timeout=170)))

    with ThreadPoolExecutor(4 if "--control" in sys.argv else READ_COUNT) as pool:
        results = list(pool.map(read_length, range(READ_COUNT)))
    check_equal([result for result in results if result != FILE_MIB * MIB], [], "failed reads")
    check_equal([command.pid for command in sandbox.commands.list()], [handle.pid], "running commands")
    return "guest agent: " + " ".join(str(get_stdout(sandbox, PEAK_COMMAND, user="root")).split())[:200]


run_case(check_downloads, 300)
