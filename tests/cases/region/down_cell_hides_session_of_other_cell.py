#!/usr/bin/env python3
"""The loss of one quorum stops only that cell's sessions (cells.md), and an id `cellN-...` is in cell N only if that
existed at the create (cells.md: Which cell has a session).

Steps: session `cell2-a` is created in a region of one cell. Cell 2 is added, and its replicas are killed.
Expected: the session, which is in cell 1, answers. With --control its id is `a`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import check_that, run_case, wait_until
from harness.region_support import IS_CONTROL, SMALL_SIZES, Region


def check_session_of_healthy_cell():
    region, session_id = Region(1), "a" if IS_CONTROL else "cell2-a"
    assert region.call_api("POST", "sessions", {"id": session_id, **SMALL_SIZES}).status == 201
    assert region.add_cell(region.start_cluster()).returncode == 0
    assert wait_until(lambda: region.call_api("GET", "cluster", cell=2).status == 200, 5), "the router lacks cell 2"
    region.stop_cell(2)
    assert region.call_api("GET", f"sessions/{session_id}", cell=1).status == 200
    wait_until(lambda: region.call_api("GET", f"sessions/{session_id}").status == 200, 15, 0.5)
    response = region.call_api("GET", f"sessions/{session_id}")
    check_that(response.status == 200, "the router serves the session of cell 1", response)


run_case(check_session_of_healthy_cell)
