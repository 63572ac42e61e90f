#!/usr/bin/env python3
"""An alert must stay pending or firing when a silent host turns `lost` and its session dies.

Steps: crash a host with a session that was never saved. Prometheus evaluates the shipped rules. Wait until the host is
`lost`, and then for three evaluations. Needs `prometheus` in PATH, or PROMETHEUS_BIN.
Expected: at least one alert is pending or firing. --control keeps the host `expired`, with a long --host-lost-timeout.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, capture_result, check_that, run_case, wait_until
from harness.prometheus import start_prometheus

IS_CONTROL = "--control" in sys.argv


def check_lost_host_alerts():
    timeouts = f"--suspect-timeout 3s --lease-duration 6s --host-lost-timeout {'10m' if IS_CONTROL else '25s'}"
    cluster = Cluster(2, timeouts)
    run_query = start_prometheus(cluster)
    host = cluster.hosts[cluster.create_session("s", b"data")["host"]]

    def list_alerts():
        return sorted({result["metric"]["alertname"] for result in run_query("ALERTS")})

    assert wait_until(lambda: capture_result(list_alerts) == [] and run_query("up"), 20), "Prometheus does not scrape"
    host.crash_host()
    assert wait_until(lambda: "SandplaneHostsSilent" in list_alerts(), 25, 0.5), "no alert for the silent host"
    expected_state = "expired" if IS_CONTROL else "lost"
    assert wait_until(lambda: cluster.get_host(host.name)["state"] == expected_state, 40), f"not {expected_state}"
    time.sleep(15)
    alerts = list_alerts()
    check_that(alerts, "an alert is pending or firing", alerts)
    return f"the host is {expected_state} and its session {cluster.get_session('s')['state']}; alerts: {alerts}"


run_case(check_lost_host_alerts)
