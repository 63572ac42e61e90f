#!/usr/bin/env python3
"""A server in the guest must receive a request's path and body unchanged.

Steps: through the adapter, send a GET with a chunked body, and a GET whose path has a percent-encoded byte that is
not UTF-8.
Expected: the server receives the body, or the request is refused. It receives the path.

`--control` sends the body with Content-Length, and a path in UTF-8.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, check_that, get_port_headers, run_case, send_request, wait_until

IS_CONTROL = "--control" in sys.argv
BODY = b'{"query": "error"}'
PATH = "/caf%C3%A9" if IS_CONTROL else "/caf%E9"
SERVER = """
import http.server, json

class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        while self.headers.get("Transfer-Encoding") and (length := int(self.rfile.readline(), 16)):
            body += self.rfile.read(length + 2)[:length]
        if self.headers.get("Transfer-Encoding"):
            self.rfile.readline()
        self.send_response(200)
        self.end_headers()
        self.wfile.write(json.dumps({"path": self.path, "body": body.decode()}).encode())

http.server.HTTPServer(("127.0.0.1", 8000), Handler).serve_forever()
"""


def check_forwarded_requests():
    port = QemuCluster(1).adapter.port
    sandbox = Sandbox.create()
    sandbox.files.write("server.py", SERVER)
    sandbox.commands.run("python3 server.py >/dev/null 2>&1 &")
    headers = get_port_headers(sandbox, 8000)
    is_serving = wait_until(lambda: send_request(port, "GET", "/", headers=headers).status == 200, 40, 0.5)
    assert is_serving, "no response from guest port 8000 after 40 s"
    response = send_request(port, "GET", "/", body=BODY if IS_CONTROL else iter([BODY]), headers=headers)
    check_that(response.status != 200 or response.json["body"] == BODY.decode(), "the body of a GET", response)
    response = send_request(port, "GET", PATH, headers=headers)
    check_equal(response.json.get("path", response), PATH, "the path")


run_case(check_forwarded_requests)
