#!/usr/bin/env python3
"""`files.make_dir` on a full guest disk must not raise the exception that tells a client to slow down and retry.

Steps: as root, fill the guest's disk, and call `files.make_dir` until it fails, at most 20 times.
Expected: the exception is no RateLimitException.

`--control` makes the call fail with a regular file as the parent instead.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import RateLimitException, Sandbox
from harness import QemuCluster, capture_result, check_that, run_case
from harness.leads_support import IS_CONTROL

FILL_COMMAND = """
for size in 64M 4M 256K 4K; do
    while fallocate -l $size filler-$((++count)); do :; done
done 2>/dev/null
sync
df .
"""


def check_full_disk_error():
    QemuCluster(1)
    sandbox = Sandbox.create()
    sandbox.commands.run("touch parent" if IS_CONTROL else "mkdir parent")
    if not IS_CONTROL:
        print(sandbox.commands.run(FILL_COMMAND, user="root", cwd="/var", timeout=120).stdout)
    results = (capture_result(sandbox.files.make_dir, f"parent/directory-{index}") for index in range(20))
    error = next((result for result in results if isinstance(result, Exception)), None)
    assert error, "make_dir succeeded 20 times"
    check_that(not isinstance(error, RateLimitException), "the exception is no RateLimitException", repr(error))
    return repr(error)


run_case(check_full_disk_error)
