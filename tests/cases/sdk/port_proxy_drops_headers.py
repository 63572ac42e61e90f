#!/usr/bin/env python3
"""A server in the guest must receive the caller's application headers.

Steps: request a guest port through the adapter, with six headers whose values are not Sandplane credentials.
Expected: the server receives all six unchanged.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, run_case, send_request, wait_until

SERVER = """
import http.server, json

class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.end_headers()
        self.wfile.write(json.dumps({name.lower(): value for name, value in self.headers.items()}).encode())

http.server.HTTPServer(("127.0.0.1", 8000), Handler).serve_forever()
"""
HEADERS = {
    "x-forwarded-host": "preview.example.test",
    "x-forwarded-proto": "https",
    "authorization": "Bearer application",
    "cookie": "session=1",
    "x-api-key": "application-key",
    "x-access-token": "application-token",
}


def check_forwarded_headers():
    port = QemuCluster(1).adapter.port
    sandbox = Sandbox.create()
    sandbox.files.write("server.py", SERVER)
    sandbox.commands.run("python3 server.py >/dev/null 2>&1 &")
    headers = {**HEADERS, "Host": sandbox.get_host(8000), "E2b-Traffic-Access-Token": sandbox.traffic_access_token}
    is_serving = wait_until(lambda: send_request(port, "GET", "/", headers=headers).status == 200, 40, 0.5)
    assert is_serving, "no response from guest port 8000 after 40 s"
    received = send_request(port, "GET", "/", headers=headers).json
    changed_names = [name for name, value in HEADERS.items() if not check_equal(received.get(name), value, name)]
    return f"dropped or changed headers: {', '.join(changed_names) or 'none'}"


run_case(check_forwarded_headers)
