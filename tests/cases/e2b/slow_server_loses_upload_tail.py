#!/usr/bin/env python3
"""A server that answers 200, half-closes and then reads its request slowly must receive the whole body.

Steps: the guest's server sends a complete 200, calls shutdown(SHUT_WR), and reads 3 to 6.4 MB
with a delay of 20 ms after each read.
Expected: all bytes, as from a client in the guest. --control omits the shutdown.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, get_port_headers, run_case, send_request, wait_until

BODY_LENGTHS = range(3_000_000, 6_600_000, 200_000)
SERVER_SOURCE = f"""
import socket, time
from pathlib import Path

listener = socket.create_server(("127.0.0.1", 8000))
Path("listening").touch()
for stream, _ in iter(listener.accept, None):
    with stream, stream.makefile("rb") as reader:
        path = reader.readline().split()[1]
        while reader.readline().strip():
            pass
        stream.sendall(b"HTTP/1.1 200 OK\\r\\nConnection: close\\r\\nContent-Length: 2\\r\\n\\r\\nok")
        {"pass" if "--control" in sys.argv else "stream.shutdown(socket.SHUT_WR)"}
        byte_count = 0
        while byte_count < int(path[1:]) and (chunk := reader.read1(32768)):
            byte_count += len(chunk)
            time.sleep(0.02)
        Path("partial").write_text(str(byte_count))
        Path("partial").rename(path[1:].decode())
"""
CLIENT_SOURCE = """
import http.client
connection = http.client.HTTPConnection("127.0.0.1", 8000)
connection.request("POST", "/6600000", bytes(6600000))
assert connection.getresponse().status == 200
"""


def check_uploads():
    cluster, sandbox = QemuCluster(1), Sandbox.create()
    sandbox.files.write("server.py", SERVER_SOURCE)
    sandbox.files.write("client.py", CLIENT_SOURCE)
    sandbox.commands.run("python3 server.py >/dev/null 2>&1 & until test -e listening; do sleep 0.2; done")
    port, headers = cluster.adapter.port, get_port_headers(sandbox, 8000)

    def read_byte_count(name):
        assert wait_until(lambda: sandbox.files.exists(name), 60, 0.5), f"no result for {name}"
        return int(sandbox.files.read(name))

    sandbox.commands.run("python3 client.py")
    assert read_byte_count("6600000") == 6_600_000, "the direct request was truncated"
    for length in BODY_LENGTHS:
        response = send_request(port, "POST", f"/{length}", body=bytes(length), headers=headers, timeout=60)
        assert response.status == 200, response
        check_equal(read_byte_count(str(length)), length, f"bytes that the server received ({response})")


run_case(check_uploads, 300)
