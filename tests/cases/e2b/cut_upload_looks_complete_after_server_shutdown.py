#!/usr/bin/env python3
"""A cut upload must not look complete to a server that has ended its own direction.

Steps: a guest server accepts an upgrade, shuts down its sending direction, and reads. The client sends 5,000 bytes of
its upload, and the adapter is killed and restarted.
Expected: the server gets an error, not EOF.

With --control the server does not shut down its direction.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import QemuCluster, capture_result, check_that, run_case, wait_until
from harness.tunnel_sink import create_sink_sandbox
from harness.tunnel_support import open_tunnel

TUNNEL_PATH = "/count" if "--control" in sys.argv else "/shutdown-and-count"


def check_cut_upload():
    cluster = QemuCluster(1)
    sandbox = create_sink_sandbox()
    upload = open_tunnel(cluster, sandbox, TUNNEL_PATH)
    upload.sendall(bytes(5000))
    time.sleep(2)
    cluster.adapter.stop_process()
    cluster.adapter.start_process()
    assert wait_until(lambda: capture_result(lambda: sandbox.files.exists("result")) is True, 30, 0.5), "no result"
    result = sandbox.files.read("result")
    check_that(not result.endswith("EOF"), "the server gets an error", result)
    return f"server: {result}"


run_case(check_cut_upload)
