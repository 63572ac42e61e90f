#!/usr/bin/env python3
"""`dev` must name every session that its shutdown leaves unsaved.

Steps: 60 clients each write a counter to their own session about every 0.3 s, through a coordinator. Send SIGINT to
`dev`, and start it again. Do that ROUND_COUNT times.
Expected: each session that `dev` did not name is readable without a rollback, and has its last acknowledged write.
With --control the clients stop before the signal.
"""

import random
import sys
import threading
import time
from pathlib import Path
from urllib.parse import urlsplit

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import check_equal, run_case, send_request, start_task
from harness.operator_support import IS_CONTROL, DevCluster

SESSION_COUNT, ROUND_COUNT, MAX_WRITE_COUNT = 60, 5, 200


def create_api_caller(dev):
    description = dev.read_description()
    port, token = urlsplit(description["coordinators"][0]["url"]).port, description["api_token"]
    return lambda method, path, body=None: send_request(port, method, f"/v1/{path}", token, body)


def write_counters(call_api, session_id, stop_event):
    """Return the last acknowledged counter."""
    acknowledged = 0
    for counter in range(1, MAX_WRITE_COUNT):
        if stop_event.wait(random.uniform(0.1, 0.5)):
            break
        if call_api("PUT", f"sessions/{session_id}/guest/disk?offset=0", b"%08d" % counter).status == 200:
            acknowledged = counter
    return acknowledged


def run_round(dev, round_index):
    """Return the unnamed sessions that need a rollback, and those of them that lost an acknowledged write."""
    call_api, stop_event = create_api_caller(dev), threading.Event()
    session_ids = [f"r{round_index}-s{index:02}" for index in range(SESSION_COUNT)]
    # Each create and delete waits for the archived log, so they run concurrently.
    for create in [start_task(call_api, "POST", "sessions", {"id": session_id}) for session_id in session_ids]:
        assert create.result().status == 201, f"cannot create a session: {create.result()}"
    writers = {session_id: start_task(write_counters, call_api, session_id, stop_event) for session_id in session_ids}
    time.sleep(1.5)
    if IS_CONTROL:
        stop_event.set()
        time.sleep(0.5)
    assert dev.stop_process() == 0, f"dev failed: {dev.read_log()[-300:]}"
    stop_event.set()
    verdict = dev.read_log().splitlines()[-1]
    print(f"round {round_index}: {verdict}")
    dev.start_process()
    call_api, unsaved_ids, lost_writes = create_api_caller(dev), [], {}
    time.sleep(2)
    for session_id, writer in writers.items():
        session = call_api("GET", f"sessions/{session_id}").json
        if session_id not in verdict and session["rollback_required"]:
            unsaved_ids.append(session_id)
            call_api("POST", f"sessions/{session_id}/resume", {"allow_rollback": True, "epoch": session["epoch"]})
        if session_id not in verdict:
            response = call_api("GET", f"sessions/{session_id}/guest/disk?offset=0&length=8")
            assert response.status == 200, f"read of {session_id}: {response}"
            if (counter := int(response.body.strip(b"\0") or 0)) < writer.result():
                lost_writes[session_id] = f"read {counter}, acknowledged {writer.result()}"
    for delete in [start_task(call_api, "DELETE", f"sessions/{session_id}") for session_id in session_ids]:
        delete.result()
    return unsaved_ids, lost_writes


def check_named_sessions():
    dev = DevCluster()
    dev.start_process()
    unsaved_ids, lost_writes = [], {}
    for round_index in range(ROUND_COUNT):
        round_unsaved_ids, round_lost_writes = run_round(dev, round_index)
        unsaved_ids += round_unsaved_ids
        lost_writes |= round_lost_writes
    check_equal(unsaved_ids, [], "no unnamed session needs a rollback")
    check_equal(lost_writes, {}, "no unnamed session lost an acknowledged write")
    return f"unnamed sessions: {len(unsaved_ids)} need a rollback, {len(lost_writes)} lost an acknowledged write"


run_case(check_named_sessions)
