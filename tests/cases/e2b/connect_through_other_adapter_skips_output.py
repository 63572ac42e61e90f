#!/usr/bin/env python3
"""After a disconnect, a stream through another adapter must start after the output that was passed on (docs/e2b.md).

Steps: start two adapters, and a command that prints numbers without a pause. A client opens a stream, shuts down its
sending side after 0.5 s, and reads until the adapter closes the connection, so it has every byte that the adapter
passed on. It opens the next stream at once, through the other adapter. It repeats that 20 times.
Expected: the streams together contain every number, or a notice of discarded output.

`--control` uses one adapter. `--delay` makes requests to the host take 50 ms, and prints a number every 10 ms.
"""

import base64
import json
import re
import socket
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_that, run_case, send_request, start_task, wait_until
from harness.cluster import Node

HAS_DELAY = "--delay" in sys.argv
STREAM_COUNT = 20


def read_stream(adapter, sandbox, pid):
    """Return the HTTP response that adapter sends for one stream."""
    message = json.dumps({"process": {"pid": pid}}).encode()
    body = len(message).to_bytes(5, "big") + message
    head = (
        f"POST /process.Process/Connect HTTP/1.1\r\nHost: localhost\r\nE2b-Sandbox-Id: {sandbox.sandbox_id}\r\n"
        f"E2b-Sandbox-Port: 49983\r\nX-Access-Token: {sandbox._envd_access_token}\r\n"
        f"Content-Type: application/connect+json\r\nContent-Length: {len(body)}\r\n\r\n"
    )
    with socket.create_connection(("127.0.0.1", adapter.port), timeout=20) as stream:
        stream.sendall(head.encode() + body)
        reader = start_task(stream.makefile("rb").read)
        time.sleep(0.5)
        stream.shutdown(socket.SHUT_WR)
        return reader.result()


def decode_stdout(response):
    chunks, data = response.partition(b"\r\n\r\n")[2], b""
    while chunks:
        length, _, chunks = chunks.partition(b"\r\n")
        data, chunks = data + chunks[: int(length, 16)], chunks[int(length, 16) + 2 :]
    assert b'"stderr"' not in data, "a stream has a notice of discarded output"
    return b"".join(map(base64.b64decode, re.findall(rb'"stdout":"([^"]*)"', data)))


def check_disconnects():
    cluster = QemuCluster(1, proxy_nodes=HAS_DELAY)
    second_adapter = Node(cluster.directory, "adapter-2")
    second_adapter.arguments = list(cluster.adapter.arguments)
    second_adapter.set_flag("--listen", f"127.0.0.1:{second_adapter.port}")
    second_adapter.start_process()
    assert wait_until(lambda: send_request(second_adapter.port, "GET", "/").status, 20), "no second adapter after 20 s"
    adapters = [cluster.adapter, cluster.adapter if "--control" in sys.argv else second_adapter]
    sandbox = Sandbox.create()
    command = f"read line; while :; do echo $((++number)); {'sleep 0.01' if HAS_DELAY else ':'}; done"
    handle = sandbox.commands.run(command, background=True, stdin=True, timeout=0)
    handle.disconnect()
    time.sleep(1)
    for proxy in cluster.hosts["host-1"].proxies:
        proxy.request_delay = 0.05 if proxy.source is None else 0
    sandbox.commands.send_stdin(handle.pid, "\n")
    responses = [read_stream(adapters[index % 2], sandbox, handle.pid) for index in range(STREAM_COUNT)]
    numbers = set(map(int, b"".join(map(decode_stdout, responses)).split()))
    missing = sorted(set(range(1, max(numbers))) - numbers)
    check_that(not missing, "no line is missing", missing)
    return f"{len(missing)} of {max(numbers)} lines are missing"


run_case(check_disconnects)
