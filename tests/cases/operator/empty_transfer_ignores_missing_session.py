#!/usr/bin/env python3
"""`session read` and `session write` of zero bytes must fail for a session that does not exist.

Steps: run `session read --length 0`, and `session write` with empty input, for an id that was never created.
Expected: both exit with 1. --control transfers one byte.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case

IS_CONTROL = "--control" in sys.argv


def check_empty_transfers():
    cluster = Cluster(1)
    length, input_path = int(IS_CONTROL), cluster.directory / "input"
    input_path.write_bytes(bytes(length))
    read = cluster.run_cli("session", "read", "missing", "--length", length)
    write = cluster.run_cli("session", "write", "missing", "--file", input_path)
    check_equal(read.returncode, 1, "exit code of the read")
    check_equal(write.returncode, 1, "exit code of the write")
    return f"the read exits with {read.returncode} and the write with {write.returncode}"


run_case(check_empty_transfers)
