#!/usr/bin/env python3
"""`list` must keep showing a dead host's sandbox, and `get_info` and `connect` must fail for it.

Steps: checkpoint a sandbox, write a file, and kill its host's agent and VMs. Make the three calls when the host is
`suspect`, and when it is `lost`. The lease lasts 20 s here, and 120 s by default.
Expected (a documented limit, because E2B has two states): `list` shows the sandbox as running, and then as paused. The
other calls fail, in the end with the need for a rollback, and none of them rolls the sandbox back.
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
    for host_state, expected_state in (("suspect", SandboxState.RUNNING), ("lost", SandboxState.PAUSED)):
        is_reached = wait_until(lambda: host_state in cluster.get_host(host.name).values(), 40)
        assert is_reached, f"not {host_state} after 40 s: {cluster.get_host(host.name)}"
        states = [info.state for info in Sandbox.list().next_items()]
        check_equal(states, [expected_state], f"host {host_state}: the listed states")
        for result in map_concurrently(lambda call: call(sandbox.sandbox_id), (Sandbox.get_info, Sandbox.connect)):
            has_cause = host_state == "suspect" or "rollback" in str(result)
            check_that(isinstance(result, Exception) and has_cause, f"host {host_state}: the call fails", result)
    check_equal(cluster.get_session(sandbox.sandbox_id)["rollback_count"], 0, "rollback_count")


run_case(check_listed_state)
