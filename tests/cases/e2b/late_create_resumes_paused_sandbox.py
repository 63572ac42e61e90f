#!/usr/bin/env python3
"""A paused sandbox is kept until `kill`, and a create with an `idempotency_key` can be repeated on any adapter
(e2b.md). So the first attempt of a create, which continues late, must not resume the sandbox.

Steps: create a sandbox with `envs`, `timeout=8` and `on_timeout="kill"`. Stop the adapter with SIGSTOP once it has
sent the expiry. Repeat the create on another adapter, write a file, and pause the sandbox. Continue the first adapter.
Expected: 25 s later the sandbox is paused, and has the file.
With --control the first adapter is killed instead.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import Proxy, capture_result, check_equal, run_case, send_request, start_task, wait_until
from harness.agent_support import IS_CONTROL, start_cluster
from harness.cluster import Node

OPTIONS = {"timeout": 8, "lifecycle": {"on_timeout": "kill"}, "envs": {"NAME": "value"}, "idempotency_key": "job-1"}


def check_sandbox() -> str:
    cluster = start_cluster(1)
    first, proxy = Node(cluster.directory, "first-adapter"), Proxy(cluster.get_leader().port)
    first.arguments = list(cluster.adapter.arguments)
    first.set_flag("--listen", f"127.0.0.1:{first.port}")
    first.set_flag("--coordinators", proxy.url)
    first.start_process()
    assert wait_until(lambda: send_request(first.port, "GET", "/").status, 20), "no adapter after 20 s"

    def stop_after_expiry(chunk: bytes) -> None:
        if b"delete_on_timeout" in chunk:
            proxy.request_observer = None
            first.process.send_signal(signal.SIGSTOP)

    proxy.request_observer = stop_after_expiry
    start_task(Sandbox.create, api_url=first.url, request_timeout=10, retries=0, **OPTIONS)
    assert wait_until(lambda: proxy.request_observer is None, 60), "no update of the expiry after 60 s"
    time.sleep(1)
    sandbox = Sandbox.create(**OPTIONS)
    sandbox.files.write("note", "kept")
    assert sandbox.pause(), "the pause has failed"
    first.process.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGCONT)
    time.sleep(25)
    session = cluster.get_session(sandbox.sandbox_id)
    check_equal(session["state"], "idle", "the state of the paused sandbox")
    check_equal(capture_result(sandbox.files.read, "note"), "kept", "its file")
    return f"state={session['state']}, dead_reason={session['dead_reason']}"


run_case(check_sandbox, timeout=300)
