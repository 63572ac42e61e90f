#!/usr/bin/env python3
"""A fork within the documented limits must get its result through a router and in the CLI.

Steps: create a session with the largest network policy. Request 600 idle forks through a router, and 600 more with the
CLI from a coordinator. Each reply repeats the policy for each fork, and so exceeds 64 MiB.
Expected: the router answers 201, and the CLI exits with 0.
With --control each request is for 300 forks.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import check_that, run_case
from harness.region_support import IS_CONTROL, SMALL_SIZES, Region, create_largest_policy, describe_result

FORK_COUNT = 300 if IS_CONTROL else 600


def check_replies():
    region = Region(1)
    cell = region.cells[0]
    cell.create_idle_session("parent", b"data", network=create_largest_policy(), **SMALL_SIZES)
    ids = [f"routed-{index}" for index in range(FORK_COUNT)]
    response = region.call_api("POST", "sessions/parent/fork", {"ids": ids, "idle": True}, timeout=90)
    assert cell.get_session(ids[-1]).get("state") == "idle", f"the routed fork was not applied: {response}"
    check_that(response.status == 201, "the router returns the forks", response)

    ids = [f"direct-{index}" for index in range(FORK_COUNT)]
    result = cell.run_cli("session", "fork", "parent", *ids, "--idle", "--timeout", "40s")
    assert cell.get_session(ids[-1]).get("state") == "idle", f"the CLI's fork was not applied: {result.stderr}"
    check_that(result.returncode == 0, "the CLI prints the forks", describe_result(result))
    return f"{FORK_COUNT} forks were created twice: status {response.status}, exit code {result.returncode}"


run_case(check_replies, 300)
