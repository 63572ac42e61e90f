#!/usr/bin/env python3
"""A request without a valid credential must not make the adapter list all sessions.

Steps: start an adapter behind a proxy that records its requests to a coordinator. Send it a signed URL that names no
sandbox, with a wrong signature.
Expected: 401, and no listing. With --control the request names a sandbox.
"""

import sys
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case, send_request, wait_until
from harness.cluster import Node
from harness.operator_support import IS_CONTROL
from harness.runner import start_task


def check_signature():
    cluster, paths = Cluster(1), []
    cluster.create_idle_session("s1", b"data")

    class RecordingProxy(BaseHTTPRequestHandler):
        def do_GET(self):
            paths.append(self.path)
            response = send_request(cluster.coordinators[0].port, "GET", self.path, cluster.tokens["client"])
            self.send_response_only(response.status)
            self.send_header("Content-Length", str(len(response.body)))
            self.end_headers()
            self.wfile.write(response.body)

    proxy = ThreadingHTTPServer(("127.0.0.1", 0), RecordingProxy)
    start_task(proxy.serve_forever)
    adapter = Node(cluster.directory, "adapter")
    adapter.arguments = ["e2b", "--listen", f"127.0.0.1:{adapter.port}"]
    adapter.arguments += ["--coordinators", f"http://127.0.0.1:{proxy.server_port}"]
    adapter.start_process("--api-token-file", cluster.get_token_path("client"))
    assert wait_until(lambda: send_request(adapter.port, "GET", "/").status, 20), "no adapter after 20 s"
    headers = {"E2b-Sandbox-Id": "s1"} if IS_CONTROL else {}
    response = send_request(adapter.port, "GET", "/files?path=a&signature=v1_wrong", headers=headers)
    check_equal(response.status, 401, "the status")
    check_equal([path for path in paths if path.startswith("/v1/sessions?")], [], "the listings")


run_case(check_signature)
