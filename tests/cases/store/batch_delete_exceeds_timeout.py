#!/usr/bin/env python3
"""`batch delete` should end within its --timeout, and call an outcome unknown only if it is (api.md#rust-client).

Steps: in a region of two cells, stop two replicas of cell 2. With --timeout 15s, delete one session of each cell and an
id of cell 1 that does not exist.
Expected: the command ends within 15 s and MARGIN_SECONDS, and reports the missing id as not found.
With --control cell 2 keeps its quorum.
"""

import json
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case, send_request
from harness.store_support import IS_CONTROL, SMALL_SIZES, start_region

TIMEOUT_SECONDS, MARGIN_SECONDS = 15, 3


def check_batch():
    first = Cluster(1)
    second = Cluster(1, first_cell=first)
    router = start_region(first, second)
    for session_id in ("cell1-a", "cell2-a"):
        body = {"id": session_id, **SMALL_SIZES}
        assert send_request(router.port, "POST", "/v1/sessions", first.tokens["client"], body).status == 201
    for node in [] if IS_CONTROL else second.coordinators[:2]:
        node.stop_process()
    start_time = time.monotonic()
    arguments = ["cell1-a", "cell2-a", "cell1-missing", "--json", "--timeout", f"{TIMEOUT_SECONDS}s"]
    result = first.run_cli("batch", "delete", *arguments, coordinators=[router])
    seconds, error = time.monotonic() - start_time, json.loads(result.stdout)["results"][2]["error"]
    check_that(seconds <= TIMEOUT_SECONDS + MARGIN_SECONDS, "the command ends in time", f"{seconds:.0f} s")
    check_that(error["code"] == "not_found" and "unknown" not in error["message"], "the id is not found", error)
    return f"{seconds:.0f} s; {error}"


run_case(check_batch)
