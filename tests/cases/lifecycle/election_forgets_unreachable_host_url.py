#!/usr/bin/env python3
"""An outage of a host's URL must restart a timeout that deletes, also if the leader changes afterwards.

Promise: the timeout starts again if the leader gets no answer at the host's URL (R42).
Steps: a session has `delete_on_timeout` and an idle timeout of 30 s. For its first 18 s no data passes on connections
to the URL of either host, while heartbeats continue, and the client's reads fail. 3 s after the outage the leader is
restarted with SIGTERM. The client reads again 20 s after the outage.
Expected: it gets its data.
With --control the leader is not restarted.
"""

import signal
import sys
import time
from pathlib import Path
from urllib.parse import urlsplit

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case, send_request
from harness.operations_support import SIZES, get_state, require_command
from harness.operator_support import IS_CONTROL

DATA = b"acknowledged and saved"
TIMEOUT_SECONDS, OUTAGE_SECONDS, RESTART_DELAY_SECONDS, RETURN_DELAY_SECONDS = 30, 18, 3, 20


def check_election_after_outage():
    cluster = Cluster(2, proxy_nodes=True)
    binding = cluster.create_session("s1", DATA, **SIZES)["binding"]
    require_command(cluster, "s1", "expiry", {"expiry": {"delete_on_timeout": True}})
    require_command(cluster, "s1", "idle-timeout", {"seconds": TIMEOUT_SECONDS})
    url = urlsplit(binding["url"])
    proxies = [proxy for host in cluster.hosts.values() for proxy in host.proxies if proxy.source is None]
    for proxy in proxies:
        proxy.is_blocked = True
    outage_end = time.monotonic() + OUTAGE_SECONDS
    while time.monotonic() < outage_end:
        # The proxy delivers held data after the outage, and a request with a token would then be activity.
        assert send_request(url.port, "GET", f"{url.path}/status", timeout=1).status == 0, "the host has answered"
    for proxy in proxies:
        proxy.is_blocked = False
    time.sleep(RESTART_DELAY_SECONDS)
    if not IS_CONTROL:
        leader = cluster.get_leader()
        leader.stop_process(signal.SIGTERM)
        leader.start_process()
    time.sleep(max(0, outage_end + RETURN_DELAY_SECONDS - time.monotonic()))
    check_equal(cluster.read_disk("s1", len(DATA)).body, DATA, "the data")
    return f"state={get_state(cluster, 's1')}"


run_case(check_election_after_outage)
