#!/usr/bin/env python3
"""A host on which no guest request can succeed must not stay healthy and receive new sessions.

Steps: run two hosts. Then, with
  --token (default)  do steps 1 and 2 of the node token's rotation, and give host-2 no new file, as deploy.md
                     prescribes for a revocation, or as happens to a host that misses a reload;
  --url              restart host-2 with the --advertise-url of host-1, as in a copied host.toml.
Wait 30 s, create 6 sessions, and read each through a coordinator and through its binding.
Expected: each session that got 201 answers, since host-1 has room; and host-2 is not `ready` and `healthy`.
With --control both hosts get their new token files.
"""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from urllib.parse import urlsplit

from harness import Cluster, check_equal, check_that, map_concurrently, run_case, send_request
from harness.operator_support import IS_CONTROL


def check_host():
    cluster = Cluster(2)
    host = cluster.hosts["host-2"]
    if "--url" in sys.argv:
        host.stop_process(signal.SIGTERM)
        host.set_flag("--advertise-url", (host if IS_CONTROL else cluster.hosts["host-1"]).url)
        host.start_process()
    else:
        old_token, new_token = cluster.tokens["node"], os.urandom(16).hex()
        for tokens in ((old_token, new_token), (new_token, old_token)):
            cluster.get_token_path("node").write_text("\n".join(tokens))
            cluster.write_host_tokens()
            for node in cluster.nodes[1:]:
                if IS_CONTROL or node is not host:
                    node.process.send_signal(signal.SIGHUP)
            time.sleep(1)
    time.sleep(30)
    sessions = [cluster.create_session(f"work-{index}") for index in range(6)]

    def read_session(session):
        url = urlsplit(session["binding"]["url"])
        direct = send_request(url.port, "GET", f"{url.path}/status", session["binding"]["token"])
        return direct, cluster.read_disk(session["id"], 1, timeout=20)

    failures = [pair for pair in map_concurrently(read_session, sessions) if any(it.status != 200 for it in pair)]
    check_equal(len(failures), 0, f"number of new sessions that do not answer {failures[:1]}")
    record, status = cluster.get_host(host.name), cluster.run_cli("fleet", "status")
    condition = (record["state"], record["health"])
    check_that(IS_CONTROL or condition != ("ready", "healthy"), "host-2 is reported as faulty", condition)
    return f"{len(failures)} of 6 new sessions fail; host-2 is {condition}; fleet status exits with {status.returncode}"


run_case(check_host)
