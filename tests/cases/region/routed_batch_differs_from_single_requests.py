#!/usr/bin/env python3
"""Each item of a batch has the result of its single request (api.md: Batches), also through a router (cells.md: Which
cell has a session).

Steps: a named snapshot is in cell 1. A session with an id of cell 2 is created from it, singly and in a batch. Then a
batch has a valid item for each cell, and one with an unknown field.
Expected: 421 both times, not 404 for a snapshot that exists. The second batch is refused as a whole, as by a
coordinator, or else both valid items succeed. With --control all ids are of cell 1.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import check_that, run_case
from harness.region_support import IS_CONTROL, SMALL_SIZES, Region


def check_routed_batches():
    region, prefix = Region(2), "cell1" if IS_CONTROL else "cell2"
    assert region.call_api("POST", "sessions", {"id": "cell1-parent", **SMALL_SIZES}).status == 201
    assert region.call_api("POST", "sessions/cell1-parent/snapshots", {"name": "base"}).status == 201
    single = region.call_api("POST", "sessions", {"id": f"{prefix}-single", "snapshot": "base"})
    batch = region.call_api("POST", "batch/create-sessions", {"items": [{"id": f"{prefix}-item", "snapshot": "base"}]})
    check_that(batch.json["results"][0]["status"] == single.status, f"the item has status {single.status}", batch)

    items = [{"id": "cell1-a", **SMALL_SIZES}, {"id": f"{prefix}-b", **SMALL_SIZES}, {"id": f"{prefix}-c", "size": 1}]
    response = region.call_api("POST", "batch/create-sessions", {"items": items})
    statuses = [result["status"] for result in response.json.get("results", [])]
    check_that(response.status == 400 or statuses == [201, 201, 400], "no valid item gets another's error", statuses)


run_case(check_routed_batches)
