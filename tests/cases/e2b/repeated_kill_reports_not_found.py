#!/usr/bin/env python3
"""A `kill` that is repeated after a 503 must not report a missing sandbox while its VM still answers.

Steps: start a command that prints the time every 0.2 s, and keep its stream open. Cut its host off from the
coordinators; the adapter still reaches the host. Call `kill`, which fails with 503 because the host cannot confirm.
Call `kill` again. Read the stream for 5 s, and send a request to the sandbox's native binding.
Expected (api.md, DELETE): the second call fails as well, or the VM no longer answers once it has returned.
Options: --control does not cut the host off.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, capture_result, check_that, run_case, start_task, wait_until


def check_repeated_kill():
    cluster = QemuCluster(host_count=1, proxy_nodes=True)
    sandbox = Sandbox.create(timeout=600)
    session, host, outputs = cluster.get_session(sandbox.sandbox_id), cluster.get_sandbox_host(sandbox), []
    command = sandbox.commands.run("while sleep 0.2; do date +%s; done", background=True, timeout=0)
    start_task(command.wait, on_stdout=outputs.append)
    assert wait_until(lambda: outputs, 10), "the command prints nothing before the fault"
    for proxy in host.proxies:
        proxy.is_blocked = proxy.source is host and "--control" not in sys.argv
    for call_count in (1, 2):
        start_time = time.monotonic()
        result = capture_result(sandbox.kill, request_timeout=60)
        print(f"kill {call_count} after {time.monotonic() - start_time:.1f} s: {result!r:.200}")
    return_time = time.time()
    time.sleep(5)
    line_count = sum(int(line) > return_time + 1 for line in "".join(outputs).split())
    status = cluster.call_guest(session, "GET", "files?path=/etc/hostname", timeout=5).status
    if not isinstance(result, Exception):
        check_that(line_count == 0, "the stream has no line that was printed after kill returned", line_count)
        check_that(status != 200, "the binding does not answer after kill returned", status)
    native_status = cluster.call_api("DELETE", f"sessions/{sandbox.sandbox_id}").status
    return f"second kill: {result!r:.60}, {line_count} later lines, binding: {status}, native DELETE: {native_status}"


run_case(check_repeated_kill)
