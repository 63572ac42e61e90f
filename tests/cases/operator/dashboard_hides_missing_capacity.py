#!/usr/bin/env python3
"""The dashboard and `fleet status` must show that no session can start, and how long a resume waited for a host.

Steps: drain both hosts, resume an idle session with the CLI, and undrain a host 12 s later.
Expected: meanwhile the page has an error and `fleet status` exits with 1. Afterwards the longest resume and the
history's row have most of the client's time, and `fleet status` exits with 0.
With --control one host stays ready.
"""

import re
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, check_equal, check_that, run_case, start_task
from harness.dashboard import DashboardCluster

IS_CONTROL = "--control" in sys.argv
WAIT_SECONDS = 12


def read_millis(text: str) -> int:
    return int(re.findall(r"([\d,]+) ms", text)[-1].replace(",", ""))


def check_capacity() -> str:
    cluster = DashboardCluster(2)
    cluster.create_idle_session("s1", b"data", memory_bytes=4 * MIB, disk_bytes=4 * MIB)
    cluster.open_dashboard(cluster.coordinators[0])
    for name in ["host-1"] if IS_CONTROL else cluster.hosts:
        cluster.set_draining(name, True)
    resume_task = start_task(cluster.run_cli, "session", "resume", "s1", "--timeout", "60s")
    time.sleep(WAIT_SECONDS)
    errors = cluster.read_text("#problems .error")
    for text in ("no session can start", "1 to resume"):
        check_equal(text in errors, not IS_CONTROL, f"whether the page says {text!r}")
    check_equal(cluster.run_cli("fleet", "status").returncode, int(not IS_CONTROL), "the exit code of fleet status")
    cluster.set_draining("host-1", False)
    assert resume_task.result().returncode == 0, resume_task.result().stderr
    cluster.submit_input("#session-id", "s1")
    assert cluster.wait_for_text("#history", "active after") and cluster.wait_for_text("#resumes .max", "ms")
    shown_millis = [read_millis(cluster.read_text(selector)) for selector in ("#resumes .max", "#history")]
    check_that(IS_CONTROL or min(shown_millis) > 500 * WAIT_SECONDS, "the times include the wait", shown_millis)
    check_equal(cluster.run_cli("fleet", "status").returncode, 0, "the exit code of fleet status afterwards")
    return f"the resume is shown as {shown_millis} ms"


run_case(check_capacity)
