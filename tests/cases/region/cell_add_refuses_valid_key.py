#!/usr/bin/env python3
"""`cell add` gives only 503 to requests (cells.md: Adding a cell), never 401 to a valid key.

Steps: while `cell add` copies a template of 8 MiB at 4 MB/s, a tenant and its key are created through the router. Until
the command ends, the key lists its sessions, and repeats the create of an id that the new cell takes.
Expected: no 401, which no client repeats. With --control the key is created before `cell add`.
"""

import collections
import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, check_equal, map_concurrently, run_case
from harness.region_support import IS_CONTROL, SMALL_SIZES, Region, join_urls
from harness.runner import BINARY


def check_key_during_addition():
    region = Region(1)
    first, new_cluster = region.cluster, region.start_cluster()
    image_path = first.directory / "image"
    image_path.write_bytes(os.urandom(8 * MIB))
    first.build_template("base", "--disk-image", image_path)
    first.set_store_profile(upload_bandwidth=4_000_000)
    key = region.create_tenant("acme") if IS_CONTROL else None
    argv = [BINARY, "cell", "add", join_urls(new_cluster.coordinators), *first.store_arguments]
    argv += ["--coordinators", region.node.url, "--api-token-file", first.get_token_path("operator")]
    process = subprocess.Popen(list(map(str, argv)), stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    assert process.stderr.readline().startswith("Copying template"), "cell add has copied no template"
    key, deadline = key or region.create_tenant("acme"), time.monotonic() + 60

    def count_statuses(request):
        statuses = collections.Counter()
        while process.poll() is None and time.monotonic() < deadline:
            statuses[region.call_api(*request, token=key).status] += 1
        return statuses

    requests = [("GET", "sessions"), ("POST", "sessions", {"id": "cell2-a", **SMALL_SIZES})]
    for request, statuses in zip(requests, map_concurrently(count_statuses, requests), strict=True):
        check_equal(statuses[401], 0, f"401 among {dict(statuses)} for {request[0]} /v1/sessions")
    assert process.wait(60) == 0, process.stderr.read()


run_case(check_key_during_addition)
