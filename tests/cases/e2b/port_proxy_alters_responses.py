#!/usr/bin/env python3
"""A response of a server in the guest must keep its trailers and its transfer codings, or be refused.

Steps: through the adapter, with `TE: trailers, gzip`, request a chunked response with a declared trailer, and one with
`Transfer-Encoding: gzip, chunked`.
Expected: the client receives the checksum field. It receives the plain body, or the compressed one with a header that
names gzip. A 502 is also right for each.

With `--control` the server sends the checksum as a header, and `Content-Encoding: gzip`.
"""

import gzip
import socket
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_that, get_port_headers, run_case
from harness.leads_support import IS_CONTROL

BODY, CHECKSUM_FIELD = b"plain text", b"x-checksum: 1234\r\n"
SERVER = """
import socket

listener = socket.create_server(("127.0.0.1", 8000))
open("listening", "w").close()
for stream, _ in iter(listener.accept, None):
    with stream:
        stream.sendall(open(stream.recv(65536).split()[1].lstrip(b"/"), "rb").read())
"""


def format_response(headers, body, trailers=b""):
    return b"HTTP/1.1 200 OK\r\nConnection: close\r\n%s\r\n%x\r\n%s\r\n0\r\n%s\r\n" % (
        headers,
        len(body),
        body,
        trailers,
    )


def read_raw_response(port, path, headers):
    header_lines = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
    with socket.create_connection(("127.0.0.1", port), timeout=30) as stream:
        stream.sendall(f"GET {path} HTTP/1.1\r\nHost: 127.0.0.1\r\n{header_lines}\r\n".encode())
        return stream.makefile("rb").read()


def check_forwarded_responses():
    port, chunked_header = QemuCluster(1).adapter.port, b"Transfer-Encoding: chunked\r\n"
    if IS_CONTROL:
        checksum_response = format_response(chunked_header + CHECKSUM_FIELD, BODY)
        gzip_headers = chunked_header + b"Content-Encoding: gzip\r\n"
    else:
        checksum_response = format_response(chunked_header + b"Trailer: x-checksum\r\n", BODY, CHECKSUM_FIELD)
        gzip_headers = b"Transfer-Encoding: gzip, chunked\r\n"
    sandbox = Sandbox.create()
    sandbox.files.write("checksum", checksum_response)
    sandbox.files.write("compressed", format_response(gzip_headers, gzip.compress(BODY)))
    sandbox.files.write("server.py", SERVER)
    sandbox.commands.run("python3 server.py >/dev/null 2>&1 & until test -e listening; do sleep 0.2; done")
    headers = {**get_port_headers(sandbox, 8000), "TE": "trailers, gzip", "Connection": "TE, close"}

    raw_response = read_raw_response(port, "/checksum", headers)
    check_that(CHECKSUM_FIELD in raw_response or raw_response.startswith(b"HTTP/1.1 502"), "the checksum", raw_response)
    raw_response = read_raw_response(port, "/compressed", headers)
    head, _, body = raw_response.partition(b"\r\n\r\n")
    check_that(BODY in body or b"gzip" in head or head.startswith(b"HTTP/1.1 502"), "the coding", raw_response)


run_case(check_forwarded_responses)
