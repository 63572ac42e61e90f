#!/usr/bin/env python3
"""A sandbox must be gone once the JavaScript SDK's `kill` has returned, even if that is false after a lost reply.

Steps: a proxy before the adapter closes the connection instead of relaying the first reply.
The Python SDK is printed for comparison.
Expected: the sandbox is deleted. The SDK repeats the call, so the result may be false, which is a documented limit.
With --control the proxy relays all, and the result is true. NODE_PATH must contain the npm package e2b.
"""

import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, check_that, run_case
from harness.checks_support import IS_CONTROL
from harness.network import Proxy
from harness.runner import capture_result

CLIENT_SOURCE = "require('e2b').Sandbox.kill(process.argv[1]).then(console.log, (error) => console.log(String(error)))"


class DroppingProxy(Proxy):
    drop_count = 0

    def _filter_replies(self, chunks):
        for chunk in chunks:
            if self.drop_count:
                self.drop_count -= 1
                return
            yield chunk


def check_results():
    cluster = QemuCluster(1)
    proxy = DroppingProxy(cluster.adapter.port)
    for _ in range(3):
        sandbox_id, proxy.drop_count = Sandbox.create().sandbox_id, int(not IS_CONTROL)
        environment = {**os.environ, "E2B_API_URL": proxy.url}
        result = subprocess.check_output(["node", "-e", CLIENT_SOURCE, sandbox_id], env=environment, text=True).strip()
        assert proxy.drop_count == 0, "no reply was dropped"
        check_that(result in (("true",) if IS_CONTROL else ("true", "false")), "kill returns", result)
        check_equal(cluster.get_session(sandbox_id)["dead_reason"], "deleted", "the session's dead_reason")
    sandbox_id, proxy.drop_count = Sandbox.create().sandbox_id, int(not IS_CONTROL)
    return f"Python: {capture_result(Sandbox.kill, sandbox_id, api_url=proxy.url)!r}"


run_case(check_results, 300)
