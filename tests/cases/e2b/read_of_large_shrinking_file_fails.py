#!/usr/bin/env python3
"""`files.read` of a file of 1 MiB or more must not fail because a command rewrites that file.

Steps: read a file of 4 MB 100 times while a command rewrites it with `>` five times a second.
Expected: no read raises an exception, as with `cat`.

`--control` replaces the file with `mv`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, capture_result, check_that, run_case

READ_COUNT = 100


def check_file_reads():
    QemuCluster(1)
    sandbox = Sandbox.create()
    sandbox.commands.run("head -c 4000000 /dev/zero > source; cp source report")
    rewrite = "cat source > next; mv next report" if "--control" in sys.argv else "cat source > report"
    sandbox.commands.run(f"while :; do {rewrite}; sleep 0.2; done", background=True, timeout=0)
    results = [capture_result(sandbox.files.read, "report", format="bytes") for _ in range(READ_COUNT)]
    errors = [result for result in results if isinstance(result, Exception)]
    check_that(not errors, "no read fails", errors[:1])
    return f"{len(errors)} of {READ_COUNT} reads of a rewritten file fail"


run_case(check_file_reads)
