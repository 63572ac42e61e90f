#!/usr/bin/env python3
"""A host that refuses the current token must fail its verification (api.md, POST /v1/hosts/{id}/verify).

Steps: as in operator/verification_ignores_refused_token, but the first connection to the host gets no reply.
Expected: a problem. With --control no connection is closed.
"""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case
from harness.checks_support import IS_CONTROL
from harness.network import Proxy


class DroppingProxy(Proxy):
    drop_count = 0

    def _filter_requests(self, chunks):
        for chunk in chunks:
            if self.drop_count and b"verify" in chunk[:80]:
                self.drop_count -= 1
                return
            yield chunk


def check_verification():
    cluster = Cluster(1)
    host = cluster.hosts["host-1"]
    proxy = DroppingProxy(host.port)
    host.stop_process()
    host.set_flag("--advertise-url", proxy.url)
    host.start_process()
    assert host.wait_until_ready(), "the host is not ready"
    leader, old_token, new_token = cluster.get_leader(), cluster.tokens["node"], os.urandom(16).hex()
    lagging = next(it for it in cluster.coordinators if it is not leader)
    updated = [it for it in cluster.coordinators if it is not lagging]
    for text, nodes in (
        (f"{old_token}\n{new_token}\n", cluster.coordinators),
        (f"{new_token}\n{old_token}\n", updated),
    ):
        cluster.get_token_path("node").write_text(text)
        for node in nodes:
            node.process.send_signal(signal.SIGHUP)
        time.sleep(1)
    for node in updated:
        proxy.drop_count = int(not IS_CONTROL)
        response = cluster.call_api("POST", "hosts/host-1/verify", coordinator=node, timeout=60)
        check_that(response.json["problem"], f"{node.name} reports a problem", response)


run_case(check_verification)
