#!/usr/bin/env python3
"""`files.read` must return a file whose contents are shorter than the size that it reported at `open`.

Steps: read two CPU lists in /sys, which report a size above one page and contain a few bytes. Then read a file of
300 kB 400 times while a command rewrites it with `>`.
Expected: each list equals the output of `cat`, and no read raises an exception.

`--control` reads /sys files that report one page, and the command replaces the file with `mv`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, capture_result, check_equal, check_that, get_stdout, run_case

IS_CONTROL = "--control" in sys.argv
LIST_NAMES = ("node/node0/cpulist", "cpu/cpu0/topology/thread_siblings_list")
CONTROL_NAMES = ("node/online", "cpu/online")
READ_COUNT = 400


def check_file_reads():
    QemuCluster(1)
    sandbox = Sandbox.create()
    for name in CONTROL_NAMES if IS_CONTROL else LIST_NAMES:
        path = f"/sys/devices/system/{name}"
        description = f"read of {path} with size={sandbox.files.get_info(path).size}"
        check_equal(capture_result(sandbox.files.read, path), get_stdout(sandbox, f"cat {path}"), description)
    sandbox.commands.run("head -c 300000 /dev/zero > source; cp source report")
    rewrite = "cat source > next; mv next report" if IS_CONTROL else "cat source > report"
    sandbox.commands.run(f"while :; do {rewrite}; sleep 0.05; done", background=True, timeout=0)
    results = [capture_result(sandbox.files.read, "report", format="bytes") for _ in range(READ_COUNT)]
    errors = [result for result in results if isinstance(result, Exception)]
    check_that(not errors, f"{len(errors)} of {READ_COUNT} reads of a rewritten file fail", errors[:1])


run_case(check_file_reads)
