#!/usr/bin/env python3
"""The dashboard must not describe a cluster without its store, or a silent host, as healthy.

Steps: kill the store and resume a session, until the API reports a host with `store_unreachable`. Run `fleet status`.
Start the store again, pause a host's agent until it is `suspect`, select that host, and click Drain.
Expected: the page's visible text mentions the store, and `fleet status` does not exit with 0. The silent host is not
called healthy, and the page shows its pending drain. --control stops and pauses nothing.
"""

import re
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import check_that, run_case, start_task, wait_until
from harness.dashboard import DashboardCluster

IS_CONTROL = "--control" in sys.argv


def check_store_outage(cluster):
    cluster.create_idle_session("s", b"data")
    if not IS_CONTROL:
        cluster.store.stop_process()
        start_task(cluster.send_command, "s", "resume", {})
        is_detected = wait_until(lambda: b"store_unreachable" in cluster.call_api("GET", "overview").body, 20, 0.5)
        assert is_detected, "no host has the health store_unreachable after 20 s"
    is_shown = bool(cluster.wait_for_text("body", "store", 5))
    check_that(is_shown != IS_CONTROL, "the page mentions the store exactly in an outage", cluster.read_text("#legend"))
    exit_code = cluster.run_cli("fleet", "status").returncode
    check_that((exit_code == 0) == IS_CONTROL, "fleet status fails exactly in an outage", exit_code)
    if not IS_CONTROL:
        cluster.store.start_process()
    cluster.resume_session("s")


def check_silent_host(cluster):
    name = cluster.get_session("s")["host"]
    assert wait_until(lambda: cluster.get_host(name)["health"] == "healthy", 30), f"{name} is not healthy again"
    if not IS_CONTROL:
        cluster.hosts[name].process.send_signal(signal.SIGSTOP)
        assert cluster.wait_for_text("#legend", "1 suspect", 15), "the page shows no suspect host"
    cluster.select_host(name)
    details = cluster.read_text("#host-details")
    check_that(IS_CONTROL or not re.search(r"\bhealthy", details), "a silent host is not called healthy", details)
    cluster.click_element("#drain")
    is_shown = cluster.wait_for_text("#host-details", "drain", 5)
    check_that(is_shown, "the page shows the drain", cluster.read_text("#host-details"))


def check_fault_display():
    cluster = DashboardCluster(2, "--suspect-timeout 3s", "--cache-size 0")
    cluster.open_dashboard(cluster.coordinators[0])
    check_store_outage(cluster)
    check_silent_host(cluster)


run_case(check_fault_display)
