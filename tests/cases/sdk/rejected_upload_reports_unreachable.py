#!/usr/bin/env python3
"""A rejected upload must raise the exception for its cause, whatever its size.

Steps: upload 10 kB, and then 300 kB and 3 MB five times each: to a directory, as an unknown user, and to a full disk.
Expected: each large upload raises the same exception as the small one, and none raises SandboxUnreachableException.
"""

import collections
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox, SandboxUnreachableException
from harness import QemuCluster, capture_result, check_that, run_case


def count_wrong_errors(sandbox, cause, path, **options):
    sizes = [10_000] + [300_000, 3_000_000] * 5
    expected, *results = [capture_result(sandbox.files.write, path, b"x" * size, **options) for size in sizes]
    assert isinstance(expected, Exception), f"{cause}: an upload of 10 kB succeeded"
    wrong_count = sum(
        isinstance(result, SandboxUnreachableException) or type(result) is not type(expected) for result in results
    )
    check_that(wrong_count == 0, cause, collections.Counter(type(result).__name__ for result in results))
    return wrong_count


def check_rejected_uploads():
    QemuCluster(1)
    sandbox = Sandbox.create()
    sandbox.files.make_dir("directory")
    wrong_count = count_wrong_errors(sandbox, "the path is a directory", "directory")
    wrong_count += count_wrong_errors(sandbox, "the user is unknown", "file", user="unknown")
    sandbox.commands.run("fallocate -l 2G /filler; head -c 100M /dev/zero > /remainder; sync", user="root")
    wrong_count += count_wrong_errors(sandbox, "the disk is full", "file")
    return f"{wrong_count} of 30 rejected uploads raised the wrong exception"


run_case(check_rejected_uploads)
