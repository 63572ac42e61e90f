#!/usr/bin/env python3
"""A host that cannot reach the store must not delay resumes that other hosts can serve.

Steps: evict nine sessions. Block all data between the store and the least loaded of three hosts, whose heartbeats
continue. Wait 10 s, then resume the sessions in three batches, with a client timeout of 15 s.
Expected: each resume succeeds in under 3 s.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, map_concurrently, run_case


def check_resume_latency():
    cluster = Cluster(3, proxy_store=True)
    session_ids = [f"idle-{index}" for index in range(9)]
    with cluster.exclude_host("host-3"):
        for session_id in session_ids:
            cluster.create_idle_session(session_id, b"work")
        for index in range(44):
            cluster.create_session(f"active-{index}")
    cluster.hosts["host-3"].store_proxy.is_blocked = True
    time.sleep(10)
    responses = []
    for start in (0, 3, 6):
        batch = session_ids[start : start + 3]
        responses += map_concurrently(lambda name: cluster.send_command(name, "resume", {}, timeout=15), batch)
    for session_id, response in zip(session_ids, responses, strict=False):
        check_that(response.status == 200 and response.elapsed < 3, f"{session_id} resumes in under 3 s", response)
    failure_count = sum(response.status != 200 for response in responses)
    slowest_seconds = max(response.elapsed for response in responses)
    return f"slowest of 9 resumes: {slowest_seconds:.2f} s; {failure_count} failed or timed out"


run_case(check_resume_latency, host_options=["no_peer_reads"])
