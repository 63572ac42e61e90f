#!/usr/bin/env python3
"""A cluster that gets almost no CPU time must give no wrong answer, lose no write or session, and not crash.

Steps: run `chaos --seed 814` for 3 minutes at nice 14, on four cores with 16 busy loops. --control omits the loops.
Expected: no violation of a rule without a deadline. starved_cluster_misses_time_bounds checks the others.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import check_equal, check_that, run_case
from harness.starvation import StartupError, describe_report, run_starved_chaos

# Each has a deadline of the runner.
TIMED_RULES = ("node_not_ready", "not_settled", "nothing_verified", "not_deleted", "vm_leaked", "object_leaked")
MAX_RUN_COUNT = 3


def check_safety():
    # A run that misses a deadline ends there, possibly before any answer. The violations of every run count.
    for _ in range(MAX_RUN_COUNT):
        try:
            report = run_starved_chaos(core_group=0)
        except StartupError as error:
            # This is node_not_ready before the first round.
            check_that("is not ready after" in str(error), "only a deadline ends the start", str(error))
            continue
        violations = [it for it in report["history"]["violations"] if it["rule"] not in TIMED_RULES]
        check_equal(violations, [], "the history has no violation")
        rule = report["failure"] and report["failure"].partition(":")[0]
        check_that(
            rule in (None, "history", *TIMED_RULES),
            "no session is lost, and no node exits or panics",
            report["failure"],
        )
        if report["history"]["verified_answer_count"] > 0:
            return describe_report(report)
    raise AssertionError(f"{MAX_RUN_COUNT} runs verified no answer")


run_case(check_safety, timeout=1200)
