#!/usr/bin/env python3
"""A duration with the unit `M` must be refused, like `5S`, or mean minutes.

Steps: start the coordinators with `--lease-duration 1M --host-lost-timeout 1M`. Save a session, kill its host and its
VM, and wait up to 90 s for the session to settle.
Expected: the coordinators refuse the value, or the session is no longer `active`.
Options: --control writes `1m`.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case
from harness.runner import BINARY

DURATION = "1m" if "--control" in sys.argv else "1M"


def check_duration():
    result = subprocess.run([BINARY, "coordinator", "--lease-duration", DURATION, "--help"], capture_output=True)
    if result.returncode == 2:
        return f"{DURATION} is refused"
    cluster = Cluster(2, coordinator_flags=f"--lease-duration {DURATION} --host-lost-timeout {DURATION}")
    host = cluster.hosts[cluster.create_session("s", b"data")["host"]]
    cluster.checkpoint_session("s")
    host.crash_host()
    cluster.wait_for_state("s", ["unreachable", "idle"], 90)
    state = cluster.get_session("s")["state"]
    check_that(state != "active", "the state 90 s after the host died", state)
    return f"state={state}, {host.name}: {cluster.get_host(host.name)['state']}"


run_case(check_duration)
