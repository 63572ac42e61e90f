#!/usr/bin/env python3
"""Resumes that wait for one session's rollback hint must not exclude the resumes of other sessions.

Steps: start the replicas with --max-requests 16. Kill the VM of a saved session, delay each PUT by 60 s and accept the
rollback. Send 30 more resumes of that session to one replica. Resume an active and an idle session there.
Expected: both get 200 (runbook.md, "Overload"; concepts.md, "The store is down or slow").
With --control the 30 resumes wait for the rollback's restore instead, because its host is paused.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case, send_signal, start_task, wait_until
from harness.operator_support import IS_CONTROL

DUPLICATE_COUNT = 30


def check_other_sessions():
    cluster = Cluster(2, "--max-requests 16")
    host = cluster.hosts["host-1"]
    with cluster.exclude_host(host.name):
        cluster.create_session("active", b"data")
    for session_id in ("idle", "s1"):
        cluster.create_idle_session(session_id, b"saved")
    cluster.write_disk(cluster.resume_session("s1", host=host.name), b"dirty")
    for pid in host.list_vms():
        send_signal(pid, signal.SIGKILL)
    assert wait_until(lambda: cluster.get_session("s1")["rollback_required"], 20), "s1 requires no rollback"

    cluster.set_store_profile(put_latency="60s")
    if IS_CONTROL:
        host.process.send_signal(signal.SIGSTOP)
    body = {"allow_rollback": True, "epoch": cluster.get_session("s1")["epoch"], "host": host.name}
    start_task(cluster.send_command, "s1", "resume", body)
    assert cluster.wait_for_state("s1", ["resuming" if IS_CONTROL else "active"], 20), cluster.get_session("s1")
    for _ in range(DUPLICATE_COUNT):
        start_task(cluster.send_command, "s1", "resume", {"host": host.name})
        time.sleep(0.1)

    active_response = cluster.send_command("active", "resume", {})
    idle_response = cluster.send_command("idle", "resume", {"host": "host-2"})
    check_equal(active_response.status, 200, "the status of the active session's resume")
    check_equal(idle_response.status, 200, "the status of the idle session's resume")
    return f"statuses {active_response.status} and {idle_response.status} {active_response.json.get('message', '')}"


run_case(check_other_sessions)
