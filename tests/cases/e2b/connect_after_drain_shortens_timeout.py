#!/usr/bin/env python3
"""`connect(timeout=...)` must not shorten the timeout of a sandbox that only a drain has evicted (e2b.md: it "never
shortens it while the sandbox runs", and after a drain "its timeout starts again; only `pause` keeps it").

Steps: create two sandboxes with `timeout=3600` and `on_timeout="kill"`, write to the first, and drain their host.
Call `connect(timeout=3)` on the first and `set_timeout(0)` on the second. Wait for up to 30 s.
Expected: the first has its timeout and its file, and the second is killed.
With --control no host is drained.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import capture_result, check_equal, run_case
from harness.agent_support import IS_CONTROL, start_cluster


def check_timeouts() -> str:
    cluster = start_cluster(1)
    first, second = (Sandbox.create(timeout=3600, lifecycle={"on_timeout": "kill"}) for _ in range(2))
    first.files.write("note", "kept")
    if not IS_CONTROL:
        with cluster.exclude_host("host-1"):
            for sandbox in (first, second):
                assert cluster.wait_for_state(sandbox.sandbox_id, ["idle"]), "not idle 60 s after the drain"
    Sandbox.connect(first.sandbox_id, timeout=3)
    second.set_timeout(0)
    timeout_seconds = cluster.get_session(first.sandbox_id)["idle_timeout_seconds"]
    check_equal(timeout_seconds, 3600, "the timeout after connect(timeout=3)")
    cluster.wait_for_state(first.sandbox_id, ["dead"], 30)
    check_equal(capture_result(first.files.read, "note"), "kept", "the file of the first sandbox")
    reasons = [cluster.get_session(sandbox.sandbox_id)["dead_reason"] for sandbox in (first, second)]
    check_equal(reasons[1], "deleted", "dead_reason after set_timeout(0)")
    return f"timeout={timeout_seconds} s, dead_reasons={reasons}"


run_case(check_timeouts, timeout=400, host_options=["evict_on_drain"])
