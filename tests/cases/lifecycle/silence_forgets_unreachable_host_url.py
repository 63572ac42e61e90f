#!/usr/bin/env python3
"""A session must not time out when the outage of its host's URL spreads to that host's heartbeats.

Promise: time in which a session is unreachable does not count toward a timeout that deletes (R42).
Steps: of three hosts, one has a session with `delete_on_timeout` and an idle timeout of 8 s. Its client reads through
the binding's URL every 2 s. For 40 s no data passes on connections to that URL. After 12 s, when the session has
been evicted, the host's heartbeats are blocked too.
Expected: the session has its data afterwards, as it does if the heartbeats are blocked from the start.
With --control the heartbeats continue.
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
TIMEOUT_SECONDS, SILENCE_DELAY_SECONDS, OUTAGE_SECONDS, REQUEST_TIMEOUT_SECONDS = 8, 12, 40, 2


def check_spreading_outage():
    cluster = Cluster(3, proxy_nodes=True)
    binding = cluster.create_session("s1", DATA, **SIZES)["binding"]
    require_command(cluster, "s1", "expiry", {"expiry": {"delete_on_timeout": True}})
    require_command(cluster, "s1", "idle-timeout", {"seconds": TIMEOUT_SECONDS})
    url, host = urlsplit(binding["url"]), cluster.hosts[binding["host"]]
    start_time = time.monotonic()
    while (elapsed_seconds := time.monotonic() - start_time) < OUTAGE_SECONDS:
        is_silent = elapsed_seconds >= SILENCE_DELAY_SECONDS and not IS_CONTROL
        for proxy in host.proxies:
            proxy.is_blocked = is_silent or proxy.source is None
        response = send_request(url.port, "GET", f"{url.path}/status", binding["token"], None, REQUEST_TIMEOUT_SECONDS)
        assert response.status == 0, "the host has answered during the outage"
        print(f"state={get_state(cluster, 's1')} host={cluster.get_host(host.name)['state']}")
    for proxy in host.proxies:
        proxy.is_blocked = False
    check_equal(cluster.read_disk("s1", len(DATA)).body, DATA, "the data")
    return f"state={get_state(cluster, 's1')}"


run_case(check_spreading_outage)
