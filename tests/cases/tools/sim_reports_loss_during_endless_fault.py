#!/usr/bin/env python3
"""`sim` must not report a broken promise for the documented result of a fault that never heals.

Steps: run a scenario in which one host is partitioned without `duration` ("the fault never heals"). After
`host_lost_timeout` its sessions are idle with `rollback_required`, as documented.
--control uses `power_loss` without `duration`.
Expected: the run passes, or the file is refused (testing.md: the settling limit adds "`host_lost_timeout` if a host
never returns"; "The simulator injects every fault kind of the timeline").
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import check_equal, run_case
from harness.checks_support import IS_CONTROL, SMALL_SCENARIO, run_program, write_temporary_file


def test_endless_faults():
    for kind in ["power_loss"] if IS_CONTROL else ["partition", "pause", "kill"]:
        fault = f'[[timeline]]\nat = "5s"\naction.fault = {{ kind = "{kind}", target = "host" }}\n'
        path = write_temporary_file(SMALL_SCENARIO + fault, ".toml")
        result = run_program("sim", "--scenario", path, "--seed", 1, "--json")
        violations = json.loads(result.stdout)["violations"] if result.stdout else []
        check_equal(
            [f"{it['invariant']} {it['rule']}" for it in violations], [], f"an endless {kind} breaks no promise"
        )


run_case(test_endless_faults)
