#!/usr/bin/env python3
"""An offset that is not a whole number of bytes must be refused, not rounded.

Steps: run `session write --offset 1.5`.
Expected: a usage error, and an unchanged disk. --control passes an offset that is not a number.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case

IS_CONTROL = "--control" in sys.argv


def check_fractional_offset():
    cluster = Cluster(1)
    cluster.create_session("s", b"....")
    input_path = cluster.directory / "input"
    input_path.write_bytes(b"x")
    result = cluster.run_cli("session", "write", "s", "--offset", "one" if IS_CONTROL else "1.5", "--file", input_path)
    data = cluster.read_disk("s", 4).body
    check_equal((result.returncode, data), (2, b"...."), "exit code and disk")
    return f"exit code {result.returncode}; the disk holds {data}"


run_case(check_fractional_offset)
