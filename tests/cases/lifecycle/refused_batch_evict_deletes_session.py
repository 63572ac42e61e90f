#!/usr/bin/env python3
"""A session must not time out while a coordinator refuses the batch request that would cancel its timeout.

Promise: the timeout starts again if a coordinator gives any request for the session `overloaded` (R42).
Steps: a session has `delete_on_timeout` and an idle timeout of 8 s. For 20 s, slow bodies hold the permits of one
replica for batch requests and for session requests. The client sends it a batch that evicts the session, and repeats
that after each `Retry-After`.
Expected: the session has its data afterwards.
With --control the client uses the single route, which gets 429 too.
"""

import socket
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case
from harness.operations_support import SIZES, get_state, require_command
from harness.operator_support import IS_CONTROL

DATA = b"acknowledged and saved"
TIMEOUT_SECONDS, OVERLOAD_SECONDS, MAX_REQUEST_COUNT = 8, 20, 256


def start_slow_request(cluster, path):
    """Return a connection to the first replica whose request lacks the end of its body."""
    stream = socket.create_connection(("127.0.0.1", cluster.coordinators[0].port))
    headers = f"Host: localhost\r\nAuthorization: Bearer {cluster.tokens['operator']}\r\nContent-Length: 2"
    stream.sendall(f"POST /v1/{path} HTTP/1.1\r\n{headers}\r\n\r\n{{".encode())
    return stream


def check_refused_eviction():
    cluster = Cluster(1, f"--max-requests {MAX_REQUEST_COUNT}")
    epoch = cluster.create_session("s1", DATA, **SIZES)["epoch"]
    require_command(cluster, "s1", "expiry", {"expiry": {"delete_on_timeout": True}})
    require_command(cluster, "s1", "idle-timeout", {"seconds": TIMEOUT_SECONDS})
    paths = ["batch/evict-sessions", "sessions/other/evict"] * (MAX_REQUEST_COUNT // 4)
    streams = [start_slow_request(cluster, path) for path in paths]
    time.sleep(2)
    deadline = time.monotonic() + OVERLOAD_SECONDS
    while time.monotonic() < deadline:
        if IS_CONTROL:
            response = cluster.send_command("s1", "evict", {"epoch": epoch})
        else:
            response = cluster.call_api("POST", "batch/evict-sessions", {"items": [{"id": "s1", "epoch": epoch}]})
        assert response.status == 429, f"the eviction during the overload: {response}"
        time.sleep(int(response.headers["Retry-After"]))
    for stream in streams:
        stream.close()
    check_equal(cluster.read_disk("s1", len(DATA)).body, DATA, "the data")
    return f"state={get_state(cluster, 's1')}"


run_case(check_refused_eviction)
