#!/usr/bin/env python3
"""A healthy host must pass its verification although one replica refuses the relay request (api.md, Hosts).

Steps: do steps 1 and 2 of the node token's rotation on every node but one follower, which misses the reloads.
The other two replicas and the hosts serve. Give the store a PUT latency of 4 s, which exceeds the relay delay of 3 s.
Verify host-1 through both serving replicas, and run `fleet roll --no-restart -- true`.
Expected: no problem, and exit code 0. With --control the follower reloads too. --fast-store omits the latency.
"""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, check_that, run_case
from harness.operator_support import IS_CONTROL, spawn_cli


def check_verification():
    cluster = Cluster(2)
    leader, old_token, new_token = cluster.get_leader(), cluster.tokens["node"], os.urandom(16).hex()
    lagging = next(it for it in cluster.coordinators if it is not leader)
    updated = [it for it in cluster.coordinators if it is not lagging]
    for text in (f"{old_token}\n{new_token}\n", f"{new_token}\n{old_token}\n"):
        cluster.get_token_path("node").write_text(text)
        cluster.write_host_tokens()
        for node in [*(cluster.coordinators if IS_CONTROL else updated), *cluster.hosts.values()]:
            node.process.send_signal(signal.SIGHUP)
        time.sleep(1)
    if "--fast-store" not in sys.argv:
        cluster.set_store_profile(put_latency="4s")
    for node in updated:
        response = cluster.call_api("POST", "hosts/host-1/verify", coordinator=node, timeout=60)
        check_equal(response.json, {"problem": None}, f"verification by {node.name}")
    flags = ("--no-restart", "--step-timeout", "30s", "--state-file", "roll.json")
    roll = spawn_cli(cluster, "roll.log", "fleet", "roll", *flags, command=["true"])
    check_that(roll.wait(150) == 0, "the roll exits with 0", roll.read_log())


run_case(check_verification, 300)
