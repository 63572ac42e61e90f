#!/usr/bin/env python3
"""A host's refusal that follows a relayed success by under 1 s must fail its verification (api.md, Hosts).

Steps: all replicas get a new node token, and only the leader moves it to the first line. The host gets no new token.
A proxy before the host holds the leader's own request for 3.4 s. Of the two relayed requests, which start at 3 s, it
passes one at once and holds the other for 3 s, so the leader is still waiting for a refusal when its own arrives.
Expected: a problem. With --control no request is held.
"""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, Proxy, check_that, run_case
from harness.checks_support import IS_CONTROL


def check_verification():
    cluster = Cluster(1)
    host = cluster.hosts["host-1"]
    proxy = Proxy(host.port)
    host.stop_process()
    host.set_flag("--advertise-url", proxy.url)
    host.start_process()
    assert host.wait_until_ready(), "the host is not ready"
    leader, old_token, new_token = cluster.get_leader(), cluster.tokens["node"], os.urandom(16).hex()
    for text, nodes in (
        (f"{old_token}\n{new_token}\n", cluster.coordinators),
        (f"{new_token}\n{old_token}\n", [leader]),
    ):
        cluster.get_token_path("node").write_text(text)
        for node in nodes:
            node.process.send_signal(signal.SIGHUP)
        time.sleep(1)
    delays = iter(() if IS_CONTROL else (3.4, 0, 3))
    proxy.request_observer = lambda chunk: time.sleep(next(delays, 0) if b"verify" in chunk[:80] else 0)
    response = cluster.call_api("POST", "hosts/host-1/verify", coordinator=leader, timeout=60)
    check_that(response.json["problem"], "the leader reports a problem", response)


run_case(check_verification)
