#!/usr/bin/env python3
"""`session delete --timeout 5s` must repeat one lost request.

Steps: run the command with one coordinator URL, that of a proxy which never forwards the first DELETE.
Expected: the command exits with 0, and the session is deleted. With --control the proxy forwards every request.
"""

import sys
import threading
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, Proxy, check_equal, run_case
from harness.operator_support import IS_CONTROL


def check_delete():
    cluster = Cluster(1)
    cluster.create_idle_session("s1", b"data")
    proxy, requests = Proxy(cluster.get_leader().port), []

    def block_first_delete(chunk):
        if chunk.startswith(b"DELETE"):
            requests.append(chunk)
            if len(requests) == 1 and not IS_CONTROL:
                threading.Event().wait()

    proxy.request_observer = block_first_delete
    result = cluster.run_cli("session", "delete", "s1", "--timeout", "5s", coordinators=[proxy])
    check_equal(result.returncode, 0, "the exit code of session delete")
    check_equal(cluster.get_session("s1")["state"], "dead", "the state of s1")
    return f"exit code {result.returncode}; attempt_count={len(requests)}"


run_case(check_delete)
