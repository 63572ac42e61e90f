#!/usr/bin/env python3
"""A client that streams a request must learn that the guest's server has exited in the middle of its response.

Steps: a server answers a chunked POST with a chunked 200, acknowledges three lines, and exits without the last chunk.
The client sends one line every 0.5 s for 40 s.
Expected: its response fails within 15 s of the exit, as in release 9804ebf.
With --control the client ends its request after the third line.
"""

import socket
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_that, get_port_headers, run_case, start_task

IS_CONTROL = "--control" in sys.argv
SERVER_SOURCE = r"""
import socket
from pathlib import Path

listener = socket.create_server(("127.0.0.1", 8000))
Path("listening").touch()
stream = listener.accept()[0]
stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
reader = stream.makefile("rb")
while reader.readline().strip():
    pass
stream.sendall(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n")
for _ in range(3):
    reader.read(int(reader.readline(), 16) + 2)
    stream.sendall(b"3\r\nack\r\n")
stream.close()
"""


def measure_failure_delay(port, headers):
    """Return the seconds from the third acknowledgement to the response's end, and the lines sent after it."""
    stream = socket.create_connection(("127.0.0.1", port), timeout=90)
    lines = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
    stream.sendall(f"POST / HTTP/1.1\r\nHost: adapter\r\nTransfer-Encoding: chunked\r\n{lines}\r\n".encode())
    received, sent_count = bytearray(), 0

    def read_response():
        exit_time = None
        try:
            while chunk := stream.recv(4096):
                received.extend(chunk)
                if received.count(b"\nack\r") == 3 and not exit_time:
                    exit_time = time.monotonic()
        except ConnectionError:
            pass
        assert received.count(b"\nack\r") >= 2, received
        return time.monotonic() - (exit_time or time.monotonic())

    task = start_task(read_response)
    try:
        while sent_count < (3 if IS_CONTROL else 80) and not task.done():
            stream.sendall(b"5\r\nline\n\r\n")
            sent_count += 1
            deadline = time.monotonic() + 20
            while received.count(b"\nack\r") < min(sent_count, 3) and not task.done() and time.monotonic() < deadline:
                time.sleep(0.05)
            time.sleep(0.5)
        stream.sendall(b"0\r\n\r\n")
    except ConnectionError:
        pass
    return float(task.result()), sent_count - 3


def check_server_exit():
    cluster, sandbox = QemuCluster(1), Sandbox.create()
    sandbox.files.write("server.py", SERVER_SOURCE)
    for _ in range(3):
        sandbox.commands.run(
            "rm -f listening; python3 server.py >/dev/null 2>&1 & until test -e listening; do sleep 0.2; done"
        )
        seconds, line_count = measure_failure_delay(cluster.adapter.port, get_port_headers(sandbox, 8000))
        check_that(
            seconds < 15, "the response fails after the exit", f"after {seconds:.1f} s and {line_count} more lines"
        )


run_case(check_server_exit, 300)
