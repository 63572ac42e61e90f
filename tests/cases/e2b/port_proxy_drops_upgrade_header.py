#!/usr/bin/env python3
"""A 426 of a guest's server must keep its Upgrade header (RFC 9110, section 15.5.22).

Steps: request a port whose server answers 426 with `Upgrade: websocket`.
Expected: the client receives that header. With --control the status is 101, and the request is an upgrade.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, get_port_headers, run_case, send_request

STATUS = 101 if "--control" in sys.argv else 426
SERVER_SOURCE = f"""
import socket

listener = socket.create_server(("127.0.0.1", 8000))
open("listening", "w").close()
for stream, _ in iter(listener.accept, None):
    with stream:
        stream.recv(65536)
        stream.sendall(b"HTTP/1.1 {STATUS} X\\r\\nConnection: Upgrade\\r\\nUpgrade: websocket\\r\\n\\r\\n")
"""


def check_upgrade_header():
    cluster, sandbox = QemuCluster(1), Sandbox.create()
    sandbox.files.write("server.py", SERVER_SOURCE)
    sandbox.commands.run("python3 server.py >/dev/null 2>&1 & until test -e listening; do sleep 0.2; done")
    headers = get_port_headers(sandbox, 8000)
    if STATUS == 101:
        headers.update(Connection="Upgrade", Upgrade="websocket")
    response = send_request(cluster.adapter.port, "GET", "/", headers=headers)
    assert response.status == STATUS, response
    check_equal(response.headers.get("Upgrade"), "websocket", "the Upgrade header")


run_case(check_upgrade_header)
