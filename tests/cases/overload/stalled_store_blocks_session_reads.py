#!/usr/bin/env python3
"""Requests that wait for the store must not exclude the requests that do not need it.

Steps: start the replicas with --deleted-retention 2s, delete a session and wait until its record is removed, as happens
in any cluster after 18 h. Delay each request to the store by 60 s. Send 2,100 creates to one replica, at 700 a second.
There, read an active session, set its idle timeout and evict another.
Expected: 200, 200 and 202 (configuration.md: "A request leaves its class when it begins to wait"; architecture.md:
"evict calls, uploads, leases, idle timeouts and reads do not wait").
With --control no record is removed. With --settings no record is removed either, and the 2,100 requests set the expiry
of idle sessions; those need no special flag, and hold their permits for 60 s.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case, wait_until
from harness.overload_support import IS_CONTROL, SMALL_VM, create_idle_forks, start_request

USES_SETTINGS = "--settings" in sys.argv
REQUEST_COUNT = 2100


def check_session_reads():
    cluster = Cluster(1, "" if USES_SETTINGS else "--deleted-retention 2s", "--max-vms 8")
    replica = cluster.coordinators[0]
    cluster.create_session("active", b"data", **SMALL_VM)
    epoch = cluster.create_session("evicted", b"data", **SMALL_VM)["epoch"]
    if USES_SETTINGS:
        body = {"expiry": {"retention_seconds": 86400}}
        requests = [(f"sessions/{it}/expiry", body) for it in create_idle_forks(cluster, 3000)[:REQUEST_COUNT]]
    else:
        requests = [("sessions", {"id": f"new-{index}", **SMALL_VM}) for index in range(REQUEST_COUNT)]
    if not IS_CONTROL and not USES_SETTINGS:
        cluster.create_session("deleted", **SMALL_VM)
        assert cluster.call_api("DELETE", "sessions/deleted").status == 204, "the delete failed"
        assert wait_until(lambda: cluster.call_api("GET", "sessions/deleted").status == 404, 30), "the record remains"

    cluster.set_store_profile(get_latency="60s", put_latency="60s")
    connections = []
    for path, body in requests:
        connections.append(start_request(cluster, replica, "POST", path, body))
        time.sleep(1 / 700)
    time.sleep(1)
    for method, path, body, expected_status in (
        ("GET", "sessions/active", None, 200),
        ("POST", "sessions/active/idle-timeout", {"seconds": 3600}, 200),
        ("POST", "sessions/evicted/evict", {"epoch": epoch}, 202),
    ):
        response = cluster.call_api(method, path, body, coordinator=replica)
        check_that(response.status == expected_status, f"{method} {path} gives {expected_status}", response)


run_case(check_session_reads)
