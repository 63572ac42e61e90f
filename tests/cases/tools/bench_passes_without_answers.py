#!/usr/bin/env python3
"""`bench` must not exit with 0 if it has verified no answer.

Steps: run random operations while all three coordinators are paused from the start, so that no request is answered.
--control pauses no coordinator.
Expected: `bench` verifies an answer or fails, as `chaos` does with `nothing_verified` (configuration.md: it "verifies
every answer"; testing.md: "Every session is audited at the end", and the exit code is 1 if "the run fails").
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import check_that, run_case
from harness.checks_support import IS_CONTROL, run_program, write_temporary_file

WORKLOAD = """
version = 1
duration = "4s"
client = { settle_timeout = "2s", request_timeout = "2s" }
cluster = { idle_timeout = "1s" }

[random_operations]
client_count = 4
session_count = 4
memory_size = "1MiB"
disk_size = "1MiB"
max_transfer_size = "64KiB"
max_think_time = "100ms"
"""
FAULT = """
[[timeline]]
at = "0s"
action.fault = { kind = "pause", target = "coordinator", count = 3 }
"""


def test_no_answers():
    path = write_temporary_file(WORKLOAD + ("" if IS_CONTROL else FAULT), ".toml")
    result = run_program("bench", "--workload", path, "--json")
    report = json.loads(result.stdout)["check"] if result.returncode == 0 else None
    check_that(not report or report["verified_answer_count"] > 0, "bench fails or has verified an answer", report)


run_case(test_no_answers)
