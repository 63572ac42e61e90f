#!/usr/bin/env python3
"""A response that repeats the line `Transfer-Encoding: chunked` and is encoded once must be delivered (proxy.rs).

Steps: a guest server sends that line twice, as one does that copies an upstream's headers, and a body that is encoded
once.
Expected: 200 with the decoded body, as for a client inside the guest. With --control the line occurs once.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, get_port_headers, get_stdout, run_case, send_request

HEADER_LINES = b"Transfer-Encoding: chunked\r\n" * (1 if "--control" in sys.argv else 2)
RESPONSE = b"HTTP/1.1 200 OK\r\n" + HEADER_LINES + b"\r\n5\r\nhello\r\n0\r\n\r\n"
SERVER_SOURCE = f"""
import socket

listener = socket.create_server(("127.0.0.1", 8000))
open("listening", "w").close()
for stream, _ in iter(listener.accept, None):
    with stream:
        stream.recv(65536)
        stream.sendall({RESPONSE!r})
"""
CLIENT_SOURCE = "import urllib.request; print(urllib.request.urlopen('http://127.0.0.1:8000').read().decode())"


def check_repeated_header():
    cluster, sandbox = QemuCluster(1), Sandbox.create()
    sandbox.files.write("server.py", SERVER_SOURCE)
    sandbox.commands.run("python3 server.py >/dev/null 2>&1 & until test -e listening; do sleep 0.2; done")
    assert get_stdout(sandbox, f'python3 -c "{CLIENT_SOURCE}"') == "hello\n", "the direct request failed"
    for index in range(3):
        response = send_request(cluster.adapter.port, "GET", "/", headers=get_port_headers(sandbox, 8000))
        check_equal((response.status, response.body), (200, b"hello"), f"request {index}")


run_case(check_repeated_header)
