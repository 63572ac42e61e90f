#!/usr/bin/env python3
"""An idle WebSocket whose client has lost its network must not keep a sandbox running.

Steps: with --client-timeout 5s, open a WebSocket to a guest port. Close the client's socket in TCP_REPAIR mode, which
sends neither FIN nor RST. Set the sandbox's idle timeout to 3 s.
Expected: the sandbox is paused within 55 s. A keepalive probe gets an RST, and so detects the dead peer at once.
"""

import socket
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_that, get_port_headers, run_case, wait_until

TCP_REPAIR = 19
SERVER = r"""
import socket
listener = socket.create_server(("127.0.0.1", 8000))
open("ready", "w").close()
connection, _ = listener.accept()
connection.recv(65536)
connection.send(b"HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n")
connection.recv(1)
"""


def check_dead_peer():
    cluster = QemuCluster(1, adapter_flags="--client-timeout 5s", host_flags="--client-timeout 5s")
    sandbox = Sandbox.create()
    sandbox.files.write("server.py", SERVER)
    sandbox.commands.run("python3 server.py >/dev/null 2>&1 &")
    assert wait_until(lambda: sandbox.files.exists("ready"), 30, 0.5), "the guest's server did not start in 30 s"
    headers = {"Host": "localhost", "Connection": "Upgrade", "Upgrade": "websocket", **get_port_headers(sandbox, 8000)}
    request = "GET / HTTP/1.1\r\n" + "".join(f"{name}: {value}\r\n" for name, value in headers.items()) + "\r\n"
    with socket.create_connection(("127.0.0.1", cluster.adapter.port), timeout=20) as client:
        client.sendall(request.encode())
        response = client.recv(4096)
        assert response.startswith(b"HTTP/1.1 101"), f"upgrade response: {response!r}"
        time.sleep(1)
        client.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
    sandbox.set_timeout(3)
    start_time = time.monotonic()
    is_paused = check_that(cluster.wait_for_state(sandbox.sandbox_id, ["idle"], 55), "paused within 55 s")
    state = "paused" if is_paused else "still running"
    return f"{state} after {time.monotonic() - start_time:.0f} s with an idle timeout of 3 s"


run_case(check_dead_peer)
