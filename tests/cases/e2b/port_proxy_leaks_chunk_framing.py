#!/usr/bin/env python3
"""A guest server's chunk framing must not become the body of a 200 (api.md: Guest requests).

Steps: request responses with `Transfer-Encoding: chunked, identity`, `chunked,` and `chunked, chunked` (encoded twice).
Expected: the decoded body, or 502. With --control the header is `chunked`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_that, get_port_headers, run_case, send_request

SERVER_SOURCE = """
import socket

listener = socket.create_server(("127.0.0.1", 8000))
open("listening", "w").close()
for stream, _ in iter(listener.accept, None):
    with stream:
        stream.recv(65536)
        stream.sendall(open("response", "rb").read())
"""


def encode_chunked(body):
    return b"%x\r\n%s\r\n0\r\n\r\n" % (len(body), body)


def check_codings():
    cluster, sandbox, body = QemuCluster(1), Sandbox.create(), encode_chunked(b"hello")
    sandbox.files.write("server.py", SERVER_SOURCE)
    sandbox.commands.run("python3 server.py >/dev/null 2>&1 & until test -e listening; do sleep 0.2; done")
    bodies = {b"chunked, identity": body, b"chunked,": body, b"chunked, chunked": encode_chunked(body)}
    for coding, encoded in ({b"chunked": body} if "--control" in sys.argv else bodies).items():
        sandbox.files.write("response", b"HTTP/1.1 200 OK\r\nTransfer-Encoding: %s\r\n\r\n%s" % (coding, encoded))
        response = send_request(cluster.adapter.port, "GET", "/", headers=get_port_headers(sandbox, 8000))
        check_that(response.status == 502 or response.body == b"hello", coding.decode(), response)


run_case(check_codings)
