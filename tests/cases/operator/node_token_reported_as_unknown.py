#!/usr/bin/env python3
"""A valid token on another role's API route must get 403, as deploy.md says, and not the 401 of an unknown token.

Steps: send GET /v1/hosts with the node token and with a host's token.
Expected: 403 for both. --control sends the client token and the metrics token.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case, send_request

IS_CONTROL = "--control" in sys.argv


def check_token_statuses():
    cluster = Cluster(1)
    statuses = {}
    for name in ("client", "metrics") if IS_CONTROL else ("node", "host-1"):
        token = cluster.get_token_path(name).read_text().strip()
        statuses[name] = send_request(cluster.coordinators[0].port, "GET", "/v1/hosts", token).status
        check_equal(statuses[name], 403, f"status for the {name} token")
    return f"status for each token: {statuses}"


run_case(check_token_statuses)
