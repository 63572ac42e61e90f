#!/usr/bin/env python3
"""A destination that ends in `/` must not become a regular file (e2b.md, Guest agent; rename(2) gives ENOTDIR).

Steps: rename a regular file to `missing/`, and another to `/bin/`, which in Debian 12 is a symbolic link to a
directory. Run a command.
Expected: both calls fail, and the command runs. With --control both destinations are real directories.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import InvalidArgumentException, Sandbox
from harness import QemuCluster, capture_result, check_equal, check_that, get_stdout, run_case
from harness.checks_support import IS_CONTROL


def check_rename():
    QemuCluster(1)
    sandbox = Sandbox.create()
    for destination in ("/tmp/", "/usr/bin/") if IS_CONTROL else ("missing/", "/bin/"):
        sandbox.files.write("tool", "data")
        result = capture_result(sandbox.files.rename, "tool", destination)
        check_that(isinstance(result, InvalidArgumentException), f"the rename to {destination} fails", result)
    check_equal(get_stdout(sandbox, "echo ok"), "ok\n", "output of a later command")


run_case(check_rename)
