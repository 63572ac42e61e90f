#!/usr/bin/env python3
"""A create must not accept an environment variable with which no command can start.

Steps: create a sandbox with a variable of 140 KiB, above Linux's limit of 128 KiB for one variable. Run `echo ok`.
Expected: the create is refused with 400, or the command runs. --control sets a variable of 100 KiB.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, capture_result, check_equal, get_stdout, run_case

IS_CONTROL = "--control" in sys.argv


def check_large_variable():
    QemuCluster(1)
    result = capture_result(Sandbox.create, envs={"LARGE": "x" * ((100 if IS_CONTROL else 140) << 10)})
    if isinstance(result, Exception):
        assert "400" in str(result) and not IS_CONTROL, f"the create failed: {result!r}"
        return f"the create was refused: {result}"
    output = get_stdout(result, "echo ok")
    check_equal(output, "ok\n", "output of the command")
    return f"the create succeeded, and the command gave {output!r}"


run_case(check_large_variable)
