#!/usr/bin/env python3
"""A guest without an open connection must be able to connect (sandboxes.md, The host's filter: 512 TCP connections).

Steps: one local server drops SYNs, because its accept queue is full. A guest tries to connect to it 600 times, 50 at a
time, and closes each socket after a timeout of 0.5 s. It then connects to another, healthy server for up to 20 s.
Expected: that connection succeeds.
With --control the first server refuses connections instead.
"""

import socket
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import check_that, run_case
from harness.guest_network_support import (
    IS_CONTROL,
    GuestCluster,
    answer_http_request,
    isolate_network,
    serve_connections,
)

GUEST_PROGRAM = """
import socket, time
for _ in range(12):
    streams = [socket.socket() for _ in range(50)]
    for stream in streams:
        stream.setblocking(False)
        stream.connect_ex(("203.0.113.8", 5432))
    time.sleep(0.5)
    for stream in streams:
        stream.close()
open_count = sum(line.split()[2].startswith("087100CB") for line in open("/proc/net/tcp"))
for attempt_count in range(1, 21):
    try:
        socket.create_connection(("203.0.113.9", 80), 5)
        result = "connected"
        break
    except OSError as error:
        result = repr(error)
        time.sleep(1)
print(f"{result} at attempt {attempt_count}; the guest has {open_count} sockets to the first server")
"""


def check_connection_limit() -> None:
    isolate_network()
    serve_connections(80, answer_http_request)
    held_sockets = []
    if not IS_CONTROL:
        held_sockets.append(socket.create_server(("0.0.0.0", 5432), backlog=0))
        held_sockets.append(socket.create_connection(("127.0.0.1", 5432)))
    cluster = GuestCluster(1, dns_servers="none")
    cluster.create_guest("s1")
    output = cluster.run_python("s1", GUEST_PROGRAM, timeout=120)
    assert "at attempt" in output, output
    check_that(output.startswith("connected"), "the guest reaches the healthy server", output)


run_case(check_connection_limit)
