#!/usr/bin/env python3
"""A sandbox whose host has died must not be reported as running, also while it is being paused.

Steps: kill the agent and the VMs of a sandbox's host, and call `pause` with a timeout of 3 s. Call `is_running`.
Expected: it fails or returns False.

--control does not call `pause`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, capture_result, check_that, run_case


def check_reported_state():
    cluster = QemuCluster(1, coordinator_flags="--suspect-timeout 10s --lease-duration 120s --host-lost-timeout 130s")
    sandbox = Sandbox.create(timeout=600)
    cluster.get_sandbox_host(sandbox).crash_host()
    if "--control" not in sys.argv:
        capture_result(sandbox.pause, request_timeout=3)
    result = capture_result(sandbox.is_running)
    check_that(result is not True, "is_running fails or returns False", result)
    return f"state={cluster.get_session(sandbox.sandbox_id)['state']}, is_running={result!r}"


run_case(check_reported_state)
