#!/usr/bin/env python3
"""A client that still reads a tunnel's data must be able to reply after its EOF (api.md: Guest requests).

Steps: a guest server sends DATA_BYTES, ends its direction and waits for a reply. The client reads steadily for
READ_SECONDS, gets EOF, and replies at once. A second client sends one progress message after 70 s, while it reads.
Expected: both get all data and EOF, and the server gets their messages. With --control they read for 20 s.
"""

import socket
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, capture_result, check_equal, map_concurrently, run_case, wait_until
from harness.tunnel_support import SERVER_PORT, open_tunnel

DATA_BYTES = 2_000_000
READ_SECONDS = 20 if "--control" in sys.argv else 100
SERVER_SOURCE = f"""
import socket, threading
from pathlib import Path

def serve_tunnel(connection):
    name = connection.recv(32768).split()[1].decode()[1:]
    connection.sendall(b"HTTP/1.1 101 Switching Protocols\\r\\nConnection: Upgrade\\r\\nUpgrade: tcp\\r\\n\\r\\n")
    connection.sendall(bytes({DATA_BYTES}))
    connection.shutdown(socket.SHUT_WR)
    try:
        result = connection.recv(100).decode()
    except OSError as error:
        result = repr(error)
    Path("partial-" + name).write_text(result)
    Path("partial-" + name).rename(name)

listener = socket.create_server(("127.0.0.1", {SERVER_PORT}))
Path("ready").touch()
while True:
    threading.Thread(target=serve_tunnel, args=(listener.accept()[0],)).start()
"""


def check_slow_readers():
    cluster, sandbox = QemuCluster(1), Sandbox.create()
    sandbox.files.write("server.py", SERVER_SOURCE)
    sandbox.commands.run("python3 server.py > log 2>&1 & until test -e ready; do sleep 0.2; done")

    def read_slowly(name):
        tunnel, byte_count, error = open_tunnel(cluster, sandbox, f"/{name}"), 0, None
        # As on a slow link, the data waits in the sender's socket.
        tunnel.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        is_progress_pending = name == "progress"
        try:
            while chunk := tunnel.recv(8192):
                byte_count += len(chunk)
                time.sleep(READ_SECONDS * len(chunk) / DATA_BYTES)
                if is_progress_pending and byte_count > 0.7 * DATA_BYTES:
                    is_progress_pending = False
                    tunnel.sendall(b"progress")
            if name == "reply":
                tunnel.sendall(b"reply")
        except OSError as exception:
            error = exception
        check_equal((byte_count, error), (DATA_BYTES, None), f"{name}: the client's input")
        wait_until(lambda: sandbox.files.exists(name), 10, 0.5)
        check_equal(capture_result(sandbox.files.read, name), name, f"{name}: the server's input")

    errors = map_concurrently(read_slowly, ["reply", "progress"])
    assert not any(errors), errors


run_case(check_slow_readers)
