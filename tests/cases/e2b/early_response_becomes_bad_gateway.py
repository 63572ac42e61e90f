#!/usr/bin/env python3
"""A response that a server in the guest sends before it has read the request's body must reach the client.

Steps: run a server in the guest that answers each POST with 413 and closes the connection, without reading the body.
Send it 10 POSTs of 3 MiB through the adapter, with a client that reads the response while it sends.
Expected: each gets 413.
With --control the server reads the body first.
"""

import collections
import contextlib
import socket
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import (
    MIB,
    QemuCluster,
    capture_result,
    check_equal,
    get_port_headers,
    run_case,
    send_request,
    start_task,
    wait_until,
)

PORT, REQUEST_COUNT, BODY_BYTES = 8000, 10, 3 * MIB
SERVER_PROGRAM = f"""
import http.server
class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        if {"--control" in sys.argv}:
            self.rfile.read(int(self.headers["Content-Length"]))
        self.send_error(413)
http.server.HTTPServer(("127.0.0.1", {PORT}), Handler).serve_forever()
"""


def send_post(port, headers):
    """Return the status of the response, or "closed" if there is none."""
    headers = {**headers, "Host": f"127.0.0.1:{port}", "Content-Length": BODY_BYTES}
    head = "POST / HTTP/1.1\r\n" + "".join(f"{name}: {value}\r\n" for name, value in headers.items()) + "\r\n"
    with socket.create_connection(("127.0.0.1", port), timeout=20) as stream:
        start_task(stream.sendall, head.encode() + bytes(BODY_BYTES))
        response = capture_result(stream.recv, 4096)
        with contextlib.suppress(OSError):
            stream.shutdown(socket.SHUT_RDWR)
    return response[9:12].decode() if response and isinstance(response, bytes) else "closed"


def check_early_response():
    cluster, sandbox = QemuCluster(1), Sandbox.create()
    port, headers = cluster.adapter.port, get_port_headers(sandbox, PORT)
    sandbox.files.write("server.py", SERVER_PROGRAM)
    sandbox.commands.run("python3 server.py >/dev/null 2>&1 &")
    is_listening = wait_until(lambda: send_request(port, "POST", "/", body=b"", headers=headers).status == 413, 60, 0.5)
    assert is_listening, "the guest's server does not answer after 60 s"
    counts = dict(collections.Counter(send_post(port, headers) for _ in range(REQUEST_COUNT)))
    check_equal(counts, {"413": REQUEST_COUNT}, "statuses of the POSTs")
    return f"statuses: {counts}"


run_case(check_early_response)
