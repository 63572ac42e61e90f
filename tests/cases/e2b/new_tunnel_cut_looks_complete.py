#!/usr/bin/env python3
"""A tunnel that is cut just after its 101 must end with a reset, not with EOF (api.md: Guest requests).

Steps: 30 clients keep opening tunnels to a guest server that never ends its direction. Meanwhile kill the adapter, or
with --host stop the host agent with SIGTERM, about once a second. Busy loops on the same cores widen the race.
Expected: no client reads EOF. With --control no process is stopped.
"""

import contextlib
import os
import signal
import socket
import struct
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, run_case, start_task
from harness.tunnel_support import SERVER_PORT, open_tunnel

DURATION_SECONDS = 70
SERVER_SOURCE = f"""
import contextlib, pathlib, socket, struct, threading

def serve_tunnel(connection):
    with connection, contextlib.suppress(OSError):
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        connection.recv(32768)
        connection.sendall(b"HTTP/1.1 101 Switching Protocols\\r\\nConnection: Upgrade\\r\\nUpgrade: tcp\\r\\n\\r\\n")
        connection.recv(1)

listener = socket.create_server(("127.0.0.1", {SERVER_PORT}))
pathlib.Path("ready").touch()
while True:
    threading.Thread(target=serve_tunnel, args=(listener.accept()[0],)).start()
"""


def check_new_tunnels():
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:3])
    cluster, sandbox = QemuCluster(1), Sandbox.create()
    sandbox.files.write("server.py", SERVER_SOURCE)
    sandbox.commands.run("python3 server.py > log 2>&1 & until test -e ready; do sleep 0.2; done")
    for _ in range(3):
        subprocess.Popen(["timeout", str(DURATION_SECONDS), "sh", "-c", "while :; do :; done"])
    deadline = time.monotonic() + DURATION_SECONDS

    def count_endings():
        tunnel_count = eof_count = 0
        while time.monotonic() < deadline:
            with contextlib.suppress(OSError), open_tunnel(cluster, sandbox, "/") as tunnel:
                tunnel_count += 1
                tunnel.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                tunnel.settimeout(0.1)
                eof_count += tunnel.recv(1) == b""
            time.sleep(0.02)
        return tunnel_count, eof_count

    tasks = [start_task(count_endings) for _ in range(30)]
    is_host = "--host" in sys.argv
    node, stop_count = cluster.hosts["host-1"] if is_host else cluster.adapter, 0
    while time.monotonic() < deadline and "--control" not in sys.argv:
        time.sleep(0.6)
        node.stop_process(signal.SIGTERM if is_host else signal.SIGKILL)
        node.start_process()
        stop_count += 1
        assert not is_host or node.wait_until_ready(), "the host is not ready"
    tunnel_count, eof_count = map(sum, zip(*(task.result() for task in tasks), strict=True))
    assert tunnel_count, "no tunnel was opened"
    check_equal(eof_count, 0, "tunnels that ended with EOF")
    return f"{eof_count} of {tunnel_count} tunnels ended with EOF after {stop_count} stops"


run_case(check_new_tunnels)
