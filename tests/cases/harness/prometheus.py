"""Prometheus with the shipped alert rules. Needs `prometheus` in PATH, or PROMETHEUS_BIN."""

import json
import os
import subprocess
from pathlib import Path
from urllib.parse import quote

from .network import allocate_port, send_request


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
