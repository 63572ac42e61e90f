#!/usr/bin/env python3
"""A session must not time out while its host's URL is unreachable and its client keeps sending requests.

Promise: time in which a session is unreachable does not count toward a timeout that deletes (R42).
Steps: of three hosts, one has a session with `delete_on_timeout` and an idle timeout of 8 s. Its client reads through
the binding's URL every 2 s. For 20 s no data passes on connections to that URL, from the coordinators either, while
the host's heartbeats continue.
Expected: the session has its data afterwards.
With --control the heartbeats are blocked too.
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
TIMEOUT_SECONDS, OUTAGE_SECONDS, REQUEST_TIMEOUT_SECONDS = 8, 20, 2


def check_unreachable_host():
    cluster = Cluster(3, proxy_nodes=True)
    binding = cluster.create_session("s1", DATA, **SIZES)["binding"]
    require_command(cluster, "s1", "expiry", {"expiry": {"delete_on_timeout": True}})
    require_command(cluster, "s1", "idle-timeout", {"seconds": TIMEOUT_SECONDS})
    url, host = urlsplit(binding["url"]), cluster.hosts[binding["host"]]

    def read_disk():
        path = f"{url.path}/disk?offset=0&length={len(DATA)}"
        return send_request(url.port, "GET", path, binding["token"], timeout=REQUEST_TIMEOUT_SECONDS)

    assert read_disk().body == DATA, "the read before the outage has failed"
    for proxy in host.proxies:
        proxy.is_blocked = IS_CONTROL or proxy.source is None
    deadline = time.monotonic() + OUTAGE_SECONDS
    while time.monotonic() < deadline:
        assert read_disk().status == 0, "the host has answered during the outage"
        print(f"state={get_state(cluster, 's1')} faults={cluster.get_host(host.name)['faults']}")
    for proxy in host.proxies:
        proxy.is_blocked = False
    check_equal(cluster.read_disk("s1", len(DATA)).body, DATA, "the data")
    return f"state={get_state(cluster, 's1')}"


run_case(check_unreachable_host)
