#!/usr/bin/env python3
"""The open streams of one client process must not block its requests for other sandboxes.

The SDKs expect HTTP/2, and open at most 200 connections to one address. They use it only with TLS.

Steps: in each of two sandboxes, start a background command and open 100 streams of it. In a third sandbox, run a
command, pause and kill.
Expected: each of these calls succeeds within 10 s.

`--control` opens 90 streams in each sandbox, without TLS. Needs `openssl`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, capture_result, check_that, run_case
from harness.nginx_support import connect_sdk_with_tls

STREAM_COUNT = 90 if "--control" in sys.argv else 100


def check_open_streams():
    cluster = QemuCluster(1)
    if "--control" not in sys.argv:
        connect_sdk_with_tls(cluster)
    *busy_sandboxes, sandbox = [Sandbox.create() for _ in range(3)]
    handles = []
    for busy_sandbox in busy_sandboxes:
        handles.append(busy_sandbox.commands.run("sleep 600", background=True, timeout=0))
        handles += [busy_sandbox.commands.connect(handles[-1].pid, timeout=0) for _ in range(STREAM_COUNT - 1)]
    results = {
        "commands.run": capture_result(sandbox.commands.run, "true", timeout=10, request_timeout=10),
        "pause": capture_result(sandbox.pause, request_timeout=10),
        "kill": capture_result(sandbox.kill, request_timeout=10),
    }
    failed_calls = [name for name, result in results.items() if isinstance(result, Exception)]
    check_that(not failed_calls, "every call succeeds", {name: type(it).__name__ for name, it in results.items()})
    return f"with {len(handles)} open streams, these calls fail: {failed_calls}"


run_case(check_open_streams)
