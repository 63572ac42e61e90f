#!/usr/bin/env python3
"""A successful files.remove must remove its directory, also if the path passes through a child of it.

Steps: write a/b/file, and remove a/b/../../a.
Expected: a is gone, or the call fails and a/b/file remains.

--control removes a.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, capture_result, check_that, run_case


def check_removal():
    QemuCluster(1)
    sandbox = Sandbox.create()
    sandbox.files.write("a/b/file", "data")
    error = capture_result(lambda: sandbox.files.remove("a" if "--control" in sys.argv else "a/b/../../a"))
    has_directory, has_file = sandbox.files.exists("a"), sandbox.files.exists("a/b/file")
    check_that(has_file if error else not has_directory, "the result matches the effect")
    return f"error: {error}; a exists: {has_directory}; a/b/file exists: {has_file}"


run_case(check_removal)
