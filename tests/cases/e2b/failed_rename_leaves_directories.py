#!/usr/bin/env python3
"""A failed move must not leave the directories that it created for its destination.

Steps: rename a file to `missing/..` and to a new directory on another file system, and a directory into itself through
`other/..`. Expected: a call that fails changes no entry. With --control those directories exist before the calls.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, capture_result, check_equal, run_case

PAIRS = [("file", "missing/.."), ("directory", "other/../directory/child/target"), ("file", "/dev/shm/new/file")]


def list_entries(sandbox):
    return set(sandbox.commands.run("find . /dev/shm").stdout.split())


def check_failed_moves():
    _cluster, sandbox = QemuCluster(1), Sandbox.create()
    sandbox.commands.run("mkdir directory; touch file")
    if "--control" in sys.argv:
        sandbox.commands.run("mkdir missing other directory/child /dev/shm/new")
    for source, destination in PAIRS:
        previous_entries = list_entries(sandbox)
        result = capture_result(sandbox.files.rename, source, destination)
        if isinstance(result, Exception):
            check_equal(sorted(list_entries(sandbox) ^ previous_entries), [], f"changed entries after {result!r}")


run_case(check_failed_moves)
