#!/usr/bin/env python3
"""A tunnel must deliver what one side sent before it closed its sending direction.

Steps: a guest server accepts an upgrade, counts the bytes that it reads, and sends one byte of progress for each read.
The client sends 3 MB, calls `shutdown(SHUT_WR)`, and reads until the end. Then the same with the roles reversed.
Expected: each receiver gets all 3 MB, as on a direct connection.

`--control` closes the sending direction only after the receiver has reported the last byte.
"""

import contextlib
import inspect
import socket
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_that, get_port_headers, run_case, wait_until

IS_CONTROL = "--control" in sys.argv
TOTAL_BYTES = 3_000_000


def send_data(connection):
    connection.sendall(bytes(TOTAL_BYTES))
    while IS_CONTROL and connection.recv(1) not in (b"!", b""):
        pass
    connection.shutdown(socket.SHUT_WR)
    while connection.recv(4096):
        pass


def receive_data(connection):
    """Return the number of bytes received, and how the connection ended."""
    byte_count = 0
    try:
        while chunk := connection.recv(32768):
            byte_count += len(chunk)
            time.sleep(0.02)
            with contextlib.suppress(OSError):
                connection.sendall(b"!" if byte_count == TOTAL_BYTES else b".")
    except OSError as error:
        return f"{byte_count} bytes, then {error!r}"
    return f"{byte_count} bytes, then EOF"


def read_head(connection):
    head = b""
    while not head.endswith(b"\r\n\r\n") and (byte := connection.recv(1)):
        head += byte
    return head


def serve_tunnels():
    listener = socket.create_server(("127.0.0.1", 8000))
    Path("ready").touch()
    for is_receiver in (True, False):
        connection = listener.accept()[0]
        read_head(connection)
        connection.sendall(b"HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: tcp\r\n\r\n")
        Path("result").write_text(receive_data(connection)) if is_receiver else send_data(connection)
        connection.close()


def open_tunnel(cluster, sandbox):
    headers = {"Host": "localhost", "Connection": "Upgrade", "Upgrade": "tcp", **get_port_headers(sandbox, 8000)}
    lines = ["GET / HTTP/1.1", *(f"{name}: {value}" for name, value in headers.items()), "", ""]
    connection = socket.create_connection(("127.0.0.1", cluster.adapter.port), 30)
    connection.sendall("\r\n".join(lines).encode())
    head = read_head(connection)
    assert head.startswith(b"HTTP/1.1 101"), head
    return connection


def check_tunnels():
    cluster = QemuCluster(1)
    sandbox = Sandbox.create()
    source = f"import contextlib, socket, time\nfrom pathlib import Path\n{IS_CONTROL=}\n{TOTAL_BYTES=}\n"
    source += "".join(map(inspect.getsource, (send_data, receive_data, read_head, serve_tunnels)))
    sandbox.files.write("server.py", source + "serve_tunnels()\n")
    sandbox.commands.run("python3 server.py > log 2>&1 &")
    assert wait_until(lambda: sandbox.files.exists("ready"), 30, 0.5), "no server after 30 s"
    try:
        send_data(open_tunnel(cluster, sandbox))
    except OSError as error:
        print(f"the client's upload ended with {error!r}")
    upload = wait_until(lambda: sandbox.files.exists("result") and sandbox.files.read("result"), 40, 0.5)
    assert upload, "no result after 40 s"
    download = receive_data(open_tunnel(cluster, sandbox))
    for name, result in (("server", upload), ("client", download)):
        check_that(result.startswith(f"{TOTAL_BYTES} "), f"the {name} receives {TOTAL_BYTES} bytes", result)
    return f"server: {upload}; client: {download}"


run_case(check_tunnels)
