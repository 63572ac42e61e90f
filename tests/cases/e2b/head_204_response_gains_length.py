#!/usr/bin/env python3
"""A 204 response to HEAD must not gain a Content-Length that its server did not send.

Steps: send HEAD to a guest port whose server answers 204 without a length.
Expected: the response has no Content-Length. With --control the method is GET.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, get_port_headers, run_case, send_request

METHOD = "GET" if "--control" in sys.argv else "HEAD"
SERVER_SOURCE = """
import http.server, pathlib

class Handler(http.server.BaseHTTPRequestHandler):
    def do_HEAD(self):
        self.send_response(204)
        self.end_headers()

    do_GET = do_HEAD

server = http.server.HTTPServer(("127.0.0.1", 8000), Handler)
pathlib.Path("ready").touch()
server.serve_forever()
"""


def check_response():
    cluster, sandbox = QemuCluster(1), Sandbox.create()
    sandbox.files.write("server.py", SERVER_SOURCE)
    sandbox.commands.run("python3 server.py > log 2>&1 & until test -e ready; do sleep 0.2; done")
    response = send_request(cluster.adapter.port, METHOD, "/", headers=get_port_headers(sandbox, 8000))
    assert response.status == 204, response
    check_equal(response.headers.get("Content-Length"), None, f"Content-Length of {METHOD}")


run_case(check_response)
