#!/usr/bin/env python3
"""`bench` and `check` must exit with 1 if the cluster answers that saved sessions are dead.

Steps: run `bench` with 20 idle sessions, the default `client.audit_share`, and one return to each session. Before the
returns, remove the stored objects of every session but the first. Their resumes are refused, and the sessions are
`dead` with `snapshot_corrupt`. Then run `check` on the history.
--control sets `client.audit_share` to 1, with which the same loss is reported.
Expected: both exit with 1 (testing.md: "Every request is recorded and checked against the promises as it completes";
"The exit code is 1 if an answer is wrong, a promise is broken or the run fails"; rule `snapshot_corrupt`).
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case, start_task, wait_until
from harness.checks_support import IS_CONTROL, run_program, write_temporary_file

SESSION_COUNT = 20
WORKLOAD = f"""
version = 1
duration = "14s"

[client]
settle_timeout = "3s"
{"audit_share = 1.0" if IS_CONTROL else ""}

[[class]]
name = "coding"
session_count = {SESSION_COUNT}
sandbox = {{ memory_size = "4MiB", disk_size = "4MiB", resident_memory = "1MiB" }}
activity = {{ work_duration = "1s", request_interval = "500ms", wait_duration = "1h", cold_share = 1.0 }}
working_set = {{ size = "256KiB" }}

[[timeline]]
at = "4s"
action.return_burst = {{ count = {SESSION_COUNT}, spread = "1s" }}
"""


def list_sessions(cluster, state):
    return [session for session in cluster.call_api("GET", "sessions").json["sessions"] if session["state"] == state]


def test_lost_sessions():
    cluster = Cluster(host_count=3)
    history_path = cluster.directory / "history.jsonl"
    workload_path = write_temporary_file(WORKLOAD, ".toml")
    task = start_task(cluster.run_cli, "bench", "--workload", workload_path, "--history", history_path, "--json")
    assert wait_until(lambda: len(list_sessions(cluster, "idle")) == SESSION_COUNT, 60), "the setup did not end"
    session_ids = sorted((session["id"] for session in list_sessions(cluster, "idle")), key=lambda it: (len(it), it))
    for path in cluster.list_objects("sessions"):
        if f"{session_ids[0]}%2F" not in path.name:
            path.unlink()

    corrupt_ids = set()
    while not task.done():
        corrupt_ids |= {it["id"] for it in list_sessions(cluster, "dead") if it["dead_reason"] == "snapshot_corrupt"}
        wait_until(task.done, 0.3)
    assert corrupt_ids, "no session died"
    result = task.result()
    report = json.loads(result.stdout)
    refusal_count = history_path.read_text().count('"refused"')
    print(f"errors: {report.get('errors')}; check: {str(report['check'])[:300]}")
    check_that(result.returncode == 1, f"bench exits with 1 after {len(corrupt_ids)} deaths", result.returncode)
    check_code = run_program("check", history_path).returncode
    check_that(check_code == 1, f"check exits with 1 for a history with {refusal_count} refusals", check_code)
    return f"{len(corrupt_ids)} of {SESSION_COUNT} saved sessions died; bench: {result.returncode}, check: {check_code}"


# With pins, the hosts would resume every session from their caches.
run_case(test_lost_sessions, host_options=["read_back"])
