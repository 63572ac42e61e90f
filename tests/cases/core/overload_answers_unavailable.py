#!/usr/bin/env python3
"""A coordinator must answer resumes beyond its limit with 429, not admit them and then fail others with 503.

Steps: evict 24 sessions, and give the store a latency of 300 ms. With --max-requests 8, send a resume of each to one
coordinator, 20 ms apart. No node fails. This is a wave of several times the default limit, scaled down.
Expected: each resume gets 200, or 429, which tells the client that nothing was applied.
--control keeps the default limit.
"""

import sys
import time
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_equal, run_case, start_task

IS_CONTROL = "--control" in sys.argv
SESSION_IDS = [f"s{index}" for index in range(24)]


def check_overload_statuses():
    cluster = Cluster(1, "" if IS_CONTROL else "--max-requests 8", "--cache-size 0", proxy_store=True)
    for session_id in SESSION_IDS:
        cluster.create_idle_session(session_id, b"data", memory_bytes=MIB, disk_bytes=MIB)
    cluster.hosts["host-1"].store_proxy.request_delay = 0.3
    tasks = []
    for session_id in SESSION_IDS:
        tasks.append(start_task(cluster.send_command, session_id, "resume", {}))
        time.sleep(0.02)
    responses = [task.result() for task in tasks]
    failures = [response for response in responses if response.status not in (200, 429)]
    check_equal(failures, [], "responses other than 200 and 429")
    return f"statuses: {dict(Counter(response.status for response in responses))}"


run_case(check_overload_statuses)
