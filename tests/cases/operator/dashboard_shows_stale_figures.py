#!/usr/bin/env python3
"""The dashboard must say when its figures are old or incomplete.

Steps: resume three sessions through the leader, kill it, and open another replica's page. Pause that replica for 8 s,
which is four refresh intervals.
Expected: the page counts three resumes, or says that the figures are incomplete. During the pause it shows an alert, or
the age of its figures. --control kills and pauses nothing.
"""

import re
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import check_that, run_case
from harness.dashboard import DashboardCluster

IS_CONTROL = "--control" in sys.argv
RESUME_SECTION = "section:has(#resumes)"


def check_figure_age():
    cluster = DashboardCluster(1)
    leader = cluster.get_leader()
    for session_id in ("a", "b", "c"):
        cluster.create_idle_session(session_id, b"data")
        assert cluster.send_command(session_id, "resume", {}, coordinator=leader).status == 200, "a resume failed"
    follower = next(node for node in cluster.coordinators if node is not leader)
    if not IS_CONTROL:
        leader.stop_process()
    cluster.open_dashboard(follower)
    text = cluster.read_text(RESUME_SECTION)
    check_that(
        re.search("3 count|incomplete|partial|since", text), "the resumes are counted or marked incomplete", text
    )
    if not IS_CONTROL:
        follower.process.send_signal(signal.SIGSTOP)
    time.sleep(8)
    warning = cluster.read_text("[role=alert]") or re.search(r"\b(ago|old|stale)\b", cluster.read_text("body"))
    check_that(IS_CONTROL or warning, "the page marks its figures as old", cluster.read_text("#replicas"))


run_case(check_figure_age)
