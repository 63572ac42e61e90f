#!/usr/bin/env python3
"""A cluster that gets almost no CPU time must give no wrong answer, lose no write and not crash.

Steps: run `chaos --seed 814` for 3 minutes at nice 14, on four cores with 16 busy loops. --control omits the loops.
Expected: no violation of a rule that is independent of time. starved_cluster_misses_time_bounds checks the others.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import check_equal, check_that, run_case
from harness.starvation import describe_report, run_starved_chaos

# Each has a deadline. That of needless_loss is the lease of 3 s, and a lost write is a violation of the history.
TIMED_RULES = (
    "node_not_ready",
    "not_settled",
    "nothing_verified",
    "needless_loss",
    "not_deleted",
    "vm_leaked",
    "object_leaked",
)
MAX_RUN_COUNT = 3


def check_safety():
    # A run that misses a deadline ends there, possibly before any answer. The violations of every run count.
    for _ in range(MAX_RUN_COUNT):
        report = run_starved_chaos(core_group=0)
        violations = [it for it in report["history"]["violations"] if it["rule"] not in TIMED_RULES]
        check_equal(violations, [], "the history has no violation")
        rule = report["failure"] and report["failure"].partition(":")[0]
        check_that(rule in (None, "history", *TIMED_RULES), "no node exits or panics", report["failure"])
        if report["history"]["verified_answer_count"] > 0:
            return describe_report(report)
    raise AssertionError(f"{MAX_RUN_COUNT} runs verified no answer")


run_case(check_safety, timeout=1200)
