#!/usr/bin/env python3
"""A session's retention must not end while its host's URL is unreachable and its client keeps sending requests.

Promise: a session expires only if it could have been used for its whole timeout or retention (R42).
Steps: of three hosts, one has a session with an idle timeout of 4 s and a retention of 8 s. Its client reads through
the binding's URL every 2 s. For 25 s no data passes on connections to that URL, from the coordinators either, while
the host's heartbeats continue. So the client does not learn of the eviction.
Expected: the session has its data afterwards.
With --control the session has `delete_on_timeout` instead of the retention.
"""

import sys
import time
from pathlib import Path
from urllib.parse import urlsplit

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case, send_request
from harness.operations_support import SIZES, get_state, require_command
from harness.operator_support import IS_CONTROL

DATA = b"acknowledged and saved"
TIMEOUT_SECONDS, RETENTION_SECONDS, OUTAGE_SECONDS, REQUEST_TIMEOUT_SECONDS = 4, 8, 25, 2


def check_unreachable_host():
    cluster = Cluster(3, proxy_nodes=True)
    binding = cluster.create_session("s1", DATA, **SIZES)["binding"]
    expiry = {"delete_on_timeout": True} if IS_CONTROL else {"retention_seconds": RETENTION_SECONDS}
    require_command(cluster, "s1", "expiry", {"expiry": expiry})
    require_command(cluster, "s1", "idle-timeout", {"seconds": TIMEOUT_SECONDS})
    url, host = urlsplit(binding["url"]), cluster.hosts[binding["host"]]

    def read_disk():
        path = f"{url.path}/disk?offset=0&length={len(DATA)}"
        return send_request(url.port, "GET", path, binding["token"], timeout=REQUEST_TIMEOUT_SECONDS)

    assert read_disk().body == DATA, "the read before the outage has failed"
    for proxy in host.proxies:
        proxy.is_blocked = proxy.source is None
    deadline = time.monotonic() + OUTAGE_SECONDS
    while time.monotonic() < deadline:
        assert read_disk().status == 0, "the host has answered during the outage"
        print(f"state={get_state(cluster, 's1')} faults={cluster.get_host(host.name)['faults']}")
    for proxy in host.proxies:
        proxy.is_blocked = False
    check_equal(cluster.read_disk("s1", len(DATA)).body, DATA, "the data")
    return f"state={get_state(cluster, 's1')}"


run_case(check_unreachable_host)
