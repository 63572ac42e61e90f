#!/usr/bin/env python3
"""An open request through the adapter or a coordinator must fail once its sandbox has been rolled back to another host.

Steps: open a directory watch, a port's event stream through the adapter and through a coordinator, and a port request
without a response. Stop the host's agent with SIGSTOP. Accept the rollback as soon as the lease has ended.
Expected: all four fail within 130 s, which exceeds `--client-timeout`. --control kills the agent instead.
"""

import asyncio
import http.client
import signal
import sys
import time
from concurrent.futures import wait
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import AsyncSandbox, Sandbox
from harness import SHORT_LEASE_FLAGS, check_that, get_port_headers, get_stdout, run_case, start_task, wait_until
from harness.agent_support import IS_CONTROL, start_cluster

SERVER_SOURCE = """
import http.server, time
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        if self.path == "/events":
            self.wfile.write(b"HTTP/1.0 200 OK\\r\\nContent-Type: text/event-stream\\r\\n\\r\\n")
        while True:
            self.wfile.write(b"data: 1\\n\\n" if self.path == "/events" else b"")
            time.sleep(1)
server = http.server.ThreadingHTTPServer(("127.0.0.1", 8000), Handler)
print("listening", flush=True)
server.serve_forever()
"""


def read_response(port: int, path: str, headers: dict[str, str]) -> bytes:
    connection = http.client.HTTPConnection("127.0.0.1", port)
    connection.request("GET", path, headers=headers)
    return connection.getresponse().read()


async def watch_directory(sandbox_id: str) -> None:
    sandbox, has_ended = await AsyncSandbox.connect(sandbox_id), asyncio.Event()
    await sandbox.files.watch_dir("/tmp", lambda _: None, on_exit=lambda *_: has_ended.set(), timeout=0)
    await has_ended.wait()


def check_requests() -> str:
    cluster, sandbox = start_cluster(2, coordinator_flags=SHORT_LEASE_FLAGS), Sandbox.create()
    session_id, headers = sandbox.sandbox_id, get_port_headers(sandbox, 8000)
    sandbox.files.write("server.py", SERVER_SOURCE)
    sandbox.commands.run("setsid python3 server.py >log 2>&1 & until [ -s log ]; do sleep 0.2; done")
    cluster.checkpoint_session(session_id)
    proxy_path = f"/v1/sessions/{session_id}/guest/ports/8000/events"
    proxy_headers = {"Authorization": f"Bearer {cluster.tokens['client']}"}
    tasks = {
        "watch": start_task(asyncio.run, watch_directory(session_id)),
        "event stream": start_task(read_response, cluster.adapter.port, "/events", headers),
        "request": start_task(read_response, cluster.adapter.port, "/silent", headers),
        "coordinator's stream": start_task(read_response, cluster.coordinators[0].port, proxy_path, proxy_headers),
    }
    time.sleep(5)
    assert not any(task.done() for task in tasks.values()), f"a request has ended early: {tasks}"
    cluster.get_sandbox_host(sandbox).process.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
    assert wait_until(lambda: cluster.get_session(session_id)["rollback_required"], 60), "the lease is valid"
    assert wait_until(lambda: cluster.accept_rollback(session_id).status == 200, 60), "the rollback failed"
    assert get_stdout(sandbox, "echo ok") == "ok\n", "the sandbox does not serve after its rollback"
    wait(tasks.values(), 130)
    for name, task in tasks.items():
        check_that(task.done(), f"the {name} of the replaced VM has ended")
    return f"still open: {[name for name, task in tasks.items() if not task.done()]}"


run_case(check_requests, timeout=500)
