#!/usr/bin/env python3
"""A response of a server in the guest must reach the client although it has more than 100 header fields.

Steps: through the adapter, request a page that sets 120 cookies, in 3 KiB of headers.
Expected: 200 with all cookies. --control sets 50.
"""

import http.client
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_that, get_port_headers, run_case, send_request, wait_until

IS_CONTROL = "--control" in sys.argv
COOKIE_COUNT = 50 if IS_CONTROL else 120
SERVER = """
import http.server

class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        for index in range(int(self.path[1:])):
            self.send_header("Set-Cookie", f"cookie{index}=1")
        self.end_headers()

http.server.HTTPServer(("127.0.0.1", 8000), Handler).serve_forever()
"""


def check_response_headers():
    http.client._MAXHEADERS = 1000  # Python's own client also stops at 100.
    port = QemuCluster(1).adapter.port
    sandbox = Sandbox.create()
    sandbox.files.write("server.py", SERVER)
    sandbox.commands.run("python3 server.py >/dev/null 2>&1 &")
    headers = get_port_headers(sandbox, 8000)
    is_serving = wait_until(lambda: send_request(port, "GET", "/0", headers=headers).status == 200, 40, 0.5)
    assert is_serving, "no response from guest port 8000 after 40 s"
    response = send_request(port, "GET", f"/{COOKIE_COUNT}", headers=headers)
    cookie_count = sum(name.lower() == "set-cookie" for name in response.headers)
    check_that((response.status, cookie_count) == (200, COOKIE_COUNT), "the response has all cookies", response)
    return f"status {response.status} with {cookie_count} of {COOKIE_COUNT} cookies"


run_case(check_response_headers)
