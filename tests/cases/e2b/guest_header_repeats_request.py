#!/usr/bin/env python3
"""A request to a guest port must reach its server once, whatever headers the server's response has.

Steps: run a server that counts POST requests and answers with the header `sandplane-vm-frozen: 1`. Send one POST
through the adapter.
Expected: the server counts one request. Then send one to the native binding: a 409, which means "not applied",
is correct only if the server did not count it.

`--control` gives the header another name.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, check_that, get_port_headers, run_case, send_request, wait_until

HEADER_NAME = "application-flag" if "--control" in sys.argv else "sandplane-vm-frozen"
SERVER = f"""
import http.server

class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(204)
        self.end_headers()

    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        with open("requests.log", "a") as log:
            print(self.path, file=log)
        self.send_response(204)
        self.send_header("{HEADER_NAME}", "1")
        self.end_headers()

http.server.HTTPServer(("127.0.0.1", 8000), Handler).serve_forever()
"""


def check_request_count():
    cluster = QemuCluster(1)
    sandbox, port = Sandbox.create(), cluster.adapter.port
    sandbox.files.write("server.py", SERVER)
    sandbox.commands.run("touch requests.log; python3 server.py >/dev/null 2>&1 &")
    headers = get_port_headers(sandbox, 8000)
    is_serving = wait_until(lambda: send_request(port, "GET", "/", headers=headers).status == 204, 40, 0.5)
    assert is_serving, "no response from guest port 8000 after 40 s"
    response = send_request(port, "POST", "/adapter", body=b"1", headers=headers, timeout=40)
    native_response = cluster.call_guest(cluster.get_session(sandbox.sandbox_id), "POST", "ports/8000/native", b"1")
    paths = sandbox.files.read("requests.log").split()
    check_equal(paths.count("/adapter"), 1, f"deliveries of one POST with status {response.status}")
    check_that(native_response.status != 409 or "/native" not in paths, "a 409 applied nothing", native_response)
    return f"one POST was delivered {paths.count('/adapter')} times"


run_case(check_request_count)
