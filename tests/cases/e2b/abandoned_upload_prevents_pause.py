#!/usr/bin/env python3
"""A request whose client has reset its connection must not keep a sandbox running.

Steps: in two sandboxes with a timeout of 5 s, send a body that the guest does not read until the sender blocks: an
input stream to `sleep`, as `commands.stream_input` sends it, and a POST to a server that hangs. Reset the connections.
Expected: both sandboxes pause within 100 s, with `--client-timeout 60s` on the adapter and the host.

`--control` sends 10 kB of each body, so that no buffer is full at the reset.
"""

import base64
import contextlib
import json
import socket
import struct
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, get_port_headers, run_case, send_request, wait_until

IS_CONTROL = "--control" in sys.argv
CHUNK_BYTES = 10_000
CHUNK_COUNT = 1 if IS_CONTROL else 20_000
PAUSE_TIMEOUT = 100
SERVER = "import socket, time; server = socket.create_server(('127.0.0.1', 8000)); open('ready', 'w'); time.sleep(900)"


def encode_frame(message):
    text = json.dumps(message).encode()
    return struct.pack(">BI", 0, len(text)) + text


def abandon_request(port, path, headers, chunks):
    """Send chunks as an incomplete body until a write blocks for 3 s, then reset the connection."""
    headers = {"Host": "localhost", "Transfer-Encoding": "chunked", **headers}
    head = f"POST {path} HTTP/1.1\r\n" + "".join(f"{name}: {value}\r\n" for name, value in headers.items()) + "\r\n"
    with socket.create_connection(("127.0.0.1", port), timeout=3) as stream:
        stream.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        stream.sendall(head.encode())
        with contextlib.suppress(TimeoutError):
            for chunk in chunks:
                stream.sendall(b"%x\r\n%s\r\n" % (len(chunk), chunk))
        time.sleep(1)


def abandon_input_stream(cluster, sandbox):
    handle = sandbox.commands.run("sleep 900", background=True, stdin=True, timeout=0)
    handle.disconnect()
    port, key_header = cluster.adapter.port, {"X-API-Key": cluster.tokens["client"]}
    connection = send_request(port, "POST", f"/sandboxes/{sandbox.sandbox_id}/connect", body={}, headers=key_header)
    headers = {
        "E2b-Sandbox-Id": sandbox.sandbox_id,
        "X-Access-Token": connection.json["envdAccessToken"],
        "Content-Type": "application/connect+json",
    }
    start_frame = encode_frame({"start": {"process": {"pid": handle.pid}}})
    data_frame = encode_frame({"data": {"input": {"stdin": base64.b64encode(bytes(CHUNK_BYTES)).decode()}}})
    abandon_request(port, "/process.Process/StreamInput", headers, [start_frame, *[data_frame] * CHUNK_COUNT])


def abandon_port_request(cluster, sandbox):
    sandbox.commands.run(f'python3 -c "{SERVER}" >/dev/null 2>&1 &')
    assert wait_until(lambda: sandbox.files.exists("ready"), 40), "no server on guest port 8000 after 40 s"
    abandon_request(cluster.adapter.port, "/", get_port_headers(sandbox, 8000), [bytes(CHUNK_BYTES)] * CHUNK_COUNT)


def check_abandoned_requests():
    cluster, sandboxes = QemuCluster(1, adapter_flags="--client-timeout 60s", host_flags="--client-timeout 60s"), {}
    for operation in (abandon_input_stream, abandon_port_request):
        sandbox = sandboxes[operation.__name__] = Sandbox.create(timeout=5)
        operation(cluster, sandbox)
    wait_until(lambda: not any(sandbox.is_running() for sandbox in sandboxes.values()), PAUSE_TIMEOUT, 1)
    for name, sandbox in sandboxes.items():
        check_equal(sandbox.get_info().state.value, "paused", f"{name}: state within {PAUSE_TIMEOUT} s of the reset")


run_case(check_abandoned_requests, timeout=240)
