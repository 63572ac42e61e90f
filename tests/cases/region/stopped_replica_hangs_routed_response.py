#!/usr/bin/env python3
"""A router must fail the open responses of a replica that has been silent for 10 s.

Steps: through a router, start a guest read of 64 MiB on each replica. Once their heads have arrived, stop one follower
with SIGSTOP, and read the bodies.
Expected: each read completes or fails within 40 s. --control stops no replica.
"""

import http.client
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_equal, map_concurrently, run_case, send_request
from harness.cluster import Node

READ_TIMEOUT = 40


def start_read(cluster, router):
    connection = http.client.HTTPConnection("127.0.0.1", router.port, timeout=READ_TIMEOUT)
    headers = {"Authorization": f"Bearer {cluster.tokens['client']}"}
    connection.request("GET", f"/v1/sessions/s1/guest/disk?offset=0&length={64 * MIB}", headers=headers)
    response = connection.getresponse()
    assert response.status == 200, response.read()
    return response


def finish_read(response):
    try:
        response.read()
    except TimeoutError:
        return "hung"
    except (OSError, http.client.HTTPException):
        return "failed"
    return "complete"


def check_reads():
    cluster = Cluster(1)
    urls = ",".join(node.url for node in cluster.coordinators)
    result = cluster.run_cli("cell", "add", urls)
    assert result.returncode == 0, result.stderr
    router = Node(cluster.directory, "router")
    router.arguments = ["router", "--listen", f"127.0.0.1:{router.port}", "--coordinators", urls]
    router.start_process("--api-token-file", cluster.get_token_path("client"))
    time.sleep(2)
    assert router.wait_until_ready(), "the router is not ready"
    cluster.create_session("s1", b"data")
    responses = [start_read(cluster, router) for _ in cluster.coordinators]
    if "--control" not in sys.argv:
        leader = cluster.get_leader()
        next(node for node in cluster.coordinators if node is not leader).process.send_signal(signal.SIGSTOP)
    outcomes = map_concurrently(finish_read, responses)
    assert send_request(router.port, "GET", "/v1/sessions/s1", cluster.tokens["client"]).status == 200, "no cell"
    check_equal(outcomes.count("hung"), 0, f"reads without data or an error for {READ_TIMEOUT} s")
    return f"{outcomes=}"


run_case(check_reads)
