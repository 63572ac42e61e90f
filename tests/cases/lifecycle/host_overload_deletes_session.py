#!/usr/bin/env python3
"""A session must not time out while its host refuses its requests with 429 `overloaded`.

Promise: a timeout deletes a session only if it could have been used, and was not, for that whole time (R42).
Steps: one host with the default limits has five sessions. Four of them hold its 4,096 open guest requests with slow
uploads for 20 s. The fifth has `delete_on_timeout` and an idle timeout of 8 s. Its client reads through the binding,
and repeats each refused read after its `Retry-After`.
Expected: the session has its data afterwards.
With --control the four sessions hold 4,000 requests.
"""

import socket
import sys
import time
from pathlib import Path
from urllib.parse import urlsplit

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case, wait_until
from harness.operations_support import SIZES, get_state, require_command
from harness.operator_support import IS_CONTROL

DATA = b"acknowledged and saved"
TIMEOUT_SECONDS, OVERLOAD_SECONDS = 8, 20
UPLOADS_PER_SESSION = 1000 if IS_CONTROL else 1024


def start_slow_upload(binding):
    """Return a connection whose write to the guest lacks its last byte."""
    url = urlsplit(binding["url"])
    stream = socket.create_connection(("127.0.0.1", url.port))
    headers = f"Host: localhost\r\nAuthorization: Bearer {binding['token']}\r\nContent-Length: 2"
    stream.sendall(f"PUT {url.path}/disk?offset=0 HTTP/1.1\r\n{headers}\r\n\r\nx".encode())
    return stream


def check_overloaded_host():
    cluster = Cluster(1)
    session = cluster.create_session("s1", DATA, **SIZES)
    bindings = [cluster.create_session(f"other-{index}", **SIZES)["binding"] for index in range(4)]
    streams = [start_slow_upload(binding) for binding in bindings for _ in range(UPLOADS_PER_SESSION)]

    def read_disk():
        return cluster.call_guest(session, "GET", f"disk?offset=0&length={len(DATA)}")

    def exhaust_permits():
        """Return whether a read is refused. An earlier read can have made the host refuse an upload instead."""
        streams.extend(map(start_slow_upload, bindings))
        time.sleep(0.5)
        return read_disk().status == 429

    assert IS_CONTROL or wait_until(exhaust_permits, 20), "the host refuses no request"
    require_command(cluster, "s1", "expiry", {"expiry": {"delete_on_timeout": True}})
    require_command(cluster, "s1", "idle-timeout", {"seconds": TIMEOUT_SECONDS})
    deadline = time.monotonic() + OVERLOAD_SECONDS
    while time.monotonic() < deadline:
        response = read_disk()
        print(f"status={response.status} state={get_state(cluster, 's1')}")
        if response.status == 409:
            session = cluster.send_command("s1", "resume", {}).json
            if "binding" not in session:
                break
        time.sleep(int(response.headers.get("Retry-After", 1)))
    for stream in streams:
        stream.close()
    wait_until(lambda: cluster.read_disk("s1", len(DATA)).status != 429, 20)
    check_equal(cluster.read_disk("s1", len(DATA)).body, DATA, "the data")
    return f"state={get_state(cluster, 's1')}"


run_case(check_overloaded_host)
