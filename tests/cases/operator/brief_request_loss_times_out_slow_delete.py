#!/usr/bin/env python3
"""`session delete` must succeed if its requests get no reply for 4 s and each later one takes about 7 s.

Steps: set the latency of the store's GETs and PUTs to 2 s. Run `session delete` with one coordinator URL, that of a
proxy which never forwards a DELETE that arrives within 4 s of the first.
Expected: the command exits with 0. With --control the proxy forwards every request.
"""

import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, Proxy, check_equal, run_case
from harness.operator_support import IS_CONTROL

LOSS_SECONDS = 0 if IS_CONTROL else 4


def check_delete():
    cluster = Cluster(1)
    cluster.create_idle_session("s1", b"data")
    cluster.set_store_profile(get_latency="2s", put_latency="2s")
    proxy, arrival_times = Proxy(cluster.get_leader().port), []

    def block_early_delete(chunk):
        if chunk.startswith(b"DELETE"):
            arrival_times.append(time.monotonic())
            if arrival_times[-1] - arrival_times[0] < LOSS_SECONDS:
                threading.Event().wait()

    proxy.request_observer = block_early_delete
    result = cluster.run_cli("session", "delete", "s1", coordinators=[proxy])
    check_equal(result.returncode, 0, "the exit code of session delete")
    return f"exit code {result.returncode}; attempts at {[round(it - arrival_times[0], 1) for it in arrival_times]} s"


run_case(check_delete)
