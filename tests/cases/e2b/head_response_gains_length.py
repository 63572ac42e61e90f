#!/usr/bin/env python3
"""The response to a HEAD request must not gain a Content-Length that its server did not send.

Steps: send HEAD to a guest port whose server names no length, and answers GET with 5 bytes.
Expected: the response has no Content-Length.
With --control the server names the length.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, get_port_headers, run_case, send_request

IS_CONTROL = "--control" in sys.argv
SERVER_SOURCE = f"""
import http.server, pathlib

class Handler(http.server.BaseHTTPRequestHandler):
    def do_HEAD(self):
        self.send_response(200)
        if {IS_CONTROL}:
            self.send_header("Content-Length", "5")
        self.end_headers()

    def do_GET(self):
        self.do_HEAD()
        self.wfile.write(b"hello")

server = http.server.HTTPServer(("127.0.0.1", 8000), Handler)
pathlib.Path("ready").touch()
server.serve_forever()
"""


def check_head_response():
    cluster, sandbox = QemuCluster(1), Sandbox.create()
    sandbox.files.write("server.py", SERVER_SOURCE)
    sandbox.commands.run("python3 server.py > log 2>&1 & until test -e ready; do sleep 0.2; done")
    response = send_request(cluster.adapter.port, "HEAD", "/", headers=get_port_headers(sandbox, 8000))
    assert response.status == 200, response
    check_equal(response.headers.get("Content-Length"), "5" if IS_CONTROL else None, "Content-Length of HEAD")


run_case(check_head_response)
