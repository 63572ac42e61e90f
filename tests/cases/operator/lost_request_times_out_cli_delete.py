#!/usr/bin/env python3
"""`session delete` must succeed if its first request gets no reply and each later one takes about 2 s.

Steps: set the latency of the store's GETs and PUTs to 700 ms (--latency DURATION). Run `session delete` with one
coordinator URL, that of a TCP proxy which discards the first DELETE.
Expected: the command exits with 0, and the session is deleted. With --control the proxy forwards every request.
"""

import contextlib
import socket
import sys
import time
from pathlib import Path
from types import SimpleNamespace

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case, start_task
from harness.operator_support import IS_CONTROL

LATENCY = sys.argv[sys.argv.index("--latency") + 1] if "--latency" in sys.argv else "700ms"


def check_delete():
    cluster = Cluster(1)
    cluster.create_idle_session("s1", b"data")
    cluster.set_store_profile(get_latency=LATENCY, put_latency=LATENCY)
    listener, port, requests = socket.create_server(("127.0.0.1", 0)), cluster.get_leader().port, []

    def relay_bytes(source, destination):
        with contextlib.suppress(OSError):
            while chunk := source.recv(65536):
                if chunk.startswith(b"DELETE"):
                    requests.append(chunk)
                    if len(requests) == 1 and not IS_CONTROL:
                        continue
                destination.sendall(chunk)
            destination.shutdown(socket.SHUT_RDWR)

    def accept_connections():
        for client, _ in iter(listener.accept, None):
            server = socket.create_connection(("127.0.0.1", port))
            start_task(relay_bytes, client, server)
            start_task(relay_bytes, server, client)

    start_task(accept_connections)
    proxy = SimpleNamespace(url=f"http://127.0.0.1:{listener.getsockname()[1]}")
    started_at = time.monotonic()
    result = cluster.run_cli("session", "delete", "s1", coordinators=[proxy])
    elapsed = time.monotonic() - started_at
    check_equal(result.returncode, 0, "the exit code of session delete")
    check_equal(cluster.get_session("s1")["dead_reason"], "deleted", "dead_reason")
    return f"exit code {result.returncode} after {elapsed:.1f} s and {len(requests)} attempts {result.stderr.strip()}"


run_case(check_delete)
