#!/usr/bin/env python3
"""A guest server that answers first and then reads its request must get the whole body.

Steps: a server sends a complete 202, and then reads the body. The client sends all of it, and only then reads the
response.
Expected: the server has every byte of each request that got 202, as it has for a client inside the guest.
With --control the server reads the body first.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, get_port_headers, run_case, send_request, wait_until

SERVER_SOURCE = f"""
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_POST(self):
        length = int(self.headers["Content-Length"])
        body = self.rfile.read(length) if {"--control" in sys.argv} else b""
        self.send_response(202)
        self.send_header("Content-Length", "0")
        self.end_headers()
        body += self.rfile.read(length - len(body))
        Path("partial").write_text(str(len(body)))
        Path("partial").rename(self.path[1:])

server = ThreadingHTTPServer(("127.0.0.1", 8000), Handler)
Path("listening").touch()
server.serve_forever()
"""
CLIENT_SOURCE = """
import http.client
connection = http.client.HTTPConnection("127.0.0.1", 8000)
connection.request("POST", "/direct", bytes(3000000))
assert connection.getresponse().status == 202
"""


def check_bodies():
    cluster, sandbox = QemuCluster(1), Sandbox.create()
    sandbox.files.write("server.py", SERVER_SOURCE)
    sandbox.files.write("client.py", CLIENT_SOURCE)
    sandbox.commands.run("python3 server.py >/dev/null 2>&1 & until test -e listening; do sleep 0.2; done")

    def read_byte_count(name):
        assert wait_until(lambda: sandbox.files.exists(name), 30, 0.2), f"no result for {name}"
        return int(sandbox.files.read(name))

    sandbox.commands.run("python3 client.py")
    assert read_byte_count("direct") == 3_000_000, "the direct request was truncated"
    headers = get_port_headers(sandbox, 8000)
    for index, length in enumerate([1000, 60_000, 300_000, 3_000_000] * 3):
        response = send_request(cluster.adapter.port, "POST", f"/result{index}", body=bytes(length), headers=headers)
        assert response.status == 202, response
        check_equal(read_byte_count(f"result{index}"), length, f"request {index} with {length} bytes")


run_case(check_bodies)
