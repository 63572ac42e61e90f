#!/usr/bin/env python3
"""A coordinator must exit after SIGTERM, also when it is the leader.

Steps: on idle clusters without faults, send SIGTERM to the leader, wait for its exit, start it again and wait for
/readyz, as the rolling upgrade does. The fault is a race that about one restart in a thousand meets, so four
clusters repeat this for up to 140 s. --control restarts a follower instead. COORDINATOR_FLAGS adds flags, such as
--log.
Expected: every process exits with 0 within 20 s (configuration.md, "Nodes").
"""

import os
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, map_concurrently, run_case, send_request, wait_until
from harness.operator_support import IS_CONTROL

CLUSTER_COUNT, DURATION_SECONDS, EXIT_TIMEOUT_SECONDS = 4, 140, 20


def restart_replicas(cluster, deadline, hang_event):
    """Return the number of restarts."""
    restart_count = 0
    while time.monotonic() < deadline and not hang_event.is_set():
        leader = cluster.get_leader()
        node = next(node for node in cluster.coordinators if node is not leader) if IS_CONTROL else leader
        node.log_path.write_bytes(b"")
        node.process.send_signal(signal.SIGTERM)
        restart_count += 1
        try:
            assert node.process.wait(EXIT_TIMEOUT_SECONDS) == 0, f"{node.name} exited with {node.process.returncode}"
        except subprocess.TimeoutExpired:
            hang_event.set()
            print(*(line[:300] for line in node.log_path.read_text().splitlines()[:400]), sep="\n")
            print(f"/healthz: {send_request(node.port, 'GET', '/healthz')}")
            print(f"/v1/hosts: {cluster.call_api('GET', 'hosts', coordinator=node)}")
            check_that(False, f"{node.name} exits within {EXIT_TIMEOUT_SECONDS} s of SIGTERM")
            break
        node.start_process()

        def is_ready():
            return send_request(node.port, "GET", "/readyz", timeout=2).status == 200

        assert wait_until(is_ready, 30, 0.01), f"{node.name} is not ready after its restart"
    return restart_count


def check_shutdown():
    clusters = [Cluster(2, coordinator_flags=os.environ.get("COORDINATOR_FLAGS", "")) for _ in range(CLUSTER_COUNT)]
    deadline, hang_event = time.monotonic() + DURATION_SECONDS, threading.Event()
    counts = map_concurrently(lambda cluster: restart_replicas(cluster, deadline, hang_event), clusters)
    assert all(isinstance(count, int) for count in counts), counts
    return f"{'a' if hang_event.is_set() else 'no'} replica hung in {sum(counts)} restarts"


run_case(check_shutdown, 240)
