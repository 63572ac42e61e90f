#!/usr/bin/env python3
"""A cluster that gets almost no CPU time must keep its leases, settle and clean up within the bounds of `chaos`.

Steps: run `chaos --seed 814` for 3 minutes at nice 14, on four cores with 16 busy loops. --control omits the loops.
Expected: every check of `chaos` passes. The result depends on what else runs on those cores.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import check_equal, run_case
from harness.starvation import describe_report, run_starved_chaos


def check_time_bounds():
    report = run_starved_chaos(core_group=1)
    check_equal(report["failure"], None, "chaos passes")
    return describe_report(report)


run_case(check_time_bounds, timeout=600)
