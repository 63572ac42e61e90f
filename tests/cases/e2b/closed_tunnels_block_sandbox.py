#!/usr/bin/env python3
"""Tunnels that their client has closed must not use up the sandbox's open requests.

Steps: a guest server accepts upgrades and waits for an event to push, without reading. One client opens a tunnel and
closes it, 240 times in a row, so at most one is open. Then run a command.
Expected: every tunnel opens, and the command succeeds.

With --control the server reads, and closes each connection at its end.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import QemuCluster, capture_result, check_equal, get_stdout, run_case, wait_until
from harness.tunnel_support import create_server_sandbox, open_tunnel

TUNNEL_COUNT = 240
TUNNEL_PATH = "/count/0" if "--control" in sys.argv else "/sleep/150"


def check_closed_tunnels():
    cluster = QemuCluster(1)
    sandbox = create_server_sandbox()
    results = [capture_result(lambda: open_tunnel(cluster, sandbox, TUNNEL_PATH).close()) for _ in range(TUNNEL_COUNT)]
    errors = list(filter(None, results))
    check_equal(errors[:1], [], "errors of the tunnels")
    time.sleep(3)
    start_time = time.monotonic()
    check_equal(get_stdout(sandbox, "echo ok"), "ok\n", "a command 3 s after the last close")
    wait_until(lambda: get_stdout(sandbox, "echo ok") == "ok\n", 90, 1)
    return f"{len(errors)} tunnels were refused; a command succeeded after {time.monotonic() - start_time:.0f} s"


run_case(check_closed_tunnels)
