#!/usr/bin/env python3
"""A host whose S3 key may read but not write must not be ready and take sessions that it can never save.

Steps: start host-1 behind a proxy that answers every PUT with 403 AccessDenied; host-2 has full access. Create four
sessions and evict them. After 70 s, which exceeds the interval of the access probe, create four more.
Expected: host-1 exits or is not ready by then, and gets none of the later sessions.
With --control the proxy forwards every request, and all evictions must end.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, check_that, run_case, send_request, wait_until
from harness.clients_support import HttpProxy
from harness.known_support import ACCESS_DENIED

IS_CONTROL = "--control" in sys.argv


def deny_puts(head, _body, forward):
    return ACCESS_DENIED if head.startswith(b"PUT") and not IS_CONTROL else forward()


def check_write_denied_host():
    cluster = Cluster(2)
    host = cluster.hosts["host-1"]
    host.stop_process()
    host.set_flag("--s3-endpoint", HttpProxy(cluster.store.port, deny_puts).url)
    host.start_process()
    if not host.wait_until_ready(10):
        time.sleep(12)
    early_ids = [cluster.create_session(f"early-{index}", b"data")["id"] for index in range(4)]
    for session_id in early_ids:
        cluster.send_command(session_id, "evict")

    def list_states():
        return [cluster.get_session(session_id)["state"] for session_id in early_ids]

    is_saved = wait_until(lambda: list_states() == ["idle"] * 4, 70, 0.5)
    if IS_CONTROL:
        return check_that(is_saved, "all evictions end", list_states()) and "all evictions ended"
    readiness, health = send_request(host.port, "GET", "/readyz"), cluster.get_host(host.name).get("health")
    check_that(readiness.status != 200, "host-1 is not ready", readiness)
    late_hosts = [cluster.create_session(f"late-{index}", b"data")["host"] for index in range(4)]
    check_equal(late_hosts.count(host.name), 0, "number of later sessions on host-1")
    return f"early sessions: {list_states()}; health of host-1: {health}; later sessions: {late_hosts}"


run_case(check_write_denied_host, timeout=200)
