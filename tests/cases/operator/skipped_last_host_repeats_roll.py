#!/usr/bin/env python3
"""Skipping the last unfinished host of a roll must end the roll, not start another.

Steps: roll three hosts with a command that fails on host-3. As runbook.md says ("To skip a host, set its `step` to
`done` in the state file"), mark host-3 as done, and repeat the command line.
Expected: the repeat runs the command on no host that the roll has finished or skipped.
With --control the command fails on host-2, and that host is skipped, so one host is left.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case
from harness.operator_support import IS_CONTROL, spawn_cli

FAILING_HOST = "host-2" if IS_CONTROL else "host-3"
COMMAND = ["sh", "-c", f'echo "$ROLL_HOST" >> rolled; [ "$ROLL_HOST" != {FAILING_HOST} ]']


def check_skipped_host():
    cluster = Cluster(3)
    roll = spawn_cli(cluster, "roll-1.txt", "fleet", "roll", "--no-restart", command=COMMAND)
    assert roll.wait(60) == 1, roll.read_log()
    state_path = cluster.directory / "sandplane-roll.json"
    state = json.loads(state_path.read_text())
    state["hosts"][FAILING_HOST] = {"step": "done"}
    state_path.write_text(json.dumps(state))
    roll = spawn_cli(cluster, "roll-2.txt", "fleet", "roll", "--no-restart", command=COMMAND)
    print(f"the repeat exited with {roll.wait(60)}:\n{roll.read_log()}")
    hosts = (cluster.directory / "rolled").read_text().split()
    check_equal(hosts, list(cluster.hosts), "hosts on which the command ran")
    return f"the command ran {len(hosts)} times on 3 hosts"


run_case(check_skipped_host)
