#!/usr/bin/env python3
"""The SDK must be able to tell a paused sandbox from an unreachable one, and links must have E2B's targets.

Steps:
1. Call `files.get_info` for a relative symbolic link.
2. Pause the sandbox while a command's stream and a download are open. Read both to their end, and call `is_running`.
Expected: `is_running` returns False, and neither cut request raises SandboxUnreachableException, which the SDK defines
as a sandbox that runs but does not answer. `symlink_target` is the absolute path of the target, as in E2B.
Options: --control kills the sandbox instead of pausing it, and uses an absolute link.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b.exceptions import SandboxUnreachableException

from e2b import Sandbox
from harness import QemuCluster, capture_result, check_equal, check_that, run_case

IS_CONTROL = "--control" in sys.argv


def check_paused_sandbox():
    QemuCluster(host_count=1, host_flags="--eviction-grace-period 100ms")
    sandbox = Sandbox.create(timeout=600)
    target = "/home/user/target" if IS_CONTROL else "target"
    sandbox.commands.run(f"truncate -s 800M target && ln -s {target} link")
    check_equal(sandbox.files.get_info("link").symlink_target, "/home/user/target", "symlink_target")

    command = sandbox.commands.run("sleep 600", background=True, timeout=0)
    stream = iter(sandbox.files.read("target", format="stream"))
    next(stream)
    sandbox.kill() if IS_CONTROL else sandbox.pause()
    # The SDK asks for the sandbox's health when it reads the end of a cut stream.
    for name, result in (("command", capture_result(command.wait)), ("download", capture_result(list, stream))):
        assert isinstance(result, Exception), f"the {name} was not cut"
        is_unreachable = isinstance(result, SandboxUnreachableException)
        check_that(not is_unreachable, f"the cut {name} does not report an unreachable sandbox", repr(result))
    check_equal(capture_result(sandbox.is_running), False, "is_running")


run_case(check_paused_sandbox)
