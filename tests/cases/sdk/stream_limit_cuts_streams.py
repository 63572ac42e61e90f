#!/usr/bin/env python3
"""A request above a sandbox's limit of 256 streams must not close the streams that are open.

Steps: start a command that waits for input. Connect to it until a stream is refused, at most 300 times, with plain
HTTP because the SDK has its own limit of 200 connections. Close the last 30 streams, and send the input.
Expected: the SDK's stream and every other open stream receive the command's end.
"""

import json
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, capture_result, check_equal, run_case, start_task


def open_stream(cluster, binding, pid):
    """Return the connection and the response of a Process/Connect request. Raise an exception if it is refused."""
    message = json.dumps({"process": {"pid": pid}}).encode()
    body, headers = len(message).to_bytes(5, "big") + message, {"Content-Type": "application/connect+json"}
    connection = cluster.start_guest_post(binding, "process.Process/Connect", body, headers)
    response = connection.getresponse()
    if response.status != 200 or b'"start"' not in response.read(int.from_bytes(response.read(5)[1:], "big")):
        connection.close()
        raise ConnectionError(f"no start event; status={response.status}")
    return connection, response


def check_stream_limit():
    cluster = QemuCluster(1)
    sandbox = Sandbox.create()
    handle = sandbox.commands.run("read line; echo $line", background=True, stdin=True, timeout=0)
    waiter = start_task(lambda: handle.wait().stdout)
    binding, streams = cluster.get_session(sandbox.sandbox_id)["binding"], []
    for _ in range(300):
        result = capture_result(open_stream, cluster, binding, handle.pid)
        if isinstance(result, Exception):
            print(f"stream {len(streams) + 2}: {result!r}")
            break
        streams.append(result)
    assert len(streams) > 30, f"only {len(streams)} streams opened"
    time.sleep(2)
    for connection, _ in streams[-30:]:
        connection.close()
    time.sleep(2)
    sandbox.commands.send_stdin(handle.pid, "intact\n")
    cut_count = int(not check_equal(waiter.result(30), "intact\n", "output of the SDK's stream"))
    for _, response in streams[:-30]:
        body = capture_result(response.read)
        cut_count += isinstance(body, Exception) or b'"end"' not in body
    check_equal(cut_count, 0, "streams that were cut")
    return f"{cut_count} of {len(streams) - 29} streams cut after {len(streams) + 1} were open"


run_case(check_stream_limit)
