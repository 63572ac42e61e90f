#!/usr/bin/env python3
"""A healthy host must pass its verification after a rotation of the node token (api.md, Hosts; deploy.md, Rotation).

Steps: rotate the node token twice, with 8 s between the steps, and reload every node after each step. After step 3,
verify the host repeatedly for 8 s.
Expected: no problem. With --control step 3 keeps the old token.
"""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case
from harness.checks_support import IS_CONTROL

STEP_SECONDS = 8


def reload_node_tokens(cluster, tokens):
    cluster.get_token_path("node").write_text("\n".join(tokens))
    cluster.write_host_tokens()
    for node in [*cluster.coordinators, *cluster.hosts.values()]:
        node.process.send_signal(signal.SIGHUP)


def check_verification():
    cluster = Cluster(1)
    tokens = [cluster.tokens["node"]]
    for _ in range(2):
        new_token = os.urandom(16).hex()
        for step_tokens in ([*tokens, new_token], [new_token, *tokens]):
            reload_node_tokens(cluster, step_tokens)
            time.sleep(STEP_SECONDS)
        tokens = [new_token, *tokens] if IS_CONTROL else [new_token]
        reload_node_tokens(cluster, tokens)
        start_time, last_problem = time.monotonic(), None
        while (elapsed_seconds := time.monotonic() - start_time) < STEP_SECONDS:
            if problem := cluster.call_api("POST", "hosts/host-1/verify").json["problem"]:
                last_problem = f"{elapsed_seconds:.1f} s after step 3: {problem}"
            time.sleep(0.05)
        check_that(last_problem is None, "no verification reports a problem", last_problem)


run_case(check_verification)
