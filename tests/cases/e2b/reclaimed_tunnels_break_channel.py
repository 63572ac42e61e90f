#!/usr/bin/env python3
"""Tunnels that their client has closed must not cut the sandbox's other connections.

Steps: open one tunnel that stays in use. A guest server accepts upgrades and keeps the sockets without reading. Four
clients open such a tunnel and close it, 4150 times in all. Then end the first tunnel.
Expected: every tunnel opens, and the first one delivers all of its bytes.

With --control the server closes each connection.
"""

import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import QemuCluster, capture_result, check_equal, get_stdout, run_case
from harness.tunnel_sink import create_sink_sandbox
from harness.tunnel_support import open_tunnel

TUNNEL_COUNT = 4150
TUNNEL_PATH = "/close" if "--control" in sys.argv else "/hold"


def check_other_tunnel():
    cluster = QemuCluster(1)
    sandbox = create_sink_sandbox()
    upload = open_tunnel(cluster, sandbox, "/count")
    upload.sendall(bytes(100))

    def open_and_close(_):
        return capture_result(lambda: open_tunnel(cluster, sandbox, TUNNEL_PATH).close())

    with ThreadPoolExecutor(4) as executor:
        errors = [it for it in enumerate(executor.map(open_and_close, range(TUNNEL_COUNT))) if it[1]]
    check_equal(errors[:3], [], "indexes and errors of the tunnels")
    capture_result(lambda: (upload.sendall(bytes(100)), upload.shutdown(socket.SHUT_WR)))
    time.sleep(2)
    result = get_stdout(sandbox, "cat result")
    check_equal(result, "200 bytes, then EOF", "the server's result for the first tunnel")
    return f"{len(errors)} of {TUNNEL_COUNT} tunnels failed; the first tunnel: {result}"


run_case(check_other_tunnel)
