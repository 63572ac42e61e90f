#!/usr/bin/env python3
"""The port proxy must deliver a request's body, and alter neither a response's body nor its length.

--half-close    a server sends a complete 200, calls shutdown(SHUT_WR), and reads a body of 3 MB. Expected: all bytes.
--double-chunk  `Transfer-Encoding: chunked, chunked`, encoded twice. Expected: the decoded body, or 502.
--not-modified  a 304 without a length answers a HEAD. Expected: no Content-Length.
Without one of these options all three run. --control omits the shutdown, encodes once, and answers the HEAD with 200.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, check_that, get_port_headers, run_case, send_request, wait_until

IS_CONTROL, BODY_LENGTH = "--control" in sys.argv, 3_000_000
OPTIONS = {"--half-close", "--double-chunk", "--not-modified"}
SELECTED_OPTIONS = OPTIONS & set(sys.argv) or OPTIONS
CHUNKS = b"5\r\nhello\r\n0\r\n\r\n"
CODING, BODY = (b"chunked", CHUNKS) if IS_CONTROL else (b"chunked, chunked", b"f\r\n%s\r\n0\r\n\r\n" % CHUNKS)
RESPONSES = {
    b"GET": b"HTTP/1.1 200 OK\r\nTransfer-Encoding: %s\r\n\r\n%s" % (CODING, BODY),
    b"HEAD": b"HTTP/1.1 %d X\r\n\r\n" % (200 if IS_CONTROL else 304),
    b"POST": b"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 2\r\n\r\nok",
}
SERVER_SOURCE = f"""
import socket
from pathlib import Path

listener = socket.create_server(("127.0.0.1", 8000))
Path("listening").touch()
for stream, _ in iter(listener.accept, None):
    with stream, stream.makefile("rb") as reader:
        method, path, _ = reader.readline().split()
        while reader.readline().strip():
            pass
        stream.sendall({RESPONSES!r}[method])
        if method == b"POST":
            {"pass" if IS_CONTROL else "stream.shutdown(socket.SHUT_WR)"}
            Path("partial").write_text(str(len(reader.read({BODY_LENGTH}))))
            Path("partial").rename(path[1:].decode())
"""
CLIENT_SOURCE = f"""
import http.client
connection = http.client.HTTPConnection("127.0.0.1", 8000)
connection.request("POST", "/direct", bytes({BODY_LENGTH}))
assert connection.getresponse().status == 200
"""


def check_responses():
    cluster, sandbox = QemuCluster(1), Sandbox.create()
    sandbox.files.write("server.py", SERVER_SOURCE)
    sandbox.files.write("client.py", CLIENT_SOURCE)
    sandbox.commands.run("python3 server.py >/dev/null 2>&1 & until test -e listening; do sleep 0.2; done")
    port, headers = cluster.adapter.port, get_port_headers(sandbox, 8000)

    def read_byte_count(name):
        assert wait_until(lambda: sandbox.files.exists(name), 30, 0.2), f"no result for {name}"
        return int(sandbox.files.read(name))

    sandbox.commands.run("python3 client.py")
    assert read_byte_count("direct") == BODY_LENGTH, "the direct request was truncated"
    for index in range(3):
        if "--double-chunk" in SELECTED_OPTIONS:
            response = send_request(port, "GET", "/", headers=headers)
            check_that(response.status == 502 or response.body == b"hello", "the chunked response", response)
        if "--not-modified" in SELECTED_OPTIONS:
            response = send_request(port, "HEAD", "/", headers=headers)
            check_equal(response.headers.get("content-length"), None, f"Content-Length of a {response.status} to HEAD")
        if "--half-close" in SELECTED_OPTIONS:
            response = send_request(port, "POST", f"/result{index}", body=bytes(BODY_LENGTH), headers=headers)
            assert response.status == 200, response
            check_equal(read_byte_count(f"result{index}"), BODY_LENGTH, "bytes that the server received")


run_case(check_responses, 300)
