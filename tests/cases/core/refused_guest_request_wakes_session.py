#!/usr/bin/env python3
"""A guest request that a coordinator refuses with a 4xx must not have resumed its session.

Steps: with --max-requests 8, a coordinator forwards four guest requests at a time. Open four writes to an active
session whose bodies stall. Then send a read for an idle session to the same coordinator.
Expected: the read is answered, or gets a 4xx and the session is still idle ("A 4xx means that this request applied
nothing"). --control opens no stalled write.
"""

import socket
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case

IS_CONTROL = "--control" in sys.argv


def check_refused_request():
    cluster = Cluster(1, "--max-requests 8")
    cluster.create_idle_session("idle", b"data")
    cluster.create_session("busy")
    head = "PUT /v1/sessions/busy/guest/disk?offset=0 HTTP/1.1\r\nHost: sandplane\r\nContent-Length: 2\r\n"
    connections = []
    for _ in range(0 if IS_CONTROL else 4):
        connections.append(socket.create_connection(("127.0.0.1", cluster.coordinators[0].port)))
        connections[-1].sendall(f"{head}Authorization: Bearer {cluster.tokens['client']}\r\n\r\nx".encode())
        time.sleep(0.5)
    response = cluster.read_disk("idle", 4)
    state = cluster.get_session("idle")["state"]
    is_refused = 400 <= response.status < 500
    assert is_refused or response.body == b"data", f"the read failed: {response}"
    check_that(not is_refused or state == "idle", "a refused request leaves the session idle", response)
    return f"status {response.status}, and the session is {state}"


run_case(check_refused_request)
