#!/usr/bin/env python3
"""SandplaneStoreErrors must become pending when no request to the store gets an answer.

Steps: evict four sessions. Block all data between the host and the store, as a firewall that drops packets does, and
keep resuming the sessions. Prometheus evaluates the shipped rules for 110 s. --control stops the store instead, so
that connections are refused.
Needs `prometheus` in PATH, or PROMETHEUS_BIN. ALERT_RULES defaults to deploy/alerts.yml.
Expected: the alert ("More than 5% of the store requests fail") is pending at the end.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, start_task
from harness.operator_support import IS_CONTROL
from harness.prometheus import start_prometheus

OBSERVATION_SECONDS = 110


def check_store_alert():
    cluster = Cluster(1, host_flags="--cache-size 0", proxy_store=True)
    host, session_ids = cluster.hosts["host-1"], [f"s{index}" for index in range(4)]
    for session_id in session_ids:
        cluster.create_idle_session(session_id, b"data", memory_bytes=MIB, disk_bytes=MIB)
    if IS_CONTROL:
        cluster.store.stop_process()
        host.store_proxy.listener.shutdown(2)
    else:
        host.store_proxy.is_blocked = True
    run_query, deadline, statuses = start_prometheus(cluster), time.monotonic() + OBSERVATION_SECONDS, []

    def send_resumes(session_id):
        while time.monotonic() < deadline:
            statuses.append(cluster.send_command(session_id, "resume", {}, timeout=OBSERVATION_SECONDS).status)
            time.sleep(1)

    for session_id in session_ids:
        start_task(send_resumes, session_id)
    time.sleep(OBSERVATION_SECONDS)
    assert 200 not in statuses, "a resume succeeded without the store"
    assert run_query("sum(up)")[0]["value"][1] == "4", "Prometheus does not scrape all 4 nodes"

    def get_increase(name):
        return float(run_query(f"increase(sandplane_host_{name}_total[5m])")[0]["value"][1])

    requests, hedges, retries = map(get_increase, ("store_requests", "hedged_reads", "store_retries"))
    alerts = sorted(result["metric"]["alertname"] for result in run_query("ALERTS"))
    figure = f"{retries:.0f} retries of {requests:.0f} requests ({hedges:.0f} hedges), none answered; alerts: {alerts}"
    check_that("SandplaneStoreErrors" in alerts, "SandplaneStoreErrors is pending", figure)
    return figure


run_case(check_store_alert)
