#!/usr/bin/env python3
"""A server that answers 200 and then reads its request without a pause must receive the whole body.

Steps: the guest's server sends a complete 200, and reads a body of 16 MB: 8 KiB every 0.15 s for 45 s,
and then at full speed.
Expected: all bytes, as from a client in the guest. With --control the server sends its 200 after the body.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, get_port_headers, map_concurrently, run_case, send_request, wait_until

IS_CONTROL, BODY_LENGTH = "--control" in sys.argv, 16_000_000
SERVER_SOURCE = f"""
import socket, threading, time
from pathlib import Path

RESPONSE = b"HTTP/1.1 200 OK\\r\\nContent-Length: 2\\r\\n\\r\\nok"

def serve_request(stream):
    with stream, stream.makefile("rb") as reader:
        name = reader.readline().split()[1][1:].decode()
        while reader.readline().strip():
            pass
        stream.sendall(b"" if {IS_CONTROL} else RESPONSE)
        byte_count, deadline = 0, time.monotonic() + 45
        while byte_count < {BODY_LENGTH} and (chunk := reader.read1(8192)):
            byte_count += len(chunk)
            if time.monotonic() < deadline:
                time.sleep(0.15)
        stream.sendall(RESPONSE if {IS_CONTROL} else b"")
        Path(name + ".partial").write_text(str(byte_count))
        Path(name + ".partial").rename(name)

listener = socket.create_server(("127.0.0.1", 8000))
Path("listening").touch()
for stream, _ in iter(listener.accept, None):
    threading.Thread(target=serve_request, args=[stream]).start()
"""
CLIENT_SOURCE = f"""
import http.client
connection = http.client.HTTPConnection("127.0.0.1", 8000)
connection.request("POST", "/direct", bytes({BODY_LENGTH}))
assert connection.getresponse().status == 200
"""


def check_uploads():
    cluster, sandbox = QemuCluster(1), Sandbox.create()
    sandbox.files.write("server.py", SERVER_SOURCE)
    sandbox.files.write("client.py", CLIENT_SOURCE)
    sandbox.commands.run("python3 server.py >/dev/null 2>&1 & until test -e listening; do sleep 0.2; done")
    port, headers = cluster.adapter.port, get_port_headers(sandbox, 8000)

    def read_byte_count(name):
        assert wait_until(lambda: sandbox.files.exists(name), 90, 0.5), f"no result for {name}"
        return int(sandbox.files.read(name))

    def send_upload(name):
        return send_request(port, "POST", f"/{name}", body=bytes(BODY_LENGTH), headers=headers, timeout=100)

    sandbox.commands.run("python3 client.py >/dev/null 2>&1 &")
    names = [f"result{index}" for index in range(3)]
    responses = map_concurrently(send_upload, names)
    assert read_byte_count("direct") == BODY_LENGTH, "the direct request was truncated"
    for name, response in zip(names, responses, strict=True):
        check_equal(read_byte_count(name), BODY_LENGTH, f"bytes that the server received ({response})")


run_case(check_uploads, 300)
