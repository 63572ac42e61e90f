#!/usr/bin/env python3
"""The dashboard must not present a presumed, partial or unknown figure as a fact.

Steps: migrate a session that was saved 20 s ago. Checkpoint it 105 times. Kill all coordinators, and start one.
Expected: no unsaved write after the migration, a note on the history, and unknown counts without `no_live_host`.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, check_that, run_case
from harness.dashboard import DashboardCluster


def check_figures() -> None:
    cluster = DashboardCluster(2)
    cluster.create_session("s1", b"data", memory_bytes=4 * MIB, disk_bytes=4 * MIB, max_unsaved_age_seconds=600)
    cluster.checkpoint_session("s1")
    cluster.open_dashboard(cluster.coordinators[0])
    time.sleep(20)
    assert cluster.run_cli("session", "migrate", "s1").returncode == 0
    assert cluster.wait_for_text("#saves .migrated", "1", 20)
    age = cluster.read_text("#saves .oldest b")
    check_that(not age.endswith(" s"), "a saved session has no unsaved write", age)

    session = cluster.get_session("s1")
    for index in range(105):
        cluster.write_disk(session, b"%d" % index)
        cluster.checkpoint_session("s1")
    cluster.submit_input("#session-id", "s1")
    check_that(cluster.wait_for_text("main", "no longer retained"), "the history has a note")

    for node in cluster.coordinators:
        node.stop_process()
    cluster.coordinators[0].start_process()
    assert cluster.wait_for_text("#problems", "no quorum", 30), "the page does not report the quorum"
    count, problems = cluster.read_text("#sessions .active b"), cluster.read_text("#problems")
    check_that(count == "unknown" and "heartbeats" not in problems, "the counts are unknown", (count, problems))
    check_that("Sessions: unknown" in cluster.run_cli("fleet", "status").stdout, "fleet status has no counts")


run_case(check_figures)
