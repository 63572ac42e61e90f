#!/usr/bin/env python3
"""Lists of idle sessions must not delay resumes and /readyz, however many deleted records a cell has.

Steps: create and delete 150,000 sessions, as many as three deletes a second leave behind. Send 1,000 requests for
`GET /v1/sessions?state=idle&limit=10` to one replica. Meanwhile resume an active session and get /readyz there.
Expected: each answers within 2 s (configuration.md: "Each class has its own [limit], so none can crowd out resumes.
Heartbeats, reports, Raft messages, /readyz and /metrics are exempt").
With --control the sessions are not deleted.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case, send_request, start_task
from harness.overload_support import IS_CONTROL, SMALL_VM, create_idle_forks, delete_sessions, start_request

LIST_COUNT = 1000
LIST_PATH = "sessions?state=idle&limit=10"
MAX_SECONDS = 2


def measure_longest_request(send, is_finished):
    responses = [send()]
    while not is_finished() and len(responses) < 1000:
        time.sleep(0.1)
        responses.append(send())
    return max(responses, key=lambda response: (response.status != 200, response.elapsed))


def check_resumes_during_lists():
    cluster = Cluster(1)
    replica = cluster.coordinators[0]
    cluster.create_session("active", b"data", **SMALL_VM)
    ids = create_idle_forks(cluster, 150_000)
    if not IS_CONTROL:
        delete_sessions(cluster, ids)
    print(f"one list takes {cluster.call_api('GET', LIST_PATH).elapsed:.3f} s")

    def send_lists():
        time.sleep(0.5)
        connections = [start_request(cluster, replica, "GET", LIST_PATH) for _ in range(LIST_COUNT)]
        return {connection.recv(12)[9:].decode() for connection in connections}

    lists = start_task(send_lists)
    tasks = {
        name: start_task(measure_longest_request, send, lists.done)
        for name, send in (
            ("resume", lambda: cluster.call_api("POST", "sessions/active/resume", {}, 60, replica)),
            ("/readyz", lambda: send_request(replica.port, "GET", "/readyz", timeout=60)),
        )
    }
    print(f"statuses of the lists: {lists.result()}")
    for name, task in tasks.items():
        response = task.result()
        is_prompt = response.status == 200 and response.elapsed < MAX_SECONDS
        check_that(is_prompt, f"each {name} gives 200 within {MAX_SECONDS} s", response)


run_case(check_resumes_during_lists, timeout=300)
