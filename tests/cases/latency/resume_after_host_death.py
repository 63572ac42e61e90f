#!/usr/bin/env python3
"""An idle session must resume promptly when its previous host has just died.

Steps: with default timeouts, evict 12 sessions from three hosts. Kill one host, so that its port refuses connections,
and resume the sessions that it ran.
Expected: each resume succeeds in under 1 s.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, map_concurrently, run_case


def check_resume_latency():
    cluster = Cluster(3)
    sessions = [cluster.create_session(f"s{index}", b"work") for index in range(12)]
    for session in sessions:
        cluster.evict_session(session["id"])
    time.sleep(1)
    dead_host = sessions[0]["host"]
    cluster.hosts[dead_host].crash_host()
    session_ids = [session["id"] for session in sessions if session["host"] == dead_host]
    responses = map_concurrently(lambda session_id: cluster.send_command(session_id, "resume", {}), session_ids)
    for session_id, response in zip(session_ids, responses, strict=False):
        check_that(response.status == 200 and response.elapsed < 1, f"{session_id} resumes in under 1 s", response)
    return f"slowest of {len(responses)} resumes: {max(response.elapsed for response in responses):.2f} s"


run_case(check_resume_latency)
