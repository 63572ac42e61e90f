#!/usr/bin/env python3
"""A create that its adapter's death interrupts must not leave a running VM that the SDK can neither list nor kill.

Steps: call create with `envs` and a `timeout` of 2 s, and without an idempotency key, while the host agent is stopped
with SIGSTOP. Once the session exists, restart the adapter with SIGKILL. Continue the agent, and wait for up to 20 s.
Expected: the sandbox is listed, or its session is paused or deleted.
With --control the adapter keeps running.
"""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_that, run_case, send_request, start_task, wait_until


def check_interrupted_create():
    cluster = QemuCluster(1)
    adapter, agent = cluster.adapter, cluster.hosts["host-1"].process
    agent.send_signal(signal.SIGSTOP)
    creation = start_task(Sandbox.create, envs={"TARGET": "staging"}, timeout=2)
    sessions = wait_until(lambda: cluster.call_api("GET", "sessions").json["sessions"], 10)
    assert sessions, "create made no session in 10 s"
    session_id = sessions[0]["id"]
    if "--control" not in sys.argv:
        adapter.stop_process(signal.SIGKILL)
        print(f"create: {creation.result(30)!r:.160}")
        adapter.start_process()
        assert wait_until(lambda: send_request(adapter.port, "GET", "/healthz").status == 200, 20), "no adapter"
    agent.send_signal(signal.SIGCONT)

    def is_listed_or_stopped():
        return Sandbox.list().next_items() or cluster.get_session(session_id).get("state") in (None, "idle", "dead")

    is_settled, session = wait_until(is_listed_or_stopped, 20, 1), cluster.get_session(session_id)
    figure = f"state={session.get('state')} idle_timeout_seconds={session.get('idle_timeout_seconds')}"
    check_that(is_settled, "the sandbox is listed, paused or deleted", figure)
    return figure


run_case(check_interrupted_create)
