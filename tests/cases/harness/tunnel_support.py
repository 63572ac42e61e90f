"""A guest server that accepts upgrades, and a client that opens tunnels to it through the adapter."""

import socket

from e2b import Sandbox

from .qemu import get_port_headers
from .runner import wait_until

SERVER_PORT = 8000
SERVER_SOURCE = f"""
import socket, struct, threading, time
from pathlib import Path

def count_bytes(connection, delay):
    byte_count = 0
    try:
        while chunk := connection.recv(32768):
            byte_count += len(chunk)
            time.sleep(delay)
    except OSError as error:
        return f"{{byte_count}} bytes, then {{error!r}}"
    return f"{{byte_count}} bytes, then EOF"

def serve_tunnel(connection):
    head = b""
    while not head.endswith(b"\\r\\n\\r\\n") and (byte := connection.recv(1)):
        head += byte
    _, mode, argument = head.split()[1].decode().split("/")
    connection.sendall(b"HTTP/1.1 101 Switching Protocols\\r\\nConnection: Upgrade\\r\\nUpgrade: tcp\\r\\n\\r\\n")
    if mode == "sleep":
        time.sleep(float(argument))
    elif mode == "count":
        result = count_bytes(connection, float(argument))
        Path("result").write_text(result)
        connection.sendall(result.encode())
    elif mode == "send":
        for _ in range(int(argument)):
            connection.sendall(bytes(100))
            time.sleep(0.1)
    elif mode == "reset":
        connection.sendall(bytes(int(argument)))
        time.sleep(2)
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    connection.close()

listener = socket.create_server(("127.0.0.1", {SERVER_PORT}))
Path("ready").touch()
while True:
    threading.Thread(target=serve_tunnel, args=(listener.accept()[0],)).start()
"""


def create_server_sandbox():
    """Return a sandbox that serves /sleep/SECONDS, /count/SECONDS_PER_READ, /send/CHUNK_COUNT and /reset/BYTES."""
    sandbox = Sandbox.create()
    sandbox.files.write("server.py", SERVER_SOURCE)
    sandbox.commands.run("python3 server.py > log 2>&1 &")
    assert wait_until(lambda: sandbox.files.exists("ready"), 30, 0.5), "no server after 30 s"
    return sandbox


def open_tunnel(cluster, sandbox, path):
    """Return the connection, or raise ConnectionRefusedError with the status line."""
    headers = {"Host": "localhost", "Connection": "Upgrade", "Upgrade": "tcp", **get_port_headers(sandbox, SERVER_PORT)}
    lines = [f"GET {path} HTTP/1.1", *(f"{name}: {value}" for name, value in headers.items()), "", ""]
    connection, head = socket.create_connection(("127.0.0.1", cluster.adapter.port), 130), b""
    connection.sendall("\r\n".join(lines).encode())
    while not head.endswith(b"\r\n\r\n") and (byte := connection.recv(1)):
        head += byte
    if not head.startswith(b"HTTP/1.1 101"):
        connection.close()
        raise ConnectionRefusedError(head.partition(b"\r\n")[0].decode())
    return connection


def read_to_end(connection):
    """Return the received bytes, and the OSError that ended the connection, or None after EOF."""
    data = b""
    try:
        while chunk := connection.recv(32768):
            data += chunk
    except OSError as error:
        return data, error
    return data, None
