#!/usr/bin/env python3
"""A timeout deletes a session only "once it could have been used, and was not" (api.md#expiry), and "every guest
request restarts it" (e2b.md). That also holds for a request which the adapter cannot deliver to the host.

Steps: create a sandbox with `timeout=9` and `on_timeout="kill"`, and read a file through the adapter every 7 s. For
30 s, close the adapter's connections to the host. All other links work, also the adapter's to the coordinators.
Expected: the sandbox has its file afterwards. With --control no connection is closed.
"""

import contextlib
import os
import socket
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import Proxy, capture_result, check_equal, run_case
from harness.agent_support import IS_CONTROL, start_cluster


def has_local_port(pid: int, port: int) -> bool:
    rows = (line.split() for line in Path(f"/proc/{pid}/net/tcp").read_text().splitlines())
    sockets = {f"socket:[{row[9]}]" for row in rows if row[1].endswith(f":{port:04X}")}
    return any(capture_result(os.readlink, path) in sockets for path in Path(f"/proc/{pid}/fd").iterdir())


class ProcessProxy(Proxy):
    """Closes the connections of process `pid` while `is_cut` is set."""

    pid, is_cut = None, False

    def _relay_connection(self, client: socket.socket) -> None:
        if not has_local_port(self.pid, client.getpeername()[1]):
            return super()._relay_connection(client)
        self.streams.append(client)
        return client.close() if self.is_cut else super()._relay_connection(client)

    def cut_connections(self) -> None:
        self.is_cut = True
        for stream in self.streams:
            with contextlib.suppress(OSError):
                stream.shutdown(socket.SHUT_RDWR)


def check_sandbox() -> str:
    cluster = start_cluster(1)
    host = cluster.hosts["host-1"]
    proxy = ProcessProxy(host.port)
    proxy.pid, proxy.streams = cluster.adapter.process.pid, []
    host.stop_process()
    host.set_flag("--advertise-url", proxy.url)
    host.start_process()
    assert host.wait_until_ready(), "the host is not ready"
    time.sleep(10)
    sandbox = Sandbox.create(timeout=9, lifecycle={"on_timeout": "kill"})
    sandbox.files.write("note", "kept")
    if not IS_CONTROL:
        proxy.cut_connections()
    end_time, failure_count = time.monotonic() + 30, 0
    while time.monotonic() < end_time:
        failure_count += capture_result(sandbox.files.read, "note") != "kept"
        time.sleep(7)
    proxy.is_cut = False
    check_equal(capture_result(sandbox.files.read, "note"), "kept", "the file after the fault")
    return f"{failure_count} reads failed, dead_reason={cluster.get_session(sandbox.sandbox_id)['dead_reason']}"


run_case(check_sandbox, timeout=300)
