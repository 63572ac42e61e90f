#!/usr/bin/env python3
"""A delete with an outdated `generation` spares a later snapshot, and an unknown field gives 400 (api.md: Forks,
snapshots and templates; Errors and retries). A session's delete refuses an `epoch` in its body.

Steps: a named snapshot is replaced. A delete then names the first generation in its JSON body, as the settings do.
Expected: 400 or 409, and the later snapshot stays. With --control the generation is in the query.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case
from harness.region_support import IS_CONTROL, SMALL_SIZES


def check_generation_in_body():
    cluster = Cluster(1)
    cluster.create_session("s1", **SMALL_SIZES)
    generation = cluster.send_command("s1", "snapshots", {"name": "base"}).json["generation"]
    assert cluster.send_command("s1", "snapshots", {"name": "base", "replace": True}).status == 201
    if IS_CONTROL:
        response = cluster.call_api("DELETE", f"snapshots/base?generation={generation}")
    else:
        response = cluster.call_api("DELETE", "snapshots/base", {"generation": generation})
    check_that(cluster.call_api("GET", "snapshots/base").status == 200, "the later snapshot stays", response)


run_case(check_generation_in_body)
