#!/usr/bin/env python3
"""A sandbox whose host has died must not be reported as running or as paused.

Steps: write a file, checkpoint, write another, and kill the host's agent and VMs. When the host is `suspect`, call
`connect`, `is_running` and `get_info`, and run a command. Repeat the calls when the host is `lost`.
The lease lasts 60 s here, and 120 s by default.
Expected: while commands fail, `connect` fails and no call reports a running sandbox. A sandbox that `get_info` reports
as paused can be resumed by `connect`. An error from any of these calls is accepted.
Options: --control pauses the sandbox before its host is killed.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox, SandboxState
from harness import QemuCluster, capture_result, check_that, get_stdout, run_case, wait_until
from harness.guests_support import describe_session
from harness.qemu_support import NO_CHECKPOINT_FLAGS


def check_reported_state(sandbox, host_state):
    state = capture_result(lambda: sandbox.get_info().state)
    is_running = capture_result(sandbox.is_running)
    connection = capture_result(Sandbox.connect, sandbox.sandbox_id, request_timeout=20)
    output = get_stdout(sandbox, "cat saved", timeout=15, request_timeout=15)
    if output == "work\n":
        return check_that(True, f"host {host_state}: the command runs")
    print(f"host {host_state}: the command fails with {output!r:.200}")
    check_that(isinstance(connection, Exception), f"host {host_state}: connect fails", connection)
    check_that(is_running is not True, f"host {host_state}: is_running is not True", is_running)
    is_usable = state in (SandboxState.RUNNING, SandboxState.PAUSED)
    check_that(not is_usable, f"host {host_state}: get_info reports neither running nor paused", state)


def check_dead_host():
    flags = "--lease-duration 60s --host-lost-timeout 65s"
    cluster = QemuCluster(coordinator_flags=flags, host_flags=NO_CHECKPOINT_FLAGS)
    sandbox = Sandbox.create(timeout=600)
    sandbox.commands.run("echo work > saved && sync")
    cluster.checkpoint_session(sandbox.sandbox_id)
    sandbox.commands.run("echo work > unsaved")
    host = cluster.get_sandbox_host(sandbox)
    if "--control" in sys.argv:
        sandbox.pause()
    host.crash_host()
    for state in ("suspect", "lost"):
        is_reached = wait_until(lambda: state in cluster.get_host(host.name).values(), 90)
        assert is_reached, f"not {state} after 90 s: {cluster.get_host(host.name)}"
        check_reported_state(sandbox, state)
    return describe_session(cluster, sandbox.sandbox_id)


run_case(check_dead_host)
