#!/usr/bin/env python3
"""A host that refuses the current token must fail its verification (api.md, POST /v1/hosts/{id}/verify).

Steps: rotate the node token (deploy.md), and give host-1 no new file. Step 1 reaches all replicas. Step 2 reaches the
leader and one follower. Verify host-1 through each of those two, and roll it.
Expected: both report a problem. With --control step 2 reaches the third replica too.
"""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case
from harness.runner import BINARY


def check_verification():
    cluster = Cluster(1)
    leader, path = cluster.get_leader(), cluster.get_token_path("node")
    old_token, new_token = cluster.tokens["node"], os.urandom(16).hex()
    lagging = next(it for it in cluster.coordinators if it is not leader)
    updated = [it for it in cluster.coordinators if it is not lagging]
    for text, nodes in (
        (f"{old_token}\n{new_token}\n", cluster.coordinators),
        (f"{new_token}\n{old_token}\n", cluster.coordinators if "--control" in sys.argv else updated),
    ):
        path.write_text(text)
        for node in nodes:
            node.process.send_signal(signal.SIGHUP)
        time.sleep(1)
    for node in updated:
        response = cluster.call_api("POST", "hosts/host-1/verify", coordinator=node, timeout=60)
        check_that(response.json["problem"], f"{node.name} reports a problem", response)
    flags = ("--no-restart", "--step-timeout", "10s", "--state-file", cluster.directory / "roll.json")
    flags += (
        "--coordinators",
        ",".join(it.url for it in updated),
        "--api-token-file",
        cluster.get_token_path("operator"),
    )
    roll = subprocess.run([BINARY, "fleet", "roll", *flags, "--", "true"], capture_output=True, text=True)
    check_that(roll.returncode != 0, "the roll stops", roll.stderr)
    response = cluster.call_api("POST", "sessions", {"id": "s1"}, coordinator=leader)
    guest = cluster.call_api("GET", "sessions/s1/guest/disk?offset=0&length=1", coordinator=leader)
    host = cluster.get_host("host-1")
    return f"roll: {roll.returncode}; host: {host['health']}; create: {response.status}; guest read: {guest}"


run_case(check_verification, 200)
