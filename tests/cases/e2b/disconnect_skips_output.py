#!/usr/bin/env python3
"""After a disconnect, the next stream must start after the output that the adapter had passed on (docs/e2b.md).

Steps: a command prints a number every 10 ms. Requests to its host take 50 ms. A client opens a stream through the
adapter, shuts down its sending side after 1 s, and reads until the adapter closes the connection, so it has every byte
that the adapter passed on. It repeats that 10 times.
Expected: the streams together contain every number.

`--control` stops the command's output during each disconnect. `--no-delay` omits the 50 ms, and prints without a pause.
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
from harness import QemuCluster, check_that, run_case, start_task

IS_CONTROL = "--control" in sys.argv
HAS_DELAY = "--no-delay" not in sys.argv


def read_stream(cluster, sandbox, pid):
    """Return all stdout that the adapter sends on one stream."""
    message = json.dumps({"process": {"pid": pid}}).encode()
    body = len(message).to_bytes(5, "big") + message
    head = (
        f"POST /process.Process/Connect HTTP/1.1\r\nHost: localhost\r\nE2b-Sandbox-Id: {sandbox.sandbox_id}\r\n"
        f"E2b-Sandbox-Port: 49983\r\nX-Access-Token: {sandbox._envd_access_token}\r\n"
        f"Content-Type: application/connect+json\r\nContent-Length: {len(body)}\r\n\r\n"
    )
    with socket.create_connection(("127.0.0.1", cluster.adapter.port), timeout=20) as stream:
        stream.sendall(head.encode() + body)
        reader = start_task(stream.makefile("rb").read)
        time.sleep(1)
        if IS_CONTROL:
            sandbox.commands.run(f"kill -STOP {pid}; sleep 0.5")
        stream.shutdown(socket.SHUT_WR)
        chunks, data = reader.result().partition(b"\r\n\r\n")[2], b""
    while chunks:
        length, _, chunks = chunks.partition(b"\r\n")
        data, chunks = data + chunks[: int(length, 16)], chunks[int(length, 16) + 2 :]
    time.sleep(0.5)
    if IS_CONTROL:
        sandbox.commands.run(f"kill -CONT {pid}")
    return b"".join(map(base64.b64decode, re.findall(rb'"stdout":"([^"]*)"', data)))


def check_disconnects():
    cluster = QemuCluster(1, proxy_nodes=HAS_DELAY)
    sandbox = Sandbox.create()
    pause = "sleep 0.01" if HAS_DELAY else ":"
    command = f"read line; while :; do echo $((++number)); {pause}; done"
    handle = sandbox.commands.run(command, background=True, stdin=True, timeout=0)
    handle.disconnect()
    time.sleep(1)
    for proxy in cluster.hosts["host-1"].proxies:
        proxy.request_delay = 0.05 if proxy.source is None else 0
    sandbox.commands.send_stdin(handle.pid, "\n")
    numbers = set(map(int, b"".join(read_stream(cluster, sandbox, handle.pid) for _ in range(10)).split()))
    missing = sorted(set(range(1, max(numbers))) - numbers)
    check_that(not missing, f"{len(missing)} of {max(numbers)} lines are missing", missing)


run_case(check_disconnects)
