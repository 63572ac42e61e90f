#!/usr/bin/env python3
"""A guest's TCP connection must deliver what it has sent to a server that keeps reading (sandboxes.md#network).

Steps: a server shuts down its sending side, and reads 4 kB/s. The guest sends 400,000 bytes, and closes its socket.
Expected: the server gets every byte and then the end of the stream, as it does from a local client.
With --control the same client runs outside the guest.
"""

import socket
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import capture_result, check_equal, run_case, start_task
from harness.agent_support import IS_CONTROL, SERVER_ADDRESS, run_python, start_cluster

BYTE_COUNT = 400_000
CLIENT = f"""import socket
with socket.create_connection(("{SERVER_ADDRESS}", 9000)) as connection:
    connection.sendall(bytes({BYTE_COUNT}))
print("sent")
"""


def check_upload() -> str:
    start_cluster()
    server = socket.create_server((SERVER_ADDRESS, 9000))
    server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
    if IS_CONTROL:
        client = start_task(subprocess.check_output, [sys.executable, "-c", CLIENT], text=True)
    else:
        client = start_task(run_python, Sandbox.create(), CLIENT, timeout=150)
    connection, received_count, start_time = server.accept()[0], 0, time.monotonic()
    connection.shutdown(socket.SHUT_WR)
    while (chunk := capture_result(connection.recv, 2000)) and isinstance(chunk, bytes):
        received_count += len(chunk)
        time.sleep(len(chunk) / 4000)
    assert client.result() == "sent\n", client.result()
    check_equal((received_count, chunk), (BYTE_COUNT, b""), "the received bytes and the end of the stream")
    return f"{received_count} of {BYTE_COUNT} bytes in {time.monotonic() - start_time:.0f} s"


run_case(check_upload)
