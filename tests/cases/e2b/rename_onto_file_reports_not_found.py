#!/usr/bin/env python3
"""A refused move of an existing directory must not raise FileNotFoundException.

Steps: rename a directory onto an existing file, and onto a symbolic link to a directory.
Expected: InvalidArgumentException, as for a file onto a directory. --control moves a file onto a directory.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, capture_result, check_that, run_case

PAIRS = [("file", "directory")] if "--control" in sys.argv else [("directory", "file"), ("directory", "link")]


def check_errors():
    _cluster, sandbox = QemuCluster(1), Sandbox.create()
    sandbox.commands.run("mkdir directory other; touch file; ln -s other link")
    for source, destination in PAIRS:
        error = capture_result(sandbox.files.rename, source, destination)
        assert sandbox.files.exists(source) and sandbox.files.exists(destination), error
        check_that(type(error).__name__ == "InvalidArgumentException", f"rename {source} to {destination}", repr(error))


run_case(check_errors)
