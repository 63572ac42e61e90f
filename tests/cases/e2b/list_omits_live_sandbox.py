#!/usr/bin/env python3
"""A `list` that succeeds must include a sandbox whose VM is alive and holds its lease.

Steps: pause one sandbox and run another. Stop the agent of the running one, whose VM continues. List all sandboxes, and
the running ones with that sandbox's metadata. Start the agent, and read a file from that sandbox's memory.
Expected: each listing has that sandbox, or fails.

With --control the agent keeps running.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox, SandboxQuery, SandboxState
from harness import QemuCluster, capture_result, check_that, run_case

IS_CONTROL = "--control" in sys.argv


def list_owners(query):
    return capture_result(lambda: [it.metadata["owner"] for it in Sandbox.list(query=query).next_items()])


def check_listings():
    cluster = QemuCluster(2)
    with cluster.exclude_host("host-1"):
        Sandbox.create(metadata={"owner": "bob"}).pause()
    with cluster.exclude_host("host-2"):
        sandbox = Sandbox.create(metadata={"owner": "alice"})
    sandbox.commands.run("echo work > /dev/shm/file")
    host = cluster.get_sandbox_host(sandbox)
    if not IS_CONTROL:
        host.stop_process()
    queries = {"all": None, "running": SandboxQuery(metadata={"owner": "alice"}, state=[SandboxState.RUNNING])}
    results = {name: list_owners(query) for name, query in queries.items()}
    assert cluster.get_session(sandbox.sandbox_id)["state"] == "active", "the session is not active"
    if not IS_CONTROL:
        host.start_process()
    assert host.wait_until_ready() and sandbox.files.read("/dev/shm/file") == "work\n", "the VM has not survived"
    for name, result in results.items():
        check_that(isinstance(result, Exception) or "alice" in result, f"the listing {name!r} has alice", result)
    return f"owners: {results}"


run_case(check_listings)
