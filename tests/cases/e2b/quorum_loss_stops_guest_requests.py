#!/usr/bin/env python3
"""Without a quorum, a running sandbox must keep serving until its lease ends, and must not report a wrong token.

Steps: run a command and request a public port through the adapter. Kill two coordinators, and do both again. Also
send a request to the native binding.
Expected: the command succeeds, as the native request does. The request to the public port is not refused with 401.

`--control` kills one coordinator.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, check_that, get_stdout, run_case, send_request, start_task, wait_until

KILLED_COUNT = 1 if "--control" in sys.argv else 2


def check_requests_without_quorum():
    cluster = QemuCluster(1)
    sandbox = Sandbox.create(network={"allow_public_traffic": True})
    session = cluster.get_session(sandbox.sandbox_id)

    def request_public_port():
        return send_request(cluster.adapter.port, "GET", "/", headers={"Host": sandbox.get_host(8000)}, timeout=60)

    sandbox.commands.run("python3 -m http.server --bind 127.0.0.1 8000 >/dev/null 2>&1 &")
    assert wait_until(lambda: request_public_port().status == 200, 60, 0.5), "no server on guest port 8000 after 60 s"
    for node in cluster.coordinators[:KILLED_COUNT]:
        node.stop_process()
    port_task = start_task(request_public_port)
    check_equal(get_stdout(sandbox, "echo ok"), "ok\n", "a command through the adapter")
    check_that(port_task.result().status != 401, "a public port needs no token", port_task.result())
    assert cluster.call_guest(session, "GET", "health").status == 204, "the native binding does not serve"


run_case(check_requests_without_quorum)
