#!/usr/bin/env python3
"""A roll that stops at its first host must leave the state file in which that host can be skipped.

Steps: stop the agent of host-1 for good and wait until it is lost. Run step 4 of the changelog's upgrade, `fleet roll
--no-restart -- true`. Set the host's step to "done" in the state file, as its message and docs/runbook.md say, and
repeat the command line.
Expected: the file exists, and the second run exits with 0.
With --control the lost host is host-2, whose turn is not the first.
"""

import json
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, check_equal, check_that, run_case, wait_until
from harness.runner import BINARY


def check_roll():
    cluster = Cluster(2, SHORT_LEASE_FLAGS)
    name, state_path = "host-2" if "--control" in sys.argv else "host-1", cluster.directory / "roll.json"
    cluster.hosts[name].stop_process()
    assert wait_until(lambda: cluster.get_host(name)["state"] == "lost", 30), f"{name} is not lost"
    argv = [BINARY, "fleet", "roll", "--coordinators", ",".join(node.url for node in cluster.coordinators)]
    argv += ["--api-token-file", cluster.get_token_path("operator"), "--state-file", state_path]
    argv += ["--no-restart", "--", "true"]
    result = subprocess.run(argv, capture_output=True, text=True, timeout=60)
    assert "skip it in the state file" in result.stderr, f"the first roll: {result.stderr}"
    if not check_that(state_path.exists(), "the state file exists"):
        return "the message names a state file that does not exist"
    state = json.loads(state_path.read_text())
    state["hosts"][name] = {"step": "done"}
    state_path.write_text(json.dumps(state))
    check_equal(subprocess.run(argv, capture_output=True, timeout=60).returncode, 0, "the repeated roll")


run_case(check_roll)
