#!/usr/bin/env python3
"""`files.remove` of a path that ends in `..` must remove that directory, or fail and remove nothing.

Steps: create r/a/file and r/a/b/file, and remove `r/a/b/..`.
Expected: the call succeeds and r/a is gone, or it fails and both files remain.

`--control` removes `r/a`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, capture_result, check_equal, run_case
from harness.leads_support import IS_CONTROL


def list_paths(sandbox):
    return sorted(sandbox.commands.run("find r").stdout.split())


def check_parent_path_removal():
    QemuCluster(1)
    sandbox = Sandbox.create()
    sandbox.commands.run("mkdir -p r/a/b && touch r/a/file r/a/b/file")
    initial_paths = list_paths(sandbox)
    error = capture_result(sandbox.files.remove, "r/a" if IS_CONTROL else "r/a/b/..")
    remaining_paths = list_paths(sandbox)
    check_equal(remaining_paths, initial_paths if error else ["r"], "paths after the removal")
    return f"error={error!r}; remaining paths: {remaining_paths}"


run_case(check_parent_path_removal)
