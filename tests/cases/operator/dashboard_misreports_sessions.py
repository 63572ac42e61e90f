#!/usr/bin/env python3
"""The dashboard's session views must be current, must raise no false alarm, and must end with the sign-out.

Steps: show a session's history, and evict the session. Ask for the histories of the ids `.` and `..`. Delete a session.
Sign out, and enter a wrong token that has typographic quotes.
Expected: the open history shows `idle`; both ids are called invalid; the red count of dead sessions stays 0; and the
page shows the form and no data. --control shows the history again, asks for the id `-`, deletes nothing, and waits for
the refusal of a wrong token without quotes.
"""

import re
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import check_equal, check_that, run_case
from harness.dashboard import DashboardCluster

IS_CONTROL = "--control" in sys.argv


def check_session_views():
    cluster = DashboardCluster(1)
    cluster.create_session("s", b"data")
    cluster.create_session("other")
    cluster.open_dashboard(cluster.coordinators[0])
    cluster.submit_input("#session-id", "s")
    assert cluster.wait_for_text("#history", "active"), "the page shows no history"
    cluster.evict_session("s")
    if IS_CONTROL:
        cluster.submit_input("#session-id", "s")
    check_that(cluster.wait_for_text("#history", "idle", 6), "the history is current", cluster.read_text("#history"))

    for session_id in ["-"] if IS_CONTROL else [".", ".."]:
        cluster.submit_input("#session-id", session_id)
        time.sleep(1)
        message = cluster.read_text("#history-error")
        check_that(re.search("(?i)invalid|must|expected", message), f"the id {session_id!r} is called invalid", message)

    if not IS_CONTROL:
        assert cluster.call_api("DELETE", "sessions/other").status == 204, "the delete failed"
        assert cluster.wait_for_text("#sessions .active", "0"), "the page still counts the deleted session as active"
    check_equal(cluster.read_text("#sessions .dead b"), "0", "the count of dead sessions")

    cluster.click_element("#sign-out")
    cluster.submit_input("#token", "wrong-token" if IS_CONTROL else "\u201cwrong-token\u201d")
    time.sleep(3)
    check_equal(cluster.read_text("#sessions"), "", "the figures after a wrong token")


run_case(check_session_views)
