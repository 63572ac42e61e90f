#!/usr/bin/env python3
"""A file that opens but cannot be read must fail with the file's error, not as an unreachable sandbox.

Steps: read `/sys/class/net/lo/speed` (EINVAL) and `/proc/self/mem` (EIO) with `files.read`.
Expected: each exception names the path, and is not SandboxUnreachableException.

`--control` reads a path that fails to open.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, capture_result, check_that, run_case

PATHS = ["/sys/class/net/lo/missing"] if "--control" in sys.argv else ["/sys/class/net/lo/speed", "/proc/self/mem"]


def check_read_errors():
    QemuCluster(1)
    sandbox = Sandbox.create()
    errors = {path: capture_result(sandbox.files.read, path) for path in PATHS}
    for path, error in errors.items():
        check_that(path in str(error) and "Unreachable" not in repr(error), f"the error names {path}", repr(error))
    return ", ".join(f"{path}: {type(error).__name__}" for path, error in errors.items())


run_case(check_read_errors)
