#!/usr/bin/env python3
"""Creates that wait for a failed store must not exclude ordinary resumes.

Steps: start 800 synthetic hosts, and make one session idle. Let the store fail each request. Send 40 batches of 256
creates to one replica, and resume the idle session there, which needs no store, like a cached one.
Expected: 200 (concepts.md, "Availability": while no replica can write to the store, "ordinary resumes" keep working;
configuration.md: "none can crowd out resumes").
With --control 4 batches are sent.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case
from harness.overload_support import IS_CONTROL, start_request, start_synthetic_hosts

BATCH_COUNT = 4 if IS_CONTROL else 40
BATCH_LENGTH = 256


def check_resume_during_outage():
    cluster = Cluster(0)
    replica = cluster.coordinators[0]
    start_synthetic_hosts(cluster)
    cluster.create_idle_session("idle", b"")
    time.sleep(2)  # A host's first VM waits until its lease is archived.

    cluster.set_store_profile(error_probability=1.0)
    connections = []
    for batch_index in range(BATCH_COUNT):
        items = [{"id": f"new-{batch_index}-{index}"} for index in range(BATCH_LENGTH)]
        connections.append(start_request(cluster, replica, "POST", "batch/create-sessions", {"items": items}))
        time.sleep(0.15)
    time.sleep(3)
    waiting_count = cluster.get_metrics(replica).get("sandplane_waiting_requests")
    response = cluster.call_api("POST", "sessions/idle/resume", {}, coordinator=replica)
    check_that(response.status == 200, f"the resume gives 200 beside {waiting_count:.0f} waiting requests", response)


run_case(check_resume_during_outage)
