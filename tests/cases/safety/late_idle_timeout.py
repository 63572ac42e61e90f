#!/usr/bin/env python3
"""A late duplicate of an idle-timeout request must not revert a later value.

Steps: set a sandbox's timeout to 60 s, and record the request that the E2B adapter sends to a coordinator. Set it to
3600 s. Deliver the recorded request again, like a hedged attempt that a slow replica delayed.
Expected: the idle timeout is still 3600 s.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import Proxy, QemuCluster, check_equal, run_case, send_request, wait_until


def check_late_duplicate():
    cluster = QemuCluster(1)
    adapter, proxy, chunks = cluster.adapter, Proxy(cluster.coordinators[0].port), []
    adapter.stop_process()
    adapter.set_flag("--coordinators", proxy.url)
    adapter.start_process()
    assert wait_until(lambda: send_request(adapter.port, "GET", "/").status, 20), "no adapter after 20 s"
    sandbox = Sandbox.create()
    proxy.request_observer = chunks.append
    sandbox.set_timeout(60)
    proxy.request_observer = None
    sandbox.set_timeout(3600)
    _, method, remainder = b"".join(chunks).rpartition(b"POST /")
    assert method, "the adapter sent no POST for set_timeout"
    print("duplicate:", remainder.splitlines()[0], proxy.replay_request(method + remainder).splitlines()[0])
    seconds = cluster.get_session(sandbox.sandbox_id)["idle_timeout_seconds"]
    check_equal(seconds, 3600, "idle_timeout_seconds")
    return f"idle timeout is {seconds} s after it was set to 3600 s"


run_case(check_late_duplicate)
