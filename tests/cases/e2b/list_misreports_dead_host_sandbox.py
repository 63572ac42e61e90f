#!/usr/bin/env python3
"""`list` must keep showing a dead host's sandbox, and `get_info` and `connect` must fail for it.

Steps: checkpoint a sandbox, write a file, and kill its host's agent and VMs. Make the three calls when the host is
`suspect`, and when it is `lost`. The lease lasts 20 s here, and 120 s by default.
Expected: `list` shows the sandbox, and not as running once its host is lost. The other calls fail, in the end with the
need for a rollback, and none of them rolls the sandbox back. The state on a suspect host is a documented limit.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox, SandboxState
from harness import QemuCluster, check_equal, check_that, map_concurrently, run_case, wait_until
from harness.qemu_support import NO_CHECKPOINT_FLAGS


def check_listed_state():
    flags = "--suspect-timeout 8s --lease-duration 20s --host-lost-timeout 22s"
    cluster = QemuCluster(coordinator_flags=flags, host_flags=NO_CHECKPOINT_FLAGS)
    sandbox = Sandbox.create(timeout=600)
    cluster.checkpoint_session(sandbox.sandbox_id)
    sandbox.commands.run("echo work > unsaved")
    host = cluster.get_sandbox_host(sandbox)
    host.crash_host()
    for host_state in ("suspect", "lost"):
        is_reached = wait_until(lambda: host_state in cluster.get_host(host.name).values(), 40)
        assert is_reached, f"not {host_state} after 40 s: {cluster.get_host(host.name)}"
        states = {info.sandbox_id: info.state for info in Sandbox.list().next_items()}
        check_equal(list(states), [sandbox.sandbox_id], f"host {host_state}: the listed sandboxes")
        if host_state == "lost":
            check_that(SandboxState.RUNNING not in states.values(), "host lost: the sandbox is not running", states)
        for result in map_concurrently(lambda call: call(sandbox.sandbox_id), (Sandbox.get_info, Sandbox.connect)):
            has_cause = host_state == "suspect" or "rollback" in str(result)
            check_that(isinstance(result, Exception) and has_cause, f"host {host_state}: the call fails", result)
    check_equal(cluster.get_session(sandbox.sandbox_id)["rollback_count"], 0, "rollback_count")


run_case(check_listed_state)
