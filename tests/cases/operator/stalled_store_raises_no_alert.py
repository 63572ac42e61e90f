#!/usr/bin/env python3
"""SandplaneStoreErrors must become pending when no request to the store gets an answer.

Steps: evict four sessions. Block all data between the host and the store, as a firewall that drops packets does, and
keep resuming the sessions. Prometheus evaluates the shipped rules for 110 s. --control stops the store instead, so
that connections are refused.
Needs `prometheus` in PATH, or PROMETHEUS_BIN. ALERT_RULES defaults to deploy/alerts.yml.
Expected: the alert ("More than 5% of the store requests fail") is pending at the end.
"""

import json
import os
import subprocess
import sys
import time
from pathlib import Path
from urllib.parse import quote

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, send_request, start_task
from harness.network import allocate_port
from harness.operator_support import IS_CONTROL

OBSERVATION_SECONDS = 110


def start_prometheus(cluster):
    """Return a function that evaluates a query."""
    rules_path = Path(os.environ.get("ALERT_RULES", "deploy/alerts.yml")).resolve()
    assert rules_path.is_file(), f"ALERT_RULES={rules_path} is not a file"
    jobs = {"sandplane-coordinator": cluster.coordinators, "sandplane-host": cluster.hosts.values()}
    authorization = {"credentials_file": str(cluster.get_token_path("metrics"))}

    def list_targets(nodes):
        return [{"targets": [f"127.0.0.1:{node.port}" for node in nodes]}]

    scrapes = [
        {"job_name": job, "authorization": authorization, "static_configs": list_targets(jobs[job])} for job in jobs
    ]
    intervals = {"scrape_interval": "5s", "evaluation_interval": "5s"}
    config_path, port = cluster.directory / "prometheus.yml", allocate_port()
    config_path.write_text(
        json.dumps({"global": intervals, "rule_files": [str(rules_path)], "scrape_configs": scrapes})
    )
    argv = [os.environ.get("PROMETHEUS_BIN", "prometheus"), f"--config.file={config_path}"]
    argv += [f"--storage.tsdb.path={cluster.directory}/tsdb", f"--web.listen-address=127.0.0.1:{port}"]
    subprocess.Popen(argv, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    return lambda query: send_request(port, "GET", f"/api/v1/query?query={quote(query)}").json["data"]["result"]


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
