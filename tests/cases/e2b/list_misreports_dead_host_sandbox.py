#!/usr/bin/env python3
"""`list` must not show a sandbox whose host has died as running, or as paused while it cannot be resumed.

Steps: checkpoint a sandbox, write a file, and kill its host's agent and VMs. Call `list` when the host is
`suspect`, and `list` and `connect` when it is `lost`. The lease lasts 20 s here, and 120 s by default.
Expected: `list` does not show the sandbox as running, and shows it as paused only if `connect` succeeds.
With --control the sandbox is paused before its host is killed.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox, SandboxState
from harness import QemuCluster, capture_result, check_that, run_case, wait_until
from harness.qemu_support import NO_CHECKPOINT_FLAGS


def check_listed_state():
    flags = "--suspect-timeout 8s --lease-duration 20s --host-lost-timeout 22s"
    cluster = QemuCluster(coordinator_flags=flags, host_flags=NO_CHECKPOINT_FLAGS)
    sandbox, states = Sandbox.create(timeout=600), {}
    cluster.checkpoint_session(sandbox.sandbox_id)
    sandbox.commands.run("echo work > unsaved")
    host = cluster.get_sandbox_host(sandbox)
    if "--control" in sys.argv:
        sandbox.pause()
    host.crash_host()
    for host_state in ("suspect", "lost"):
        is_reached = wait_until(lambda: host_state in cluster.get_host(host.name).values(), 40)
        assert is_reached, f"not {host_state} after 40 s: {cluster.get_host(host.name)}"
        state = states[host_state] = capture_result(lambda: Sandbox.list().next_items()[0].state)
        check_that(state != SandboxState.RUNNING, f"host {host_state}: the sandbox is not listed as running", state)
    if states["lost"] == SandboxState.PAUSED:
        connection = capture_result(Sandbox.connect, sandbox.sandbox_id, request_timeout=30)
        check_that(isinstance(connection, Sandbox), "host lost: connect resumes the paused sandbox", connection)
    return "; ".join(f"host {host_state}: {state}" for host_state, state in states.items())


run_case(check_listed_state)
