#!/usr/bin/env python3
"""On a store without DeleteObjects, a deleted session's data must still be removed.

Reports: https://github.com/offen/docker-volume-backup/issues/539, https://github.com/minio/minio-go/issues/2181
Steps: put a gateway before the store that answers DeleteObjects with 400 NotImplemented, and passes on everything else,
DeleteObject included. Create, evict and delete a session.
Expected: within 45 s the session's packs are gone.
With --control the gateway passes on DeleteObjects too.
"""

import http.server
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, send_request, start_task, wait_until

REFUSAL = b"<Error><Code>NotImplemented</Code><Message>DeleteObjects is unavailable</Message></Error>"


class GatewayHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def forward_request(self):
        request_body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.command == "POST" and "--control" not in sys.argv:
            self.server.refusal_count += 1
            status, headers, body = 400, {"Content-Length": len(REFUSAL)}, REFUSAL
        else:
            headers = {name: value for name, value in self.headers.items() if name != "sandplane-progress"}
            response = send_request(self.server.store_port, self.command, self.path, body=request_body, headers=headers)
            status, headers, body = response.status, response.headers, response.body
        self.send_response_only(status)
        for name, value in headers.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_PUT = do_POST = do_DELETE = do_HEAD = forward_request


class GatewayCluster(Cluster):
    def _configure_store(self, profile):
        super()._configure_store(profile)
        self.gateway = http.server.ThreadingHTTPServer(("127.0.0.1", 0), GatewayHandler)
        self.gateway.store_port, self.gateway.refusal_count = self.store.port, 0
        self.gateway.handle_error = lambda *_: None  # The nodes cancel hedged requests.
        start_task(self.gateway.serve_forever)
        self.store_arguments[1] = f"http://127.0.0.1:{self.gateway.server_port}"


def check_deletion():
    cluster = GatewayCluster(1)
    cluster.create_idle_session("project", os.urandom(4 * MIB))

    def list_packs():
        return [path for path in cluster.list_objects("project") if "pack" in path.name]

    assert list_packs(), "the session has no pack"
    delete_code = cluster.run_cli("session", "delete", "project").returncode
    is_collected = wait_until(lambda: not list_packs(), 45, 1)
    status_code = cluster.run_cli("fleet", "status").returncode
    readiness = [send_request(node.port, "GET", "/readyz").status for node in cluster.coordinators]
    metrics = cluster.get_metrics(cluster.get_leader())
    print({name: value for name, value in metrics.items() if "collection" in name and "fail" in name})
    figure = f"{len(list_packs())} packs left after {cluster.gateway.refusal_count} refusals; "
    figure += f"delete exited with {delete_code}, fleet status with {status_code}, /readyz {readiness}"
    check_that(is_collected, "the packs are gone")
    return figure


run_case(check_deletion)
