#!/usr/bin/env python3
"""Resumes of an active session must not delay its checkpoints beyond `max_unsaved_age`.

Promise: each write of a sandbox in use is saved within `max_unsaved_age`, unless an upload takes over half of it
(docs/storage.md, Maximum unsaved age).
Steps: no node has a fault. A Linux guest has 8 GiB of memory and a `max_unsaved_age` of 4 s. Four clients resume the
active session without a pause. Eight times, right after a new snapshot is shown, upload a file, and wait for the next.
Expected: each next snapshot is shown within 4 s of the upload's response.
With --control the clients read the session instead.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import QemuCluster, check_that, run_case, start_task, wait_until

MAX_UNSAVED_SECONDS = 4


def send_requests(cluster, leader):
    request = ("GET", "sessions/s1") if "--control" in sys.argv else ("POST", "sessions/s1/resume", {})
    while leader.is_running():
        cluster.call_api(*request, coordinator=leader)


def wait_for_next_snapshot(cluster):
    previous_id = cluster.get_session("s1")["saved_snapshot"]["id"]
    is_saved = wait_until(lambda: cluster.get_session("s1")["saved_snapshot"]["id"] != previous_id, 60, 0.05)
    assert is_saved, "no snapshot within 60 s"


def check_unsaved_age():
    cluster = QemuCluster(1, memory="8GiB")
    session = cluster.create_session("s1", template="base", max_unsaved_age_seconds=MAX_UNSAVED_SECONDS)
    cluster.checkpoint_session("s1")
    leader, ages = cluster.get_leader(), []
    for _ in range(4):
        start_task(send_requests, cluster, leader)
    for index in range(8):
        headers = {"Content-Type": "application/octet-stream"}
        response = cluster.start_guest_post(session["binding"], f"files?path=/tmp/{index}", b"x", headers).getresponse()
        assert response.status == 200, f"the upload: {response.status} {response.read()}"
        start_time = time.monotonic()
        wait_for_next_snapshot(cluster)
        ages.append(round(time.monotonic() - start_time, 1))
    check_that(max(ages) <= MAX_UNSAVED_SECONDS, f"each write is saved within {MAX_UNSAVED_SECONDS} s", ages)
    overflow_count = cluster.hosts["host-1"].log_path.read_text().count("queued commands")
    return f"unsaved_seconds={ages} command_queue_overflows={overflow_count}"


run_case(check_unsaved_age, timeout=400)
