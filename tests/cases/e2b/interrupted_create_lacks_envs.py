#!/usr/bin/env python3
"""A sandbox that `list` shows, or that a repeated `create` returns, must have the `envs` and `timeout` of its create.

Steps: call create with `envs`, `timeout` and `metadata` while the host agent is stopped with SIGSTOP, and interrupt it
once the session exists: let the SDK's `request_timeout` end, or restart the adapter. Continue the agent.
1. Without an idempotency key, find the sandbox by its metadata, connect to it, and print the variable.
2. With a key, first do the same with `connect(timeout=...)`, then repeat the create, and print the variable.
Expected: the sandbox is not listed, or connect fails, or the variable is set. After a successful repeat it is set.

`--control` does not interrupt the create.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox, SandboxQuery
from harness import QemuCluster, capture_result, check_equal, get_stdout, run_case, send_request, start_task, wait_until

IS_CONTROL = "--control" in sys.argv
TIMEOUT_SECONDS = 3600
EXPECTED_OUTPUT = "staging\n"


def wait_for_request_timeout(cluster, create_task):
    create_task.result(30)


def restart_adapter(cluster, create_task):
    cluster.adapter.stop_process(signal.SIGKILL)
    cluster.adapter.start_process()
    assert wait_until(lambda: send_request(cluster.adapter.port, "GET", "/healthz").status == 200, 20), "no adapter"


def count_sessions(cluster):
    return len(cluster.call_api("GET", "sessions").json["sessions"])


def run_create(cluster, options, interrupt):
    agent, session_count = cluster.hosts["host-1"].process, count_sessions(cluster)
    agent.send_signal(signal.SIGSTOP)
    has_short_timeout = interrupt is wait_for_request_timeout and not IS_CONTROL
    task = start_task(Sandbox.create, **options, request_timeout=2 if has_short_timeout else 60)
    assert wait_until(lambda: count_sessions(cluster) > session_count, 10), "create made no session in 10 s"
    if not IS_CONTROL:
        interrupt(cluster, task)
    agent.send_signal(signal.SIGCONT)
    print(f"create: {task.result(70)!r}"[:160])
    time.sleep(5)


def connect_listed_sandbox(metadata, **options):
    """Return the sandbox with metadata, or None if it is not listed or connect fails."""
    items = Sandbox.list(query=SandboxQuery(metadata=metadata)).next_items()
    result = capture_result(Sandbox.connect, items[0].sandbox_id, **options) if items else None
    return result if isinstance(result, Sandbox) else None


def check_interrupted_creates():
    cluster = QemuCluster(1)
    for interrupt in (wait_for_request_timeout, restart_adapter):
        name = interrupt.__name__
        options = {"envs": {"TARGET": "staging"}, "timeout": TIMEOUT_SECONDS, "metadata": {"task": name}}
        run_create(cluster, options, interrupt)
        if sandbox := connect_listed_sandbox(options["metadata"]):
            check_equal(get_stdout(sandbox, "echo $TARGET"), EXPECTED_OUTPUT, f"{name}: envs of the listed sandbox")
            timeout = cluster.get_session(sandbox.sandbox_id)["idle_timeout_seconds"]
            check_equal(timeout, TIMEOUT_SECONDS, f"{name}: timeout of the listed sandbox")
            sandbox.kill()

        options |= {"metadata": {"task": f"{name}-key"}, "idempotency_key": name.replace("_", "-")}
        run_create(cluster, options, interrupt)
        connect_listed_sandbox(options["metadata"], timeout=TIMEOUT_SECONDS)
        sandbox = capture_result(Sandbox.create, **options)
        if isinstance(sandbox, Sandbox):
            check_equal(get_stdout(sandbox, "echo $TARGET"), EXPECTED_OUTPUT, f"{name}: envs after the repeated create")
            sandbox.kill()


run_case(check_interrupted_creates)
