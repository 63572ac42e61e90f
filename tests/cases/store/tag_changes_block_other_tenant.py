#!/usr/bin/env python3
"""One tenant's requests must not make another's fail (deploy.md#names-and-isolation).

Steps: the tenant `busy` moves a tag of its private template ten times a second. The tenant `quiet`, whose link to the
coordinators has a delay of 150 ms, runs `template delete` for its own template.
Expected: the command exits with 0. With --control `busy` sends nothing.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, Proxy, check_equal, run_case, send_request, start_task
from harness.runner import BINARY
from harness.store_support import IS_CONTROL, build_small_template, create_tenant


def move_tags(port, key, max_seconds):
    deadline, is_tagged = time.monotonic() + max_seconds, False
    while time.monotonic() < deadline:
        listing, is_tagged = send_request(port, "GET", "/v1/templates", key).json, not is_tagged
        tags = {"latest": listing["templates"][0]["upload_id"] if is_tagged else None}
        send_request(port, "POST", "/v1/templates/tools/tags", key, {"tags": tags, "generation": listing["generation"]})
        time.sleep(0.1)


def check_delete():
    cluster = Cluster(1)
    keys = {name: create_tenant(cluster.call_api, name) for name in ("busy", "quiet")}
    for name in keys:
        build_small_template(cluster, "tools", name.encode(), "--tenant", name)
    start_task(move_tags, cluster.coordinators[0].port, keys["busy"], 0 if IS_CONTROL else 60)
    proxy = Proxy(cluster.coordinators[0].port)
    proxy.request_delay = 0.15
    argv, variables = (
        [BINARY, "template", "delete", "tools", "--coordinators", proxy.url],
        {"SANDPLANE_API_TOKEN": keys["quiet"]},
    )
    result = subprocess.run(argv, capture_output=True, text=True, timeout=60, env=os.environ | variables)
    check_equal(result.returncode, 0, "the exit code of template delete")
    return f"exit code {result.returncode}: {result.stderr.strip()[:200]}"


run_case(check_delete)
