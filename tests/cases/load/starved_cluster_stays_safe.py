#!/usr/bin/env python3
"""A cluster that gets almost no CPU time must give no wrong answer, lose no write or session, and not crash.

Steps: run `chaos --seed 814` for 3 minutes at nice 14, on four cores with 16 busy loops. --control omits the loops.
Repeat it until a run verifies an answer: from the fourth run at a higher priority, beside the same loops.
Expected: no run violates a rule without a deadline. starved_cluster_misses_time_bounds checks the others.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import check_equal, check_that, run_case
from harness.starvation import NICENESS, StartupError, describe_report, run_starved_chaos

# Each has a deadline of the runner.
TIMED_RULES = ("node_not_ready", "not_settled", "nothing_verified", "not_deleted", "vm_leaked", "object_leaked")
# Other programs on the same cores can leave a run too little time for any answer.
NICENESS_BY_RUN = (NICENESS, NICENESS, NICENESS, 10, 5, 0, 0)


def check_safety():
    # A run that misses a deadline ends there, possibly before any answer. The violations of every run count.
    for niceness in NICENESS_BY_RUN:
        try:
            report = run_starved_chaos(core_group=0, niceness=niceness)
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
            return f"nice {niceness}: {describe_report(report)}"
    raise AssertionError(f"no run verified an answer, even at nice {niceness}")


run_case(check_safety, timeout=400 * len(NICENESS_BY_RUN))
